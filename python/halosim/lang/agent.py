"""What a rule can do."""

from __future__ import annotations

from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import Any, ClassVar, TypeVar, overload

from halosim.lang.binding import bound
from halosim.lang.draws import Random
from halosim.lang.fields import Id, Link, u64
from halosim.lang.numbers import Vec3, unit
from halosim.lang.records import Message, Record
from halosim.lang.substances import Meter, Substance
from halosim.lang.triggers import Reading, Trigger
from halosim.lang.world import EventTable, Grid, Observable, PairSum, Subpopulation

Kind = TypeVar("Kind", bound="Agent")
Sent = TypeVar("Sent", bound=Message)
Row = TypeVar("Row", bound=Record)
HERE = Vec3()


@dataclass(frozen=True)
class Sum:
    """The value of a pair sum for one agent."""

    vector: Vec3  # of terms that are vectors
    number: float  # of terms that are numbers
    count: int  # how many neighbours gave a term, zero or not


class Agent(Record, Random):
    """A kind of agent. Its annotations are its fields, and `step` is its rule.

    A rule reads the state that the step began with, and changes only its own agent. Of a neighbour it can
    read `id`, `position`, `offset`, `distance` and the fields that are Visible.
    """

    on_lanes: ClassVar[bool] = True
    """False runs the rule for one agent at a time. That changes no result, and may be faster."""

    def step(self) -> None:
        """The rule. It runs once in each step."""

    @property
    @bound(on_lanes=True, only_reads=True)
    def model(self) -> Any:
        """Its parameters, and what `setup` has stored. `model: "Outbreak"` in the class tells an editor."""
        return self._turn.run.model

    @property
    @bound(on_lanes=True, only_reads=True)
    def id(self) -> Id:
        return self._turn.stream.owner  # type: ignore[no-any-return]

    @property
    @bound(on_lanes=True, only_reads=True)
    def position(self) -> Vec3:
        """Where the agent was when the step began. Moves do not change it."""
        return Vec3(*self._turn.position)

    @property
    def offset(self) -> Any:
        """Of a neighbour: the vector from the agent to it, by the shortest way round periodic walls."""
        raise AttributeError("only a neighbour has an offset")

    @property
    def distance(self) -> float:
        """Of a neighbour: the length of its offset."""
        raise AttributeError("only a neighbour has a distance")

    @bound(on_lanes=True, is_same_for_all=True, may_only_fail=True)
    def read(self, reading: Reading) -> float:
        """What was observed in the whole world, the reading's lag ago."""
        return float(self._turn.run.feedback.read(reading))

    @bound(on_lanes=True, only_reads=True, is_same_for_all=True)
    def fires(self, trigger: Trigger) -> bool:
        """In this step."""
        return bool(self._turn.run.feedback.fires(trigger))

    @bound(on_lanes=True, only_reads=True, is_same_for_all=True)
    def has_fired(self, trigger: Trigger) -> bool:
        """In this step or before."""
        return bool(self._turn.run.feedback.has_fired(trigger))

    @bound()
    def steps_since(self, trigger: Trigger) -> int | None:
        """How long ago it last fired: 0 if it fires in this step, and None if it has not yet."""
        return self._turn.run.feedback.steps_since(trigger)  # type: ignore[no-any-return]

    @bound(on_lanes=True, is_same_for_all=True, may_only_fail=True)
    def every(self, steps: u64) -> bool:
        """True in steps 0, `steps`, 2 `steps` and so on, for all agents at once."""
        return bool(self.model.steps % steps == 0)

    @bound()
    def every_staggered(self, steps: u64) -> bool:
        """True once in so many steps too, but each agent has its own turn."""
        return bool(self.model.steps % steps == self.id.low % steps)

    @overload
    def neighbours(self: Kind, *, within: float | None = None) -> Sequence[Kind]: ...
    @overload
    def neighbours(
        self, kind: type[Kind] | Subpopulation[Kind], within: float | None = None
    ) -> Sequence[Kind]: ...
    @bound(on_lanes=True)
    def neighbours(self, kind: Any = None, within: float | None = None) -> Sequence[Any]:
        """Those within the radius, in order of id: of its own kind, another, or a subpopulation."""
        return tuple(self._turn.neighbours(kind or type(self), within))

    @bound()
    def find(self, kind: type[Kind], id: Id) -> Kind | None:
        """The neighbour of that kind with this id, if there is one."""
        return next((other for other in self.neighbours(kind) if other.id == id), None)

    @bound(on_lanes=True)
    def follow(self, link: Link[Kind]) -> Kind | None:
        """The agent at its end. None if the link is empty, or names a child of this very step.

        The run fails if that agent has died, or is too far away.
        """
        return self._turn.follow(link)  # type: ignore[no-any-return]

    @bound(on_lanes=True, only_reads=True)
    def has_messages(self) -> bool:
        """Of any type."""
        return bool(self._turn.inbox)

    @bound(on_lanes=True)
    def messages(self, type_: type[Sent], /) -> Collection[Sent]:
        """Those that were sent to it in the last step: in order of the sender's id, and then as sent."""
        return tuple(message for message in self._turn.inbox if type(message) is type_)

    @bound()
    def send(self, to: Agent, message: Message) -> None:
        """The neighbour gets a copy in the next step, wherever it has moved, unless it has died."""
        self._turn.send(to, message)

    @bound()
    def give_birth(self, child: Agent, offset: Vec3 = HERE) -> Id:
        """Makes a copy of `child` at `offset` from this agent. It first acts in the next step."""
        return self.give_birth_at(child, self.position + Vec3(*offset))

    @bound()
    def give_birth_at(self, child: Agent, place: Vec3) -> Id:
        return self._turn.give_birth(child, Vec3(*place))  # type: ignore[no-any-return]

    @bound(only_reads=True)
    def has_just_made(self, child: Id) -> bool:
        """Whether it has given birth to that agent in this step, so that no search finds it yet."""
        return child in self._turn.stream.children

    @bound(on_lanes=True)
    def sum(self, which: PairSum) -> Sum:
        return Sum(*self._turn.pair_sum(which))

    @bound()
    def random_heading(self) -> Vec3:
        """A vector of length 1 in which the agent can move: in a flat world it lies in the plane."""
        along = zip(self.random_direction(), self._turn.run.world.size)
        return unit(Vec3(*(part if side else 0.0 for part, side in along)))

    @bound(on_lanes=True)
    def move_by(self, offset: Vec3) -> None:
        """Moves add up, and take effect when the step ends."""
        self._turn.target += Vec3(*offset)

    @bound(on_lanes=True)
    def move_to(self, position: Vec3) -> None:
        self._turn.target = Vec3(*position)

    @bound()
    def leave_lanes(self) -> None:
        """Begin with it a long branch that few agents take, and the others run faster. No result changes."""

    @bound(on_lanes=True)
    def die(self) -> None:
        """The agent is gone when the step ends. What else its rule does still happens."""
        self._turn.is_dead = True

    @bound(on_lanes=True)
    def observe(self, observable: Observable, value: float = 1.0) -> None:
        """Adds a value to this step's entry in a time series. A count needs none."""
        self._turn.run.feedback.values[observable].append(float(value))

    @bound()
    def record(self, table: EventTable[Row], row: Row) -> None:
        """Adds a row to a table of events, with the step and this agent's id and position."""
        self._turn.record(table._name, row)

    @bound(on_lanes=True, may_only_fail=True)
    def concentration(self, grid: Grid | Substance) -> float:
        return float(self._turn.run.voxels[grid].concentration(self.position))

    @bound(on_lanes=True, may_only_fail=True)
    def gradient(self, grid: Grid | Substance) -> Vec3:
        return Vec3(*self._turn.run.voxels[grid].gradient(self.position))

    @bound(on_lanes=True)
    def secrete(self, grid: Grid, amount: float) -> None:
        """Raises the concentration of the agent's voxel by `amount`."""
        self._turn.run.voxels[grid].deposit(self.position, float(amount), 0.0)

    @bound(on_lanes=True)
    def take_up(self, grid: Grid, rate: float) -> None:
        """The concentration of the agent's voxel is divided by one plus the sum of these rates."""
        self._turn.run.voxels[grid].deposit(self.position, 0.0, float(rate))

    @bound(on_lanes=True)
    def produce(self, substance: Substance, mass_per_time: float) -> None:
        """Adds this mass for each unit of time, throughout the step."""
        self._turn.set_rates(substance, mass_per_time, 0.0)

    @overload
    def consume(self, substance: Substance, clearance: float) -> None: ...
    @overload
    def consume(self, substance: Substance, clearance: float, meter: Meter) -> float: ...
    @bound(on_lanes=True)
    def consume(self, substance: Substance, clearance: float, meter: Meter | None = None) -> float | None:
        """Takes `clearance` times the concentration for each unit of time: an uptake rate times a volume.

        With a meter, it gives the mass that the call with that meter took in the step before.
        """
        if meter is None:
            return self._turn.set_rates(substance, 0.0, clearance)  # type: ignore[no-any-return]
        return 0 - self.produce_towards(substance, clearance, 0.0, meter)

    @overload
    def produce_towards(self, substance: Substance, clearance: float, saturation: float) -> None: ...
    @overload
    def produce_towards(
        self, substance: Substance, clearance: float, saturation: float, meter: Meter
    ) -> float: ...
    @bound(on_lanes=True)
    def produce_towards(
        self, substance: Substance, clearance: float, saturation: float, meter: Meter | None = None
    ) -> float | None:
        """Adds `clearance` * (`saturation` - the concentration) for each unit of time.

        With a meter, it gives the mass that the call with that meter gave in the step before.
        """
        given: float | None = self._turn.exchange(substance, float(clearance), float(saturation), meter)
        return given
