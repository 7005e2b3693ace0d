"""The functions of Python and of halosim.lang that a model may call."""

from __future__ import annotations

import enum
import inspect
import math
from dataclasses import replace
from functools import partial
from typing import Any, Callable

from halosim.lang import maths, numbers
from halosim.lang.fields import I32, U64, Id
from halosim.lang.numbers import Vec3, Vec3f, f32
from halosim.lang.translator import arithmetic, containers, integers, loops, paths, places
from halosim.lang.translator.code import InRates
from halosim.lang.translator.context import Context, Phase
from halosim.lang.translator.cpp import quoted
from halosim.lang.translator.values import (
    VECTORS,
    Dictionary,
    Inbox,
    Neighbours,
    Range,
    Rows,
    Value,
    describe,
    holding,
    is_static,
    numpy_of,
    numpy_of_one_of,
    pythons,
    type_of,
)
from halosim.lang.triggers import Trigger, at_step
from halosim.lang.world import Box, Units

ON_LANES = ("exp", "expm1", "log", "log1p", "cbrt", "sin", "cos", "acos", "tanh", "pow")


def call(t: Context, function: Any, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
    translate, name = FUNCTIONS[function], function.__name__
    try:
        inspect.signature(translate).bind(t, *arguments, **keywords)
    except TypeError as error:
        t.refuse(f"in a model, {name}() does not take these arguments: {error}")
    # halo's mathematical functions are left to the C++, so that translating needs no compiler.
    if (
        is_static((*arguments, *keywords.values()))
        and function.__module__ != maths.__name__
        and function not in (at_step, Units)
    ):
        return arithmetic.by_cpython(t, function, *arguments, **keywords)
    if function not in (bool, dict.get):
        arguments = tuple(arithmetic.definite(t, each) for each in arguments)
    return translate(t, *arguments, **keywords)


def absolute(t: Context, x: Any, /) -> Any:
    if type_of(x) in (int, bool):
        whole = replace(integers.integer(t, x), tag=None)
        is_negative = integers.compare(t, "<", whole, 0)
        size = paths.branch(
            t, is_negative, lambda: integers.settled(t, arithmetic.minus(t, whole)), lambda: whole
        )
        return replace(size, low=max(size.low, 0))
    number = arithmetic.real(t, x, f32 if type_of(x) is f32 else float)
    return t.let(f"fn::abs({number.code})", number.type, number, may_be_int=x.may_be_int, numpy=x.numpy)


def root(t: Context, x: Any, /, keeps_f32: bool = False) -> Value:
    number = arithmetic.real(t, x, f32 if keeps_f32 and type_of(x) is f32 else float)
    t.check(
        arithmetic.compare(t, "<", number, 0.0),
        "ValueError: the square root of a negative number",
        InRates.gives_nan,
    )
    return t.let(f"fn::sqrt({number.code})", number.type, number)


def extreme_of_two(t: Context, name: str, a: Any, b: Any) -> Any:
    if type_of(a) is type_of(b) and type_of(a) in (float, f32):
        x, y = t.lift(a), t.lift(b)
        return t.let(
            f"fn::{name}({x.code}, {y.code})",
            x.type,
            x,
            y,
            may_be_int=x.may_be_int or y.may_be_int,
            numpy=numpy_of_one_of((a, b)),
        )
    if type_of(a) is type_of(b) is int and not (numpy_of(a) or numpy_of(b)):
        x, y, pick = t.lift(a), t.lift(b), min if name == "min" else max
        if whole := holding(min(x.low, y.low), max(x.high, y.high)):
            facts: dict[str, Any] = {"low": pick(x.low, y.low), "high": pick(x.high, y.high), "whole": whole}
            x, y = integers.held_as(t, x, whole), integers.held_as(t, y, whole)
            return t.let(f"fn::{name}({x.code}, {y.code})", int, x, y, **facts)
    return paths.branch(t, arithmetic.compare(t, "<" if name == "min" else ">", b, a), lambda: b, lambda: a)


def extreme(name: str, t: Context, a: Any, b: Any, /, *more: Any) -> Any:
    for each in (b, *more):
        a = extreme_of_two(t, name, a, each)
    return a


def count(t: Context, items: Any, /) -> Any:
    if isinstance(items, Rows):
        return t.let(f"fn::convert<int32_t>({items.code}.size())", int, low=0, high=I32.high)
    if isinstance(items, Inbox):
        turns = f"for ([[maybe_unused]] const auto each : self.messages<{t.names.of(items.type)}>()) ++n;"
        code = f"[&] {{ int32_t n = 0; {turns} return n; }}()"
        return t.let(code, int, lanes=False, varies=True, low=0, high=I32.high)
    if not isinstance(items, Neighbours):
        return len(loops.readers(t, items))
    plain, lanes = (each and f"fn::convert<int32_t>({each}.size())" for each in (items.plain, items.lanes))
    return t.let(str(plain), int, lanes=lanes or False, varies=True, throws=True, low=0, high=I32.high)


def range_(t: Context, first: Any, second: Any = None, stride: Any = 1, /) -> Range:
    if type(stride := pythons(stride)) is not int or stride == 0:
        t.refuse("the step of a range must be a constant other than 0: use `while`")
    start, stop = (integers.integer(t, each) for each in ((0, first) if second is None else (first, second)))
    return Range(start, stop, stride, t.body)


def is_finite(t: Context, x: Any, /) -> Any:
    return arithmetic.compare(t, "<", absolute(t, arithmetic.real(t, x, float)), math.inf)


def repeatable(name: str, t: Context, /, *arguments: Any) -> Value:
    if len(arguments) != maths.ARGUMENTS[name]:
        t.refuse(f"{name}() takes {'two numbers' if maths.ARGUMENTS[name] == 2 else 'one number'}")
    reals = [arithmetic.real(t, each, float) for each in arguments]
    code = f"{name}({', '.join(each.code for each in reals)})"
    return t.let(f"halo::{code}", float, *reals, lanes=name in ON_LANES and f"fn::{code}")


def of_vectors(name: str, t: Context, *given: Any, takes: Any = VECTORS, gives: Any = None) -> Value:
    """`gives` is the result's type, "real", or None for that of the vectors."""
    type_ = type_of(given[0])
    if name == "at_most" and type_ in VECTORS:
        given = (given[0], arithmetic.real(t, given[1], type_.real))
    elif type_ not in takes or type_of(given[-1]) is not type_:
        t.refuse(f"{name}() does not take {' and '.join(map(describe, given))}: see widen() and narrow()")
    values = arithmetic.spread(t, *map(t.lift, given))
    code = f"{name}({', '.join(each.code for each in values)})"
    return t.let(code, type_.real if gives == "real" else gives or type_, *values)


def trigger_at(t: Context, step: Any, /) -> Value:
    if t.phase is not Phase.setup:
        t.refuse("make triggers in setup, and store them in the model")
    return t.let(f"halo::at_step({places.converted(t, step, U64)})", Trigger)


def member(t: Context, cls: Any, number: Any) -> Any:
    """The one of an enum that has this value."""
    if is_static(number):
        return arithmetic.by_cpython(t, cls, number)
    if not issubclass(cls, enum.IntEnum):
        t.refuse(f"derive {cls.__name__} from enum.IntEnum")
    return containers.entry(t, Dictionary({each.value: each for each in cls}), number)


def no_id(t: Context, *_: Any, **__: Any) -> Id:
    t.refuse("only halo makes ids: write Id() for no agent's")


def box(t: Context, low: Any, high: Any) -> Value:
    corners = [t.let(places.converted(t, each, Vec3), Vec3, varies=True, lanes=False) for each in (low, high)]
    return t.let(f"halo::Box{{{corners[0].code}, {corners[1].code}}}", Box, *corners, lanes=False)


def units(t: Context, length: Any = "", time: Any = "", time_step: Any = 1.0, of: Any = None) -> Value:
    pairs = of.entries.items() if isinstance(of, Dictionary) else () if of is None else [(of, of)]
    if not all(isinstance(each, str) for each in (length, time, *(text for pair in pairs for text in pair))):
        t.refuse('units are texts, as in Units(length="µm", of={"oxygen": "mmHg"})')
    listed = ", ".join(f"{{{quoted(name)}, {quoted(unit)}}}" for name, unit in pairs)
    step = arithmetic.real(t, time_step, float).code
    return t.let(
        f"halo::Units{{{quoted(length)}, {quoted(time)}, {step}, {{{listed}}}}}",
        Units,
        lanes=False,
        varies=True,
    )


FUNCTIONS: dict[Any, Callable[..., Any]] = {
    abs: absolute,
    bool: lambda t, x, /: arithmetic.truth(t, x),
    float: lambda t, x, /: arithmetic.real(t, x, float),
    int: lambda t, x, /: arithmetic.to_int(t, x),
    len: count,
    max: partial(extreme, "max"),
    min: partial(extreme, "min"),
    range: range_,
    round: lambda t, x, /: arithmetic.to_int(t, x, "py::round_to_even"),
    math.ceil: lambda t, x, /: arithmetic.to_int(t, x, "fn::ceil"),
    math.floor: lambda t, x, /: arithmetic.to_int(t, x, "fn::floor"),
    math.isfinite: is_finite,
    math.isnan: lambda t, x, /: arithmetic.compare(t, "!=", *[arithmetic.real(t, x, float)] * 2),
    math.sqrt: lambda t, x, /: root(t, x),
    f32: lambda t, x, /: arithmetic.real(t, x, f32),
    at_step: trigger_at,
    Box: box,
    Id: no_id,
    Units: units,
    dict.get: lambda t, owner, key, default=None, /: containers.get(t, owner, key, default),
    dict.items: lambda t, owner, /: containers.view(t, owner.entries.items()),
    dict.keys: lambda t, owner, /: containers.view(t, owner.entries),
    dict.values: lambda t, owner, /: containers.view(t, owner.entries.values()),
    Vec3: lambda t, x=0, y=0, z=0: places.vector(t, Vec3, (x, y, z)),
    Vec3f: lambda t, x=0, y=0, z=0: places.vector(t, Vec3f, (x, y, z)),
    numbers.at_most: lambda t, a, longest, /: of_vectors("at_most", t, a, longest),
    numbers.cross: lambda t, a, b, /: of_vectors("cross", t, a, b),
    numbers.dot: lambda t, a, b, /: of_vectors("dot", t, a, b, gives="real"),
    numbers.length: lambda t, a, /: of_vectors("length", t, a, gives="real"),
    numbers.narrow: lambda t, a, /: of_vectors("narrow", t, a, takes=[Vec3], gives=Vec3f),
    numbers.sqrt: lambda t, x, /: root(t, x, keeps_f32=True),
    numbers.unit: lambda t, a, /: of_vectors("unit", t, a),
    numbers.widen: lambda t, a, /: of_vectors("widen", t, a, takes=[Vec3f], gives=Vec3),
    **{getattr(maths, name): partial(repeatable, name) for name in maths.ARGUMENTS},
}


def zipped(t: Context, /, *lists: Any) -> loops.Readers:
    def reader(row: tuple[loops.Reader, ...]) -> loops.Reader:
        return lambda: tuple(read() for read in row)

    return loops.Readers([reader(row) for row in zip(*(loops.readers(t, each) for each in lists))])


def enumerated(t: Context, items: Any, start: Any = 0, /) -> loops.Readers:
    if type(start := pythons(start)) is not int:
        t.refuse("enumerate() can start only from a constant: add the start to its count")
    return zipped(t, range(start, start + len(loops.readers(t, items))), items)


def backwards(t: Context, items: Any, /) -> loops.Readers:
    if isinstance(items, loops.Readers):
        t.refuse("TypeError: reversed() takes a list, a tuple or a range")
    return loops.Readers(loops.readers(t, items)[::-1])


ITERATORS: dict[Any, Callable[..., loops.Readers]] = {enumerate: enumerated, reversed: backwards, zip: zipped}
