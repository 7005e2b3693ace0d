"""Parts for models of cells that are spheres, in micrometres and minutes. docs/cells.md is the guide.

These only declare what <halo/cell.hpp> defines. A translation calls that, and so does CPython.
"""

# mypy: disable-error-code="empty-body"
from __future__ import annotations

import enum
import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, Callable, TypeVar

from halosim.lang.agent import Agent
from halosim.lang.binding import in_cpp
from halosim.lang.fields import Id, Visible, i32, u8
from halosim.lang.model import Plot
from halosim.lang.numbers import Vec3, Vec3f
from halosim.lang.oracle.library import in_library
from halosim.lang.records import Message, Record
from halosim.lang.substances import Substance
from halosim.lang.world import Grid, PairSum, World

if TYPE_CHECKING:
    f32 = float
else:
    from halosim.lang.numbers import f32

Kind = TypeVar("Kind", bound=Agent)
Class = TypeVar("Class", bound=type)


def _part(cls: Class) -> Class:
    return in_cpp(f"halo::cell::{cls.__name__}")(cls)


class _Settings:
    def __post_init__(self) -> None:
        """Each number gets the type that it has in C++, as in a field."""
        for name, declared in getattr(self, "__dataclass_fields__", {}).items():
            if convert := {"bool": bool, "f32": f32, "float": float}.get(declared.type):
                vars(self)[name] = convert(getattr(self, name))


@_part
class Body(Record):
    """A cell's volume. The defaults are those of a grown cell, of 2,494 cubic micrometres."""

    radius: Visible[f32] = 8.4127
    fluid: f32 = 1870.5
    nuclear_solid: f32 = 135
    cytoplasmic_solid: f32 = 488.5

    @staticmethod
    @in_library()
    def of(fluid: float, nuclear_solid: float, cytoplasmic_solid: float) -> Body: ...

    @in_library()
    def volume(self) -> float: ...

    @in_library()
    def scaled(self, factor: float) -> Body: ...


@_part
@dataclass(frozen=True)
class VolumeModel(_Settings):
    """The targets towards which a body relaxes, and how fast."""

    fluid_fraction: float = 0.75
    nuclear_solid: float = 135
    cytoplasmic_solid: float = 488.5
    fluid_rate: float = 0.05
    nuclear_rate: float = 0.0055
    cytoplasmic_rate: float = 0.0045

    @in_library()
    def grown(self) -> Body:
        """The body that has reached these targets."""

    @in_library(changes=("body",))
    def advance(self, body: Body, minutes: float, size: float = 1) -> None:
        """`size` multiplies the targets of the solids."""


@in_library(needs=("body",))
def divide(agent: Agent) -> Id:
    """Splits the cell into equal halves along a random axis. The new one has a copy of every other field."""


@_part
class Cycle(Record):
    phase: u8
    elapsed: f32


@_part
@dataclass(frozen=True)
class Phase(_Settings):
    minutes: float = 0  # its mean length
    fixed: bool = False  # it has exactly that length; otherwise the cell leaves it at a constant rate
    size: float = 1  # what the cell grows towards, in grown cells
    divides: bool = False  # at its end


@_part
@dataclass(frozen=True)
class CycleModel(_Settings):
    """A ring of phases."""

    phases: Sequence[Phase] = ()

    @staticmethod
    @in_library()
    def live(minutes: float = 60 / 0.0432) -> CycleModel: ...

    @staticmethod
    @in_library()
    def ki67_basic() -> CycleModel: ...

    @staticmethod
    @in_library()
    def ki67_advanced() -> CycleModel: ...

    @staticmethod
    @in_library()
    def flow_cytometry() -> CycleModel: ...

    @in_library(changes=("cycle",))
    def advance(self, cycle: Cycle, agent: Agent, minutes: float, entry: float = 1) -> bool:
        """True if the cell is to divide now. `entry` multiplies the pace of the first phase."""

    @in_library()
    def size(self, cycle: Cycle) -> float: ...


@_part
class Fate(enum.IntEnum):
    alive, apoptotic, swelling, burst = range(4)


@_part
class Death(Record):
    fate: Visible[Fate]
    elapsed: f32
    volume_at_death: f32


@in_library()
def is_alive(death: Visible[Death]) -> bool: ...


@in_library()
def is_apoptotic(death: Visible[Death]) -> bool: ...


@in_library()
def is_necrotic(death: Visible[Death]) -> bool: ...


@in_library(changes=("death",))
def start_apoptosis(death: Death, body: Body) -> None: ...


