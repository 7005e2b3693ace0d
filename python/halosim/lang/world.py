"""What a model says about itself in `setup`."""

from __future__ import annotations

import enum
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, Callable, Generic, Optional, TypeVar, Union

from halosim.lang.binding import Handle, bound
from halosim.lang.fields import i32, u64
from halosim.lang.numbers import Vec3
from halosim.lang.substances import Face, Substance
from halosim.lang.triggers import Condition, Reading, Trigger, at_step

if TYPE_CHECKING:
    from halosim.lang.model import Plot

T = TypeVar("T")
Kind = TypeVar("Kind")
Other = TypeVar("Other")
PerAxis = Union[T, tuple[T, T, T]]  # one value for each axis, or one for all three


class Wall(enum.Enum):
    closed = 0  # an agent that would pass it stops on it
    absorbing = 1  # an agent that passes it dies
    periodic = 2  # an agent that passes it comes in at the other side


class GridWall(enum.Enum):
    no_flux = 0
    fixed = 1
    periodic = 2


@dataclass(frozen=True)
class Box:
    low: Vec3
    high: Vec3

    def __post_init__(self) -> None:
        vars(self).update(low=Vec3(*self.low), high=Vec3(*self.high))


@dataclass(frozen=True)
class Units:
    """What a model's numbers mean. They label exports and plots, and change no result."""

    length: str = ""
    time: str = ""
    time_step: float = 1.0  # the time that passes in one step
    of: Mapping[str, str] | None = None  # the unit of a field, a grid, a substance or an observable


@dataclass(eq=False)
class Observable(Handle):
    _name: str
    _total: Callable[[list[float]], Any]


@dataclass(eq=False)
class Grid(Handle):
    _settings: dict[str, Any]


@dataclass(eq=False)
class PairSum(Handle):
    _largest_term: float
    _is_antisymmetric: bool
    _terms: list[dict[str, Any]] = field(default_factory=list)


@dataclass(eq=False)
class Subpopulation(Handle, Generic[Kind]):
    _kind: type[Kind]
    _test: Callable[[Kind], object]


@dataclass(eq=False)
class EventTable(Handle, Generic[T]):
    _name: str


def _exact_sum(values: list[float]) -> float:
    return (
        math.fsum(values)
        if all(map(math.isfinite, values))
        else sum(x for x in values if not math.isfinite(x))
    )


def _extreme(choose: Callable[..., float]) -> Callable[[list[float]], float]:
    return lambda values: (
        math.nan
        if any(map(math.isnan, values))
        else choose(values, key=lambda value: (value, math.copysign(1, value)), default=math.nan)
    )


