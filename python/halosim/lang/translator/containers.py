"""What has items but is no field: tuples, dictionaries, NumPy's arrays, and the rows of a table."""

from __future__ import annotations

import ast
from dataclasses import replace
from functools import partial
from typing import Any, Callable

from halosim.lang.fields import I64, Id
from halosim.lang.translator import arithmetic, constants, expressions, integers, loops, paths, places
from halosim.lang.translator.context import Context
from halosim.lang.translator.values import (
    NUMBERS,
    VECTORS,
    Array,
    Choice,
    Dictionary,
    List,
    Maybe,
    Other,
    Place,
    Rows,
    Value,
    describe,
    holding,
    is_key,
    is_static,
    numpy_of,
    numpy_of_one_of,
    type_of,
)


def item(t: Context, items: tuple[Any, ...], index: Any) -> Any:
    at = places.index_in(t, index, len(items) or t.refuse("IndexError: there are no items"))
    if at.low == at.high:
        return items[at.low]
    is_long_table = is_static(items) and len(items) > loops.MOST_UNROLLED
    if {type_of(each) for each in items[at.low : at.high + 1]} == {int, float}:
        items = tuple(as_real(t, each) for each in items)
    if is_long_table and (found := from_table(t, items, at)):
        return found
    choice = Choice(at, items, t.body)
    if not any(
        each is None or type_of(each) in (*NUMBERS, *VECTORS, Id, tuple, Other, Maybe) for each in items
    ):
        return choice
    return paths.choose(t, choice, lambda option: option)


def as_real(t: Context, number: Any) -> Any:
    """An int among floats. Branches meet two by two, and two ints would make one that is no constant."""
    is_small = type_of(number) is int and is_static(number) and abs(int(number)) < 2**32
    return replace(t.lift(float(number)), may_be_int=True, numpy=numpy_of(number)) if is_small else number


def from_table(t: Context, items: tuple[Any, ...], at: Value) -> Value | None:
    """Constants of one type are an array in the C++, since a compiler takes minutes over so many branches."""
    types = {type_of(each) for each in items}
    values = list(map(t.lift, items)) if len(types) == 1 and types <= {*NUMBERS, *VECTORS} else []
    low, high = min((x.low for x in values), default=0), max((x.high for x in values), default=0)
    if not values or not (whole := holding(low, high)):
        return None
    type_, tags = types.pop(), {each.tag for each in values}
    codes = [(integers.held_as(t, each, whole) if type_ is int else each).code for each in values]
    declared = f"std::array<{t.names.type(whole if type_ is int else type_)}, {len(codes)}>"
    name = t.tables.setdefault(f"{declared}{{{{{', '.join(codes)}}}}}", f"table{len(t.tables)}")
    facts: dict[str, Any] = {"low": low, "high": high, "tag": tags.pop() if len(tags) == 1 else None}
    facts.update(may_be_int=any(each.may_be_int for each in values), numpy=numpy_of_one_of(values))
    return t.let(f"{name}[{at.code}]", type_, at, lanes=False, partial=True, **facts)


def chosen(t: Context, choice: Choice, part_of: Callable[[Any], Any]) -> Any:
    """The same attribute or item of whichever is chosen. Only constants and methods can stay a choice."""
    start = len(t.body)
    parts = tuple(map(part_of, choice.options))
    if len(t.body) == start:
        return item(t, parts, choice.index)
    del t.body[start:]
    t.is_over = False
    return paths.choose(t, choice, part_of)


def of_array(t: Context, array: Array, index: Any) -> Any:
    def indexed(part: Any, indices: tuple[Any, ...]) -> Any:
        if not indices:
            return part
        if not isinstance(part, Array) or type_of(indices[0]) is not int:
            t.refuse("an array takes one int for each of its dimensions, as in rates[i, j]")
        if len(indices) == 1 and not any(isinstance(each, Array) for each in part.items):
            return item(t, part.items, indices[0])
        at = places.index_in(t, indices[0], len(part.items))
        if at.low == at.high:
            return indexed(part.items[at.low], indices[1:])
        return paths.choose(t, Choice(at, part.items, t.body), lambda each: indexed(each, indices[1:]))

    return indexed(array, index if isinstance(index, tuple) and type(index) is not List else (index,))


def row(code: str, rows: Rows, t: Context) -> Place:
    return Place(code, rows.type, "a table cannot be changed", on_lanes=False, is_partial=True, scope=t.body)


def row_at(t: Context, rows: Rows, index: Any) -> Place:
    at = integers.within(t, index, I64.low, I64.high, "IndexError: index out of range")
    found = t.let(f"&py::row_at({rows.code}, {at.code})", "row", lanes=False, varies=True, throws=True)
    return row(f"(*{found.code})", rows, t)


def dictionary(t: Context, keys: list[Any], values: list[Any]) -> Dictionary:
    if not all(map(is_key, keys)):
        t.refuse(constants.KEYS)
    return Dictionary(dict(zip(keys, values)))


def written_out(t: Context, node: ast.Dict) -> Dictionary:
    if None in node.keys:
        t.refuse("a model cannot use **: write out each entry")
    pairs = [[expressions.value(t, each) for each in pair if each] for pair in zip(node.keys, node.values)]
    return dictionary(t, [key for key, _ in pairs], [value for _, value in pairs])


def comprehended(t: Context, node: ast.DictComp) -> Dictionary:
    pairs = expressions.each_of(
        t, node, lambda: (expressions.value(t, node.key), expressions.value(t, node.value))
    )
    return dictionary(t, [key for key, _ in pairs], [value for _, value in pairs])


def matches(t: Context, key: Any, candidate: Any) -> Any:
    if is_static(key):
        return hash(key) == hash(candidate) and bool(key is candidate or key == candidate)
    if isinstance(key, tuple) and isinstance(candidate, tuple) and len(key) == len(candidate):
        is_same = True
        for part, other in zip(key, candidate):
            is_same = arithmetic.binary(t, "&", is_same, matches(t, part, other))
        return is_same
    if type_of(key) not in (int, bool) or type_of(candidate) not in (int, bool):
        t.refuse(f"as the model runs, only ints and enums can choose among keys, and not {describe(key)}")
    return arithmetic.compare(t, "==", key, candidate)


def number_of(t: Context, owner: Dictionary, key: Any) -> Any:
    """Of the entry with that key, from 1. If there is none, it is 0."""
    if not is_key(key, may_vary=True):
        t.refuse(f"only ints and enums, texts and tuples of those are keys, and not {describe(key)}")
    number = 0
    for count, candidate in enumerate(owner.entries, 1):
        share = arithmetic.binary(t, "*", matches(t, key, candidate), count)
        number = integers.settled(t, arithmetic.binary(t, "+", number, share))
    return number


def entry(t: Context, owner: Dictionary, key: Any) -> Any:
    if is_key(key) and key not in owner.entries:
        t.refuse(f"KeyError: {key!r}")
    number = integers.within(
        t, number_of(t, owner, key), 1, len(owner.entries), "KeyError: there is no such key"
    )
    return item(t, tuple(owner.entries.values()), integers.settled(t, arithmetic.binary(t, "-", number, 1)))


def get(t: Context, owner: Dictionary, key: Any, default: Any) -> Any:
    return item(t, (default, *owner.entries.values()), number_of(t, owner, key))


def view(t: Context, items: Any) -> loops.Readers:
    return loops.Readers([partial(t.usable, each) for each in items])