@in_library(changes=("death",))
def start_necrosis(death: Death, body: Body) -> None: ...


@_part
@dataclass(frozen=True)
class DeathModel(_Settings):
    shrinking: VolumeModel = VolumeModel(0, 0, 0, 3 / 60, 0.35 / 60, 1 / 60)
    swelling: VolumeModel = VolumeModel(1, 0, 0, 0.67 / 60, 0.13 / 60, 0.0032 / 60)
    drying: VolumeModel = VolumeModel(0, 0, 0, 0.05 / 60, 0.13 / 60, 0.0032 / 60)
    apoptosis_minutes: float = 8.6 * 60
    bursting_size: float = 2  # in volumes at death
    debris_minutes: float = 60 * 24 * 60
    smallest_volume: float = 20

    @in_library(changes=("death", "body"))
    def advance(self, death: Death, body: Body, minutes: float) -> bool:
        """True once a dead cell is to be removed."""


@_part
class Cues(Record):
    """What a cell's surroundings do to it. It cannot be a field."""

    cycle_entry: float = 1  # multiplies the pace of the cycle's first phase
    apoptosis: float  # a rate, added to that of the cell line
    necrosis: float  # a rate


@_part
@dataclass(frozen=True)
class CellLine(_Settings):
    """Growth, the cycle and death together."""

    volume: VolumeModel = VolumeModel()
    cycle: CycleModel = CycleModel((Phase(60 / 0.0432, divides=True),))
    death: DeathModel = DeathModel()
    apoptosis: float = 0.00319 / 60  # a rate

    @in_library(needs=("body", "cycle", "death"))
    def advance(self, agent: Agent, minutes: float, cues: Cues | None = None) -> bool:
        """Lets the time pass for a cell, living or dead. True if it is to divide now."""


@_part
@dataclass(frozen=True)
class Oxygen(_Settings):
    """In mmHg. It comes from the walls that are not periodic, and is kept at its steady state."""

    diffusion: float = 1e5
    decay: float = 0.1
    at_walls: float = 38
    voxel: float = 20
    uptake: float = 10  # in cell volumes a minute
    dead_uptake: float = 1
    cycle_stops: float = 5
    cycle_saturates: float = 38
    necrosis_starts: float = 5
    necrosis_saturates: float = 2.5
    fastest_necrosis: float = math.inf  # a rate
    substance: Substance = field(default=None, repr=False)  # type: ignore[assignment]
    thickness: float = field(default=1, repr=False)

    @in_library(gives_copy=True)
    def setup(self, world: World, minutes: float, every: i32) -> Oxygen:
        """Gives the oxygen to store in the model. A step lasts `minutes`. It is solved once in `every`."""

    @in_library(needs=("body", "death"))
    def breathe(self, agent: Agent) -> None:
        """Call it in every step."""

    @in_library()
    def cues(self, agent: Agent) -> Cues: ...


@in_library()
def ramp(signal: float, none: float, full: float) -> float:
    """0 at `none`, 1 at `full`, a straight line between them, and level beyond."""


@in_library()
def hill(signal: float, half: float, power: float) -> float:
    """0 without a signal, and a half at `half`. A higher power makes it more like a switch."""


@in_library()
def fill_ball(plot: Plot, centre: Vec3, radius: float, spacing: float, place: Callable[[Vec3], None]) -> None:
    """Calls place(position) for the plot's share of a ball of closely packed cells."""


@_part
@dataclass(frozen=True)
class Contact(_Settings):
    """Cells repel within the sum of their radii, and adhere within `reach` times that."""

    repulsion: f32 = 10
    adhesion: f32 = 0.4
    reach: f32 = 1.25


@_part
@dataclass(frozen=True)
class Spring(_Settings):
    """It pulls a cell and its attachment's partner together."""

    stiffness: f32 = 0.01


@_part
@dataclass(frozen=True)
class GeneralisedSpring(_Settings):
    """The force of Chaste's overlapping spheres."""

    stiffness: float = 15 / 60
    decay: float = 5
    reach: float = 1.5
    share_at_birth: float = 0.5
    growth_minutes: float = 60


@_part
class Sisters(Record):
    """In a visible field `sisters`, it lets a GeneralisedSpring part the halves of a division slowly."""

    mother: Visible[Id]
    age: Visible[f32]


