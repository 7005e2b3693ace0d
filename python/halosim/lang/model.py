"""A model, its parameters, and the plots that it fills with the first agents."""

from __future__ import annotations

import copy
import sys
import typing
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from numbers import Real
from typing import Any, ClassVar

from halosim.lang.agent import HERE, Agent
from halosim.lang.binding import bound
from halosim.lang.draws import Random
from halosim.lang.fields import (
    Declared,
    Id,
    Whole,
    annotations_of,
    fields_of,
    is_enum,
    is_record,
    once_for_each_class,
    refuse_class,
    stored_type,
    u64,
)
from halosim.lang.images import Image
from halosim.lang.imported import modules_behind
from halosim.lang.numbers import Vec3, f32
from halosim.lang.records import stored
from halosim.lang.world import Box, PerAxis, World

LARGEST = sys.float_info.max


@dataclass(frozen=True)
class Site:
    """A point of a lattice."""

    position: Vec3
    index: tuple[int, int, int]


class Plot(Random):
    """One box of space, as `populate` fills it. Plots know nothing of each other."""

    @property
    @bound(only_reads=True)
    def box(self) -> Box:
        return self._turn.box  # type: ignore[no-any-return]

    @bound()
    def lattice(self, *, spacing: PerAxis[float] = 1.0, origin: Vec3 = HERE) -> Iterable[Site]:
        """This plot's points of origin + spacing * (i, j, k), along x first, then y, then z."""
        return tuple(self._turn.lattice(spacing, origin))

    @bound()
    def random_position(self) -> Vec3:
        return Vec3(*map(self.uniform, self._turn.box.low, self._turn.box.high))

    @bound()
    def share(self, total: u64) -> u64:
        """This plot's part of `total`. The parts differ by at most one, and add up to `total` exactly."""
        return int(self._turn.share(total)[1])

    @bound()
    def share_before(self, total: u64) -> u64:
        """The sum of the earlier plots' parts. Counting on from it numbers the agents."""
        return int(self._turn.share(total)[0])

    @bound()
    def contains(self, point: Vec3) -> bool:
        """True for exactly one plot, if the point is in the populated part of the world."""
        return bool(self._turn.contains(Vec3(*point)))

    @bound()
    def add(self, agent: Agent, position: Vec3) -> Id:
        """Adds a copy of the agent, in the plot or on its faces."""
        return self._turn.add(agent, Vec3(*position))  # type: ignore[no-any-return]


def single(type_: Any, value: Any) -> Any:
    """A value that the model's own text gives to a parameter. bool() would take "false" for true."""
    if isinstance(value, str) and not is_enum(type_):
        raise TypeError(f"{value!r} is a text")
    return type_[value] if isinstance(value, str) else stored(type_, value)


@dataclass(frozen=True)
class Table:
    """The type of a parameter that is a list of records."""

    row: Any

    def row_from(self, given: Any) -> Any:
        def cell(name: str, type_: Any) -> Any:
            return single(type_, given[name] if isinstance(given, dict) else getattr(given, name))

        return self.row(**{name: cell(name, field.type) for name, field in fields_of(self.row).items()})


@dataclass(frozen=True)
class Parameter:
    default: Any
    lowest: float
    highest: float
    help: str
    type: Any = None

    @property
    def is_data(self) -> bool:
        return self.type is Image or isinstance(self.type, Table)

    def held(self, value: Any) -> Any:
        """A copy. A table takes records, dictionaries or a DataFrame, and an image an array."""
        if self.type is Image:
            return copy.copy(value) if isinstance(value, Image) else Image(value)
        if not isinstance(self.type, Table):
            return single(self.type, value)
        rows = value.to_dict("records") if hasattr(value, "to_dict") else value
        return tuple(map(self.type.row_from, rows))


def parameter(default: Any, lowest: float = -LARGEST, highest: float = LARGEST, help: str = "") -> Any:
    """A setting that `--set` may change, with no new translation: `rate: float = parameter(0.1, 0, 1)`."""
    return Parameter(default, lowest, highest, help)


class Model(Declared):
    """It lists its `kinds`, and has parameters, `setup` and `populate`. Only `setup` may change it."""

    kinds: ClassVar[Sequence[type[Agent]]] = ()
    on_lanes: ClassVar[bool] = True
    """False runs all rules and terms for one agent at a time. That changes no result."""

    def __init_subclass__(cls) -> None:
        super().__init_subclass__()
        modules_behind({cls._origin.file: cls._origin.text}, cls._origin.names)  # before any is edited

    @property
    def steps(self) -> int:
        """For rules: the number of the state that is being read, which is 0 in the first step."""
        return int(vars(self)["<steps>"])

    def setup(self, world: World) -> None:
        """Describes space, and makes grids, pair sums and observables."""

    def populate(self, plot: Plot) -> None:
        """Adds the first agents. It is called once for each plot."""

    def __setattr__(self, name: str, value: Any) -> None:
        if "<is set up>" in vars(self):
            raise AttributeError("only setup may change the model, since rules run on many machines at once")
        declared = parameters_of(type(self)).get(name)
        vars(self)[name] = declared.held(value) if declared else value


def is_single(type_: Any) -> bool:
    return type_ in (bool, float, f32) or isinstance(type_, Whole) or is_enum(type_)


def parameter_type(hint: Any) -> Any:
    """Raises TypeError if a parameter cannot have it."""
    if typing.get_origin(hint) is list and is_record(row := typing.get_args(hint)[0]):
        if fields_of(row) and all(is_single(field.type) for field in fields_of(row).values()):
            return Table(row)
    elif hint is Image or is_single(hint := stored_type(hint)):
        return hint
    raise TypeError


@once_for_each_class
def parameters_of(model: type[Model]) -> dict[str, Parameter]:
    found, hints = {}, annotations_of(model)
    for name in dict.fromkeys(name for base in reversed(model.__mro__) for name in vars(base)):
        if isinstance(declared := getattr(model, name, None), Parameter):
            try:
                declared = replace(declared, type=parameter_type(hints.get(name)))
            except TypeError as error:
                refuse_class(
                    model,
                    name,
                    str(error)
                    if is_enum(hints.get(name))
                    else "annotate this parameter as a float, f32, int, bool, IntEnum or Image, "
                    "or as a list of a Record that has only numbers",
                )
            try:
                default = declared.held(declared.default)
            except (AttributeError, KeyError, OverflowError, TypeError, ValueError) as error:
                refuse_class(model, name, f"give this parameter a default of its type: {error}")
            if declared.type is Image and not default.empty():
                refuse_class(
                    model, name, "an image's default is Image(): give its values when you run the model"
                )
            ends = (declared.lowest, declared.highest)
            if not (all(isinstance(end, (Real, f32)) for end in ends) and isinstance(declared.help, str)):
                refuse_class(
                    model,
                    name,
                    'write parameter(default, lowest, highest, "help"), or leave an end out: help="..."',
                )
            if isinstance(declared.type, Whole) and abs(default) > 2**53:
                refuse_class(model, name, "a parameter holds no int beyond 2**53: make this a constant")
            if (
                not declared.is_data
                and not declared.lowest
                <= float(default if is_enum(declared.type) else declared.default)
                <= declared.highest
            ):
                refuse_class(model, name, "give this parameter a default within its range")
            found[name] = replace(declared, default=default)
    return found
