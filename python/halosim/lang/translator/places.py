"""Fields and items: finding them, reading them and storing to them."""

from __future__ import annotations

import inspect
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

from halosim.lang.agent import Agent
from halosim.lang.binding import CPP_NAMES
from halosim.lang.fields import Id, LinkTo, ListOf, Whole, fields_of, is_enum, is_record
from halosim.lang.numbers import Vec3, f32
from halosim.lang.records import Message
from halosim.lang.translator import arithmetic, integers, libraries, loops, paths
from halosim.lang.translator.code import Assign, Declare
from halosim.lang.translator.context import Context, Phase
from halosim.lang.translator.cpp import SIMPLE_TYPES, whole_type
from halosim.lang.translator.values import Pending, Place, Value, describe, holding, is_static, type_of

NOT_YOURS = "no agent can change another: send it a message"


def inner(t: Context, whole: Place, code: str, type_: Any, key: Any, **facts: Any) -> Place:
    """`key` is a field's name or an index, or None for one that is not constant."""
    if whole.function not in (None, t.records):
        t.refuse("halo calls this function after setup, when the record is gone: read its fields first")
    t.replacements.use(whole)
    facts.update(path=(*(whole.path or [whole.code]), key), found_at=t.replacements.next_moment())
    return replace(whole, code=code, type=type_, extras={}, **facts)


def field(t: Context, record: Place, name: str) -> Place:
    fields = fields_of(record.type)
    if name == "position" and issubclass(record.type, Agent):
        t.refuse("halo keeps the position: write self.move_by(offset) or self.move_to(place)")
    if name not in fields:
        known = ", ".join(fields) or "none"
        t.refuse(f"{record.type.__name__} has no field `{name}`: declare it in the class. It has {known}")
    if record.only_visible and not fields[name].is_visible:
        t.refuse(f"only the agent's own rule can read `{name}`: declare it as Visible[...]")
    return inner(t, record, f"{record.code}.{t.names.of(name)}", fields[name].type, name)


def index_in(t: Context, index: Any, size: int) -> Value:
    """From 0, even if it counts from the end."""
    index = arithmetic.definite(t, index)
    if is_static(index) and type_of(index) is int and not -size <= int(index) < size:
        t.refuse(f"IndexError: there are only {size} items")
    given = integers.within(t, index, -size, size - 1, "IndexError: index out of range")
    if given.low >= 0:
        return given
    is_negative = integers.compare(t, "<", given, 0)
    found = paths.branch(t, is_negative, lambda: integers.exact(t, Pending("+", given, size)), lambda: given)
    return replace(found, low=max(found.low, 0), high=min(found.high, size - 1))  # type: ignore[no-any-return]


def item(t: Context, items: Place, index: Any) -> Place:
    if not isinstance(items.type, ListOf):
        t.refuse(f"{describe(items)} has no items")
    at = index_in(t, index, items.type.size)
    if at.low == at.high:
        return inner(t, items, f"{items.code}[{at.low}]", items.type.item, at.low)
    facts = {"on_lanes": items.on_lanes and not at.varies, "is_partial": True, "scope": t.body}
    return inner(t, items, f"{items.code}[{at.code}]", items.type.item, None, **facts)


def load(t: Context, place: Place) -> Any:
    type_ = place.type
    if isinstance(type_, ListOf) or is_record(type_):
        return place
    how: dict[str, Any] = {
        "lanes": place.on_lanes,
        "varies": place.varies,
        "partial": place.is_partial,
        "numpy": place.numpy,
    }
    if isinstance(type_, Whole) or is_enum(type_):
        low, high, tag = (0, 255, type_) if is_enum(type_) else (type_.low, type_.high, None)
        code = f"fn::convert<{t.names.type(holding(low, high))}>({place.code})"
        return t.let(code, int, low=low, high=high, tag=tag, **how)
    if type_ in CPP_NAMES and t.phase is not Phase.setup:  # it cannot change, and may be large
        return Value(place.code, type_)
    if isinstance(type_, LinkTo):
        return t.let(place.code, Id, tag=type_, **how)
    return t.let(place.code, type_, **how)