@_part
@dataclass(frozen=True)
class Mechanics(_Settings):
    """The velocity that other cells give to a cell. Each kind shows its size as `body` or as `radius`."""

    sum_: PairSum = field(default=None, repr=False)  # type: ignore[assignment]

    @in_library(gives_copy=True)
    def add(
        self, world: World, kind: type, other_kind: type, contact: Contact, spring: Spring | None = None
    ) -> Mechanics:
        """Gives mechanics with these forces too. With a spring, `kind` has a visible `attachment`."""

    @in_library(gives_copy=True, cpp_name="add")
    def add_generalised(
        self, world: World, kind: type, other_kind: type, spring: GeneralisedSpring
    ) -> Mechanics: ...

    @in_library()
    def velocity(self, agent: Agent) -> Vec3: ...


@_part
class Freedom(Record):
    """The shares of a cell's outline and area that no neighbour covers. It cannot be a field."""

    outline: float = 1
    area: float = 1


@_part
@dataclass(frozen=True)
class Crowding(_Settings):
    """For contact inhibition in a flat world."""

    sum_: PairSum = field(default=None, repr=False)  # type: ignore[assignment]

    @in_library(gives_copy=True)
    def add(self, world: World, kind: type, other_kind: type) -> Crowding: ...

    @in_library()
    def freedom(self, agent: Agent) -> Freedom: ...


@_part
@dataclass(frozen=True)
class Compression(_Settings):
    """How much room a cell has, as Chaste measures it."""

    sum_: PairSum = field(default=None, repr=False)  # type: ignore[assignment]
    dimensions_: i32 = field(default=3, repr=False)

    @in_library(gives_copy=True)
    def add(self, world: World, kind: type, other_kind: type) -> Compression: ...

    @in_library()
    def volume_share(self, agent: Agent) -> float: ...


@_part
class Motility(Record):
    heading: Vec3f


@_part
@dataclass(frozen=True)
class MotilityModel(_Settings):
    """A walk that keeps its direction for a while. Each method lets time pass, and gives the velocity."""

    speed: float = 1
    persistence: float = 1  # the mean time between turns
    bias: float = 0.5  # 0 for a random walk, 1 to go straight for the goal

    @in_library(changes=("motility",))
    def crawl(self, agent: Agent, motility: Motility, minutes: float, goal: Callable[[], Vec3]) -> Vec3: ...

    @in_library(changes=("motility",))
    def wander(self, agent: Agent, motility: Motility, minutes: float) -> Vec3: ...

    @in_library(changes=("motility",))
    def chemotaxis(
        self, agent: Agent, motility: Motility, minutes: float, substance: Substance | Grid, sign: float = 1
    ) -> Vec3: ...


@_part
class Attachment(Record):
    partner: Visible[Id]


@_part
@dataclass(frozen=True)
class AttachmentModel(_Settings):
    rate: float = 0.2  # of taking hold, for each suitable neighbour
    range: float = 18  # between the centres; at most world.radius
    lifetime: float = 60  # the mean time until it lets go

    @in_library(changes=("attachment",))
    def advance(
        self,
        kind: type[Kind],
        agent: Agent,
        attachment: Attachment,
        minutes: float,
        suits: Callable[[Kind], bool],
    ) -> Kind | None:
        """Lets the time pass, and gives the partner, which is of that kind, if there is one."""


@_part
class Hit(Message):
    damage: f32


@_part
class Damage(Record):
    level: f32


@_part
@dataclass(frozen=True)
class AttackModel(_Settings):
    damage_rate: float = 1  # for each attacker
    repair_rate: float = 0  # the share of its damage that a cell repairs in a minute

    @in_library(messages=(Hit,))
    def attack(self, agent: Agent, target: Kind, minutes: float) -> None: ...

    @in_library(changes=("damage",), messages=(Hit,))
    def suffer(self, agent: Agent, damage: Damage, minutes: float) -> None:
        """A cell that can be attacked calls this in every step."""


@_part
class Bite(Message):
    pass


@_part
class Meal(Message):
    body: Body


@_part
@dataclass(frozen=True)
class EatingModel(_Settings):
    rate: float = 0.1  # of biting, for each edible neighbour
    range: float = 18  # between the centres; at most world.radius

    @in_library(changes=("body",), messages=(Bite, Meal))
    def eat(
        self, prey: type[Kind], agent: Agent, body: Body, minutes: float, edible: Callable[[Kind], bool]
    ) -> i32:
        """The eater's part, in every step. Gives how many it has swallowed."""


@in_library(messages=(Bite, Meal))
def is_eaten(eater: type[Any], agent: Agent, body: Body) -> bool:
    """The prey's part, first thing in every step. If true, the cell is gone, and its rule should return."""
