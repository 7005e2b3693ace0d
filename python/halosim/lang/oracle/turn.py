"""What one agent reads and does in one step."""

from __future__ import annotations

import inspect
import itertools
import math
from typing import TYPE_CHECKING, Any

from halosim.lang.agent import Agent
from halosim.lang.fields import Id, fields_of, missed_by_search
from halosim.lang.numbers import Vec3, Vector, dot, f32, length, narrow
from halosim.lang.oracle.streams import Stream
from halosim.lang.records import Message, Record, overwritten, stored
from halosim.lang.substances import Meter, Substance
from halosim.lang.world import PairSum, Subpopulation

if TYPE_CHECKING:
    from halosim.lang.oracle.run import Interpreted

Shown = dict[str, Any]  # an agent's visible fields, id, position and "<kind>", as the step found them


class Seen:
    """Another agent. It has the methods of its kind, but only its visible fields."""

    def __init__(self, shown: Shown, offset: Vector | None = None) -> None:
        vars(self).update(shown, **({} if offset is None else {"offset": offset, "distance": length(offset)}))

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """So that super() works in those methods."""
        return vars(self)["<kind>"]  # type: ignore[no-any-return]

    def __getattr__(self, name: str) -> Any:
        kind = vars(self)["<kind>"]
        if name in fields_of(kind):
            raise AttributeError(f"only the agent's own rule can read `{name}`: declare it as Visible[...]")
        found = inspect.getattr_static(kind, name)
        return found.__get__(self, kind) if hasattr(found, "__get__") else found

    def __setattr__(self, name: str, value: object) -> None:
        raise AttributeError("no agent can change another: send it a message")

    def __repr__(self) -> str:
        values = ", ".join(f"{name}={value!r}" for name, value in vars(self).items() if name.isidentifier())
        return f"{vars(self)['<kind>'].__name__}({values})"


class Turn:
    def __init__(self, run: Interpreted, shown: Shown, key: int, inbox: list[Message]) -> None:
        self.run, self.shown, self.stream, self.inbox = run, shown, Stream(shown["id"], key), inbox
        self.position = self.target = shown["position"]
        self.is_dead, self.sent, self.recorded, self.has_used_library = False, 0, 0, False
        self.lent: list[Record] = []  # the fields that a library has changed, which it knows by their places

    def near(self, kind: type[Agent], within: float | None) -> list[tuple[Shown, Vec3]]:
        if kind not in self.run.model.kinds:
            raise TypeError(f"one of the model's `kinds` is needed here, and not {kind.__name__}")
        radius, found = self.run.world.radius, []
        reach = radius if within is None else float(within)
        if not 0 <= reach <= radius:
            raise ValueError(f"a range of {reach} must be from 0 to world.radius = {radius}")
        for cell in self.run.space.cells_around(self.position):
            for shown in self.run.index.get((kind, cell), ()):
                offset = self.run.space.offset(self.position, shown["position"])
                if shown is not self.shown and dot(offset, offset) < reach * reach:
                    found.append((shown, offset))
        return sorted(found, key=lambda entry: entry[0]["id"])

    def neighbours(self, among: Any, within: float | None) -> list[Seen]:
        if isinstance(among, Subpopulation):
            return [other for other in self.neighbours(among._kind, within) if among._test(other)]
        if missed := missed_by_search(among, self.run.model.kinds):
            raise TypeError(missed)
        return [Seen(*each) for each in self.near(among, within)]

    def follow(self, link: Id) -> Seen | None:
        if not link or link in self.stream.children:
            return None
        longest = self.run.world._longest_links.get(self.shown["<kind>"], math.inf)
        for kind in self.run.model.kinds:
            for other in itertools.starmap(
                Seen, self.near(kind, None) if kind.__name__ in link.kinds else ()
            ):
                if other.id == link and dot(other.offset, other.offset) <= longest * longest:
                    return other
        raise LookupError("a link has broken")

    def send(self, to: Seen, message: Message) -> None:
        copy = stored(type(message), message)
        vars(copy)["<sender>"] = self.stream.owner
        self.run.in_flight[to.id].append((self.stream.owner, self.sent, copy))
        self.sent += 1

    def record(self, table: str, row: Record) -> None:
        copy = stored(type(row), row)
        self.run.events[table].append((self.run.steps + 1, self.stream.owner, copy))
        self.run.rows.append((table, self.shown, self.recorded, copy))
        self.recorded += 1

    def give_birth(self, child: Agent, place: Vec3) -> Id:
        return self.run.add(child, self.stream.child(), place, self.shown)

    def set_rates(self, substance: Substance, mass_per_time: float, clearance: float) -> None:
        self.run.solver.set_rates(substance, self.run.steps, self.position, mass_per_time, clearance)

    def exchange(
        self, substance: Substance, clearance: float, saturation: float, meter: Meter | None
    ) -> float | None:
        given, solver, step, owner = None, self.run.solver, self.run.steps, self.stream.owner.low
        if meter is not None:
            given = solver.given(substance, step, owner, meter)
            now = Meter(self.position, clearance, saturation, step + 1, owner)
            overwritten(meter, now if clearance and step % substance._settings["every"] == 0 else Meter())
            clearance = solver.metered_clearance(substance, now)
        self.set_rates(substance, clearance * saturation, clearance)
        return given

    def pair_sum(self, which: PairSum) -> tuple[Vec3, float, int]:
        fraction, exponent = math.frexp(which._largest_term)
        quantum, kind = 2.0 ** (exponent - 30 - (fraction == 0.5)), self.shown["<kind>"]
        quanta, count = [0, 0, 0], 0
        for term in which._terms:
            first, second = term["kinds"]
            if first is not kind and not (which._is_antisymmetric and second is kind):
                continue
            for shown, offset in self.near(second if first is kind else first, term["within"]):
                is_forward = first is kind
                if which._is_antisymmetric and first is second:
                    is_forward = (offset.z, offset.y, offset.x, shown["id"]) > (0, 0, 0, self.shown["id"])
                value = self.term_of(term, *((self.shown, shown) if is_forward else (shown, self.shown)))
                if value is None:
                    continue
                for axis, part in enumerate(value if isinstance(value, Vector) else [value]):
                    scaled = part * (1 / quantum)
                    if not abs(scaled) <= 2**30:
                        raise OverflowError("a term is NaN, or beyond largest_term")
                    quanta[axis] += int(scaled + math.copysign(0.5, scaled)) * (1 if is_forward else -1)
                count += 1
        total = quantum * Vec3(*quanta)
        return total, total.x, count

    def term_of(self, term: dict[str, Any], a: Shown, b: Shown) -> Any:
        """None if the two must touch, and do not."""
        offset = self.run.space.offset(a["position"], b["position"])
        pair = Seen(a), Seen(b, narrow(offset) if term["real"] is f32 else offset)
        if term["extents"]:
            one, other = (max(f32(extent(each)), f32(0)) for extent, each in zip(term["extents"], pair))
            if not float(pair[1].distance) < float(one + other):
                return None
        return term["term"](*pair)