def converted(t: Context, value: Any, type_: Any) -> str:
    """The C++ for a value that a field or a function takes as that type."""
    if type_ is bool:
        return t.lift(arithmetic.truth(t, value)).code
    value = arithmetic.definite(t, value)
    if type_ in (float, f32):
        return arithmetic.real(t, value, type_).code
    if isinstance(type_, Whole):
        error = f"OverflowError: this must be from {type_.low} to {type_.high}: widen its type or range"
        fitting = integers.within(t, value, type_.low, type_.high, error)
        return f"fn::convert<{whole_type(type_)}>({fitting.code})"
    if is_enum(type_) and type_of(value) is int and t.lift(value).tag is type_:
        return f"fn::convert<{t.names.of(type_)}>({t.lift(value).code})"
    if type_ is Vec3 and isinstance(value, tuple) and len(value) == 3:
        return vector(t, Vec3, loops.unpacked(t, value)).code
    if type_of(value) != (Id if isinstance(type_, LinkTo) else type_):
        needed = (
            "an id"
            if type_ is Id or isinstance(type_, LinkTo)
            else f"a {getattr(type_, '__name__', 'handle')}"
        )
        t.refuse(f"{needed} is needed here, and not {describe(value)}")
    return (libraries.settings(t, value) if libraries.is_settings(type_) else t.lift(value)).code


def vector(t: Context, type_: Any, parts: tuple[Any, ...]) -> Value:
    reals = [arithmetic.real(t, each, type_.real) for each in parts]
    name, items = SIMPLE_TYPES[type_], f"{{{', '.join(each.code for each in reals)}}}"
    lanes = f"decltype(each({name}())){items}" if any(each.varies for each in reals) else True
    return t.let(name + items, type_, *reals, lanes=lanes)


def leaves(t: Context, place: Place, value: Any) -> Iterator[tuple[Place, str]]:
    """Each innermost field, and the C++ for what it gets."""
    if isinstance(place.type, ListOf):
        if len(values := loops.unpacked(t, value)) != place.type.size:
            t.refuse(f"this list has {place.type.size} items, and not {len(values)}")
        for index, each in enumerate(values):
            yield from leaves(t, item(t, place, index), each)
    elif is_record(place.type):
        if not (isinstance(value, Place) and value.type is place.type):
            t.refuse(
                f"a {place.type.__name__} that the model has made is needed here, and not {describe(value)}"
            )
        for name in fields_of(place.type):
            yield from leaves(t, field(t, place, name), load(t, field(t, value, name)))
    else:
        yield place, converted(t, value, place.type)


def store(t: Context, place: Place, value: Any) -> None:
    if place.fixed:
        t.refuse(place.fixed)
    t.replacements.use(place)
    for leaf, code in list(leaves(t, place, value)):  # all is read first, since the two may overlap
        t.emit(Assign(leaf.code, code, code if leaf.on_lanes and not isinstance(leaf.type, LinkTo) else None))
    if (isinstance(place.type, ListOf) or is_record(place.type)) and not paths.is_same(place, value):
        t.replacements.add(place, t.line())


def has_links(type_: Any) -> bool:
    if is_record(type_):
        return any(has_links(each.type) for each in fields_of(type_).values())
    return has_links(type_.item) if isinstance(type_, ListOf) else isinstance(type_, LinkTo)


def new_record(t: Context, type_: Any, values: tuple[Any, ...], named: dict[str, Any]) -> Place:
    fields, name = fields_of(type_), t.names.of(type_)
    if inspect.isabstract(type_):
        t.refuse(f"TypeError: {type_.__name__} is abstract: define {min(type_.__abstractmethods__)} in it")
    if len(values) > len(fields) or set(list(fields)[: len(values)]) & set(named):
        t.refuse(f"{type_.__name__}() takes each of these at most once: {', '.join(fields)}")
    on_lanes = not issubclass(type_, (Agent, Message)) and not has_links(type_) and type_ not in CPP_NAMES
    variable = t.emit(Declare(t.fresh(type_.__name__), name, on_lanes), t.records).name
    t.emit(Assign(variable, f"{name}{{}}", f"each({name}{{}})"))
    place = Place(variable, type_, on_lanes=on_lanes, function=t.records)
    for each, value in [*zip(fields, values), *named.items()]:
        store(t, field(t, place, each), value)
    return place


def copy(t: Context, record: Place, changes: dict[str, Any]) -> Place:
    kept = {name: load(t, field(t, record, name)) for name in fields_of(record.type) if name not in changes}
    return new_record(t, record.type, (), {**kept, **changes})