class World:
    size: Vec3 | tuple[float, float, float] = Vec3()
    """Space runs from the origin to here. A side of 0 makes the world flat."""
    walls: PerAxis[Wall] = Wall.closed
    radius: float = 1.0
    """Agents nearer than this are neighbours."""
    longest_move: float = math.inf
    """No agent moves, or is born, farther away in one step. Saying so spares a cluster a barrier."""
    fixed_point_bits: i32 = 0
    """If not 0, positions are multiples of 2 ** -fixed_point_bits."""
    populated: Box = Box(Vec3(), Vec3())
    """The part of space that `populate` fills; all of it unless set."""
    plot_side: float = 0.0
    """That part is cut into equal plots with sides of at most this; 16 radii unless set."""
    units: Units = Units()

    def __init__(self) -> None:
        self._grids: list[Grid | Substance] = []
        self._reactions: list[tuple[Any, ...]] = []
        self._holds: list[tuple[Trigger, Substance, Any]] = []
        self._observables: list[Observable] = []
        self._tables: list[str] = []
        self._extents: dict[type, Callable[[Any], float]] = {}
        self._longest_links: dict[type, float] = {}
        self._conditions: list[Condition] = []
        self._readings: list[Reading] = []
        self._additions: list[tuple[Trigger, Box, Callable[[Plot], None]]] = []
        self._changes: list[tuple[Trigger, Grid | Substance, Box, Callable[[float, Vec3], float]]] = []
        self._long_moves: list[tuple[Trigger, type, float]] = []
        self._endings: list[Trigger] = []

    def _observable(self, name: str, total: Callable[[list[float]], Any]) -> Observable:
        self._observables.append(Observable(name, total))
        return self._observables[-1]

    @bound()
    def count(self, name: str) -> Observable:
        """A time series of how often agents observe it in each step."""
        return self._observable(name, len)

    @bound()
    def sum(self, name: str) -> Observable:
        """A time series of the exact sum of what they observe."""
        return self._observable(name, _exact_sum)

    @bound()
    def min(self, name: str) -> Observable:
        return self._observable(name, _extreme(min))

    @bound()
    def max(self, name: str) -> Observable:
        return self._observable(name, _extreme(max))

    @bound()
    def histogram(self, name: str, low: float, high: float, bins: i32) -> Observable:
        """Values beyond either end are counted in the bin at that end."""

        def counts(values: list[float]) -> list[int]:
            places = [(x - float(low)) * bins / (float(high) - float(low)) for x in values if x == x]
            return list(map([int(min(max(at, 0), bins - 1)) for at in places].count, range(bins)))

        return self._observable(name, counts)

    @bound()
    def grid(
        self,
        *,
        name: str,
        voxels: PerAxis[i32] = 1,
        diffusion: float = 0.0,
        decay: float = 0.0,
        time_step: float = 1.0,
        sub_steps: i32 = 0,
        walls: PerAxis[GridWall] = GridWall.no_flux,
        wall_value: float = 0.0,
        initial: Callable[[Vec3], float] | None = None,
        source: Callable[[Vec3], float] | None = None,
    ) -> Grid:
        """A signal that diffuses slowly. `initial` and `source` are given the centre of a voxel."""
        self._grids.append(grid := Grid(dict(locals())))
        return grid

    @bound()
    def substance(
        self,
        *,
        name: str,
        voxels: PerAxis[i32] = 1,
        diffusion: float = 0.0,
        decay: float = 0.0,
        time_step: float = 1.0,
        every: i32 = 1,
        steady: bool = False,
        sub_steps: i32 = 0,
        tolerance: float = 0.01,
        walls: PerAxis[GridWall] = GridWall.no_flux,
        wall_value: float = 0.0,
        faces: Sequence[tuple[Face, GridWall, float]] = (),
        initial: Callable[[Vec3], float] | None = None,
        source: Callable[[Vec3], float] | None = None,
        fixed: Callable[[Vec3], Optional[float]] | None = None,  # noqa: UP045 (hints_of splits at the bar)
        relative_diffusion: Callable[[Vec3], float] | None = None,
        metered: bool = False,
    ) -> Substance:
        """Something like oxygen, which diffuses at any speed. The functions are given the centre of a voxel.

        steady: each advance, once in `every` steps, goes all the way to the steady state.
        faces: exceptions to `walls` and `wall_value`, such as [(Face.z_high, GridWall.fixed, 38)].
        fixed: gives the concentration at which a voxel is held, as in a vessel, or None.
        metered: agents may use a Meter.
        """
        settings = {name: value for name, value in locals().items() if name != "self"}
        self._grids.append(substance := Substance(settings))
        return substance

    @bound()
    def reaction(
        self,
        *,
        name: str,
        reactants: Sequence[Substance] = (),
        products: Sequence[Substance] = (),
        rate: float = 0.0,
        law: Callable[..., float] | None = None,
    ) -> None:
        """In every voxel. Its speed is `rate` times the product of the reactants' concentrations.

        law: gives the speed instead, from one argument for each reactant.
        """
        self._reactions.append((name, tuple(reactants), tuple(products), rate, law))

    @bound()
    def hold(
        self, trigger: Trigger, substance: Substance, value: float | Callable[[u64, Vec3], float]
    ) -> None:
        """Holds the substance's fixed voxels at a value, until another hold's trigger fires.

        A function gives it from the steps since the trigger last fired, and the centre of the voxel.
        """
        self._holds.append((trigger, substance, value))

    @bound()
    def pair_sum(self, *, largest_term: float = 1.0, antisymmetric: bool = False) -> PairSum:
        """A sum over neighbours that depends on no order, and is much faster than a loop."""
        return PairSum(float(largest_term), bool(antisymmetric))

    @bound()
    def add_term(
        self,
        sum: PairSum,
        kind: type[Kind],
        other_kind: type[Other],
        term: Callable[[Kind, Other], object],
        *,
        real: type = float,
        within: float | None = None,
        in_contact: bool = False,
    ) -> None:
        """`term(me, other)` gives a number or a vector, from visible fields and the offset and distance.

        real: f32 makes `other.offset` and `other.distance` single, which is faster.
        in_contact: only neighbours that are nearer than the sum of the two extents give a term.
        """
        extents = [self._extents[each] for each in (kind, other_kind)] if in_contact else None
        sum._terms.append(
            dict(kinds=(kind, other_kind), term=term, real=real, within=within, extents=extents)
        )

    @bound()
    def extent(self, kind: type[Kind], function: Callable[[Kind], float]) -> None:
        """Says, from its visible fields, how far from its position an agent can touch others."""
        self._extents[kind] = function

    @bound()
    def subpopulation(self, kind: type[Kind], test: Callable[[Kind], object]) -> Subpopulation[Kind]:
        """The agents whose visible fields pass the test. A search for them does not meet the others."""
        return Subpopulation(kind, test)

    @bound()
    def longest_link(self, kind: type, length: float) -> None:
        """A link that an agent of this kind follows is broken if it is longer."""
        self._longest_links[kind] = float(length)

    @bound()
    def table(self, row: type[T], name: str) -> EventTable[T]:
        """A table of events, which every run records. `row` derives from Record."""
        self._tables.append(name)
        return EventTable(name)

    @bound()
    def reading(self, observable: Observable, lag: i32, at_first: float = 0.0) -> Reading:
        """Lets rules and conditions read what was observed `lag` steps earlier. A long lag is cheaper.

        Until there is such a step, rules read `at_first`.
        """
        self._readings.append(Reading(observable, lag, float(at_first)))
        return self._readings[-1]

    @bound()
    def when(self, condition: Condition) -> Trigger:
        """Fires once, in the first step in which the condition holds."""
        self._conditions.append(condition)
        return Trigger(len(self._conditions) - 1)

    @bound()
    def add_agents(self, trigger: Trigger, box: Box, fill: Callable[[Plot], None]) -> None:
        """Calls `fill` for each plot of the box, like `populate`. The agents are born in that step."""
        self._additions.append((trigger, box, fill))

    @bound()
    def change_grid(
        self, trigger: Trigger, grid: Grid | Substance, box: Box, new_value: Callable[[float, Vec3], float]
    ) -> None:
        """Each voxel whose centre is in the box becomes new_value(its value, its centre)."""
        self._changes.append((trigger, grid, box, new_value))

    @bound()
    def allow_long_moves(self, kind: type, distance: float, trigger: Trigger | None = None) -> None:
        """Lets one kind move, or give birth, beyond longest_move: always, or when the trigger fires."""
        self._long_moves.append((trigger or at_step(0).every(1), kind, float(distance)))

    @bound()
    def end_run(self, trigger: Trigger) -> None:
        """The step in which it fires is the run's last."""
        self._endings.append(trigger)


def _set(world: World, name: str, value: Any) -> None:
    if not name.startswith("_") and name not in World.__annotations__:
        raise AttributeError(f"the world has no setting `{name}`")
    is_real = World.__annotations__.get(name) == "float"
    vars(world)[name] = Vec3(*value) if name == "size" else float(value) if is_real else value


setattr(World, "__setattr__", _set)  # noqa: B010 (an editor would take any name for a setting)
