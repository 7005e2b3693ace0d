"""Loops. One over a fixed number of items is unrolled, and any other becomes a C++ loop."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from typing import Any, Callable

from halosim.lang.fields import I64, U64, Id, ListOf, is_enum
from halosim.lang.model import Site
from halosim.lang.translator import constants, containers, integers, paths, places
from halosim.lang.translator.code import Group, Loop
from halosim.lang.translator.context import MOST_STATEMENTS, TOO_LONG, Context, Target
from halosim.lang.translator.values import (
    UNSET,
    VECTORS,
    Array,
    Dictionary,
    Dynamic,
    Inbox,
    Maybe,
    Neighbours,
    Numpy,
    Other,
    Place,
    Range,
    Rows,
    Unusable,
    Value,
    describe,
    is_static,
    numpy_of,
    type_of,
)

MOST_UNROLLED = 16  # of a range
Reader = Callable[[], Any]


@dataclass(eq=False)
class Readers(Dynamic):
    """What enumerate, zip or reversed gives. It can be read only once, so no name may hold it."""

    each: Sequence[Reader]


def readers(t: Context, items: Any) -> Sequence[Reader]:
    """For each item a function that reads it, since a turn may change the later items of a list."""

    def reader(index: int) -> Reader:
        if isinstance(items, Place):
            return lambda: places.load(t, places.item(t, items, index))
        if isinstance(items, Value):
            return lambda: t.let(f"{items.code}.{'xyz'[index]}", items.type.real, items)
        return lambda: known[index]

    if isinstance(items, Readers):
        return items.each
    if isinstance(items, Place) and isinstance(items.type, ListOf):
        count = items.type.size
    elif isinstance(items, Value) and items.type in VECTORS:
        count = 3
    elif isinstance(items, range) and items[MOST_STATEMENTS:]:
        t.refuse(TOO_LONG)
    elif type_of(items) is tuple:
        count = len(known := items)
    elif isinstance(items, (tuple, range, *VECTORS)) or is_enum(items):
        count = len(known := constants.frozen(tuple(items)))
    elif isinstance(items, (Array, Dictionary)):
        count = len(known := items.items if isinstance(items, Array) else tuple(items.entries))
    else:
        t.refuse(f"{describe(items)} has no fixed number of items: write a plain `for` loop over it")
    return [reader(index) for index in range(count)]


def unpacked(t: Context, items: Any) -> tuple[Any, ...]:
    return tuple(read() for read in readers(t, items))


def turn(t: Context, breaks: Target, body: Callable[[], None]) -> None:
    with paths.block(t) as continues:
        t.frame.loops.append((breaks, continues))
        body()
        t.frame.loops.pop()


def for_each(t: Context, items: Any, stored: set[str], body: Callable[[Any], None]) -> None:
    """`stored` has the names that `body` assigns."""
    name, has_turns = t.fresh("item"), None
    item: Any
    if isinstance(items, Neighbours):
        head, item = f"const auto {name} : {items.plain}", Other((items.kind,), name)
        has_turns = items.lanes and f"!{items.lanes}.empty()"
    elif isinstance(items, Inbox):
        head, has_turns = (
            f"const auto {name} : self.messages<{t.names.of(items.type)}>()",
            "self.has_messages()",
        )
        item = Place(f"(*{name}.operator->())", items.type, "a message cannot be changed", on_lanes=False)
        item.extras["sender"] = Value(f"{name}.sender()", Id, True)
    elif isinstance(items, Rows):
        head, item, has_turns = f"const auto& {name} : {items.code}", containers.row(name, items, t), None
    elif type_of(items) == Iterable[Site]:
        head, item = f"const auto& {name} : {items.code}", Value(name, Site, True)
    elif isinstance(items, Range) or (isinstance(items, range) and items[MOST_UNROLLED:]):
        head, item = counting(
            t, name, items if isinstance(items, Range) else Range(items.start, items.stop, items.step)
        )
    else:
        with paths.block(t) as breaks:
            for read in readers(t, items):
                if not t.is_over:
                    turn(t, breaks, lambda: body(read()))  # noqa: B023 (it is called at once)
        return

    def one_turn() -> None:
        item.scope = t.body
        body(item)

    repeat(t, Loop(f"for ([[maybe_unused]] {head})", [], has_turns), stored, one_turn)


def counting(t: Context, name: str, items: Range) -> tuple[str, Value]:
    start, stop, stride = (
        integers.held_as(t, integers.within(t, each, -(2**61), 2**61, "OverflowError: too long a range"), I64)
        for each in (items.start, items.stop, items.stride)
    )
    low, high = (start.low, stop.high - 1) if items.stride > 0 else (stop.low + 1, start.high)
    head = (
        f"int64_t {name} = {start.code}; {name} {'<>'[items.stride < 0]} {stop.code}; {name} += {stride.code}"
    )
    return head, Value(name, int, True, low, max(low, high), I64)


def repeat(t: Context, loop: Loop, stored: set[str], body: Callable[[], None], can_end: bool = True) -> None:
    """Tries types for the variables that the loop carries from turn to turn, until a turn keeps to them."""
    frame, start, before, assigned = t.frame, len(t.body), dict(t.frame.names), t.assigned
    seen = {name: [before[name]] for name in sorted(stored & set(before))}
    t.loop_depth += 1
    for attempt in range(4 + 4 * len(seen)):
        del t.body[start:]
        declarations, moves, loop.body, is_stable = t.emit(Group()), t.emit(Group()), [], True
        carried = {name: paths.variable_for(t, name, values, declarations) for name, values in seen.items()}
        for name, variable in carried.items():
            paths.move(t, variable, before[name], moves)
        t.assigned = assigned
        with paths.block(t) as breaks:
            with t.inside(t.emit(loop).body), t.replacements.repeated():
                frame.names = {**before, **{name: snapshot(t, each) for name, each in carried.items()}}
                turn(t, breaks, body)
                for name, variable in () if t.is_over else carried.items():
                    if fits(t, variable, value := frame.names[name]):
                        paths.move(t, variable, value, t.emit(Group()))
                    else:
                        is_stable = False
                        seen[name].append(widened(value) if attempt else value)
            frame.names, t.assigned, t.is_over = {**before, **carried}, assigned, not can_end
        if is_stable:
            t.loop_depth -= 1
            return
    t.refuse("the types of this loop's variables do not settle: give each one type before the loop")


def snapshot(t: Context, variable: Any) -> Any:
    """Its value as a turn begins, which the moves at the turn's end leave alone."""
    if isinstance(variable, Value):
        return replace(variable, code=t.let(variable.code, "copy", variable).code, scope=t.body)
    if isinstance(variable, Maybe):
        return Maybe(snapshot(t, variable.exists), snapshot(t, variable.value), t.body)
    if isinstance(variable, Other):
        found = t.let(variable.code[2:-1], "copy", lanes=False, varies=True)
        return Other(variable.kinds, f"(*{found.code})", snapshot(t, variable.exists), scope=t.body)
    return variable


def fits(t: Context, variable: Any, value: Any) -> bool:
    if variable is None or variable is UNSET:
        return value is variable
    if isinstance(variable, Unusable):
        return True
    if isinstance(variable, Other):
        return value is None or (isinstance(value, Other) and value.kinds == variable.kinds)
    if isinstance(variable, Maybe):
        return value is None or fits(t, variable.value, value.value if isinstance(value, Maybe) else value)
    if variable.numpy not in (Numpy.maybe, numpy_of(value)):
        return False
    if variable.type is int and type_of(value) is int:
        whole = t.lift(value)
        return bool(
            variable.low <= whole.low and whole.high <= variable.high and variable.tag in (None, whole.tag)
        )
    if variable.may_be_int and type_of(value) is int:
        return is_static(value) and abs(int(value)) < 2**32
    return type_of(value) is variable.type and variable.may_be_int >= getattr(value, "may_be_int", False)


def widened(value: Any) -> Any:
    """An int whose bounds keep growing gets the widest at once."""
    if isinstance(value, Maybe):
        return replace(value, value=widened(value.value))
    if type_of(value) is not int or is_static(value):
        return value
    return replace(
        value, low=0 if value.low >= 0 else I64.low, high=U64.high if value.high > I64.high else I64.high
    )
