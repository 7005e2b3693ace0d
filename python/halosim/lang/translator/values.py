"""What the translator knows of a value that exists only when the model runs.

Anything else, such as a number, a function or a tuple, is *static*, and is held as a Python object.
"""

from __future__ import annotations

import ast
import enum
import sys
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from typing import Any, Callable

from halosim.lang.fields import I32, I64, U32, U64, Id, ListOf, Whole
from halosim.lang.numbers import Vec3, Vec3f, f32
from halosim.lang.translator.code import Body, Follow, Group

NUMBERS, VECTORS = (bool, int, float, f32), (Vec3, Vec3f)
WIDE = Whole("wide", I64.low, U64.high)  # for what comes of a u64 and may be negative: see wide.hpp


class Numpy(enum.IntEnum):
    """Whether a number is NumPy's under CPython: see numpy_numbers.py. A static one keeps its own type."""

    no = 0
    maybe = 1  # on some path
    yes = 2


class List(tuple[Any, ...]):
    """A list that is no field. It cannot change, but unlike a tuple it is no key, and no pair of indices."""


class Dynamic:
    scope: Body | None = None  # the statements among which it can be named; None for anywhere


@dataclass(eq=False)
class Value(Dynamic):
    """A number, vector, id or handle. `code` is a literal, or a variable that keeps this value."""

    code: str
    type: Any
    varies: bool = False  # between agents, so that it is 16 values on lanes
    low: int = 0  # an int's bounds, which choose its C++ type and spare most checks
    high: int = 0
    whole: Whole = I64  # that C++ type
    tag: Any = None  # an int's enum, or an id's LinkTo
    may_be_int: bool = False  # a float that on some path is a small int in Python, as is max(x, 0)
    scope: Body | None = None
    numpy: Numpy = Numpy.no


@dataclass(eq=False)
class Pending(Dynamic):
    """Integer arithmetic that is not yet written out, since `& MASK` may follow and let it wrap round."""

    sign: str
    a: Any
    b: Any
    numpy: Numpy = Numpy.no


@dataclass(eq=False)
class Place(Dynamic):
    """A record, a list or a field. As in Python, to name one is not to copy it."""

    code: str
    type: Any
    fixed: str | None = None  # why it cannot be changed
    varies: bool = True
    on_lanes: bool = True
    only_visible: bool = False
    is_partial: bool = False  # it has an index that is not constant
    extras: dict[str, Value] = field(default_factory=dict)  # attributes that are not fields
    function: Group | None = None  # of a local record, the records of its C++ function
    path: tuple[Any, ...] = ()  # the variable, fields and indices that lead to it; None for any index
    found_at: int = 0  # see replacements.py
    scope: Body | None = None
    numpy: Numpy = Numpy.no  # of a member of the model. A field converts what it is given


@dataclass(eq=False)
class Other(Dynamic):
    """A neighbour or the end of a link, or None unless `exists`."""

    kinds: tuple[type, ...]
    code: str = ""  # a halo::Neighbour, unless it has a `follow`
    exists: Any = True
    follow: Follow | None = None
    copies: Group | None = None  # where the variables that `follow` fills are declared
    scope: Body | None = None


@dataclass(eq=False)
class Maybe(Dynamic):
    """A number, vector or id, or None unless `exists`."""

    exists: Value
    value: Value
    scope: Body | None = None


@dataclass(eq=False)
class Dictionary(Dynamic):
    entries: dict[Any, Any]  # the keys are static


@dataclass(eq=False)
class Array(Dynamic):
    """A constant of NumPy's. It is no tuple, since operators mean other things for it."""

    items: tuple[Any, ...]


@dataclass(eq=False)
class Rows(Dynamic):
    """A parameter that is a table."""

    code: str
    type: type


@dataclass(eq=False)
class Neighbours(Dynamic):
    kind: type
    plain: str
    lanes: str | None
    scope: Body | None = None


@dataclass(eq=False)
class Inbox(Dynamic):
    type: type


@dataclass(eq=False)
class Range(Dynamic):
    start: Any
    stop: Any
    stride: int
    scope: Body | None = None


@dataclass(eq=False)
class Choice(Dynamic):
    """One of several things that no variable can hold, such as handles. Each use is written once for each."""

    index: Value
    options: tuple[Any, ...]
    scope: Body | None = None


@dataclass(eq=False)
class Receiver(Dynamic):
    """The model, the world or a plot."""

    code: str
    type: type


@dataclass(eq=False)
class Closure(Dynamic):
    node: ast.FunctionDef | ast.Lambda
    file: str
    globals: dict[str, Any]
    outer: Any  # a Frame, or the values of a Python closure
    defaults: dict[str, Any]


@dataclass(eq=False)
class Method(Dynamic):
    function: Callable[..., Any]
    receiver: Any


@dataclass(eq=False)
class Super(Dynamic):
    receiver: Any
    cls: type  # the receiver's
    after: type  # the one that has the method


@dataclass(eq=False)
class Unusable(Dynamic):
    """What a name holds if it cannot be read. That is refused only when it is read."""

    reason: str


UNSET = Unusable("")  # the translator's own variables start so, and are not read on such a path


def holding(low: int, high: int) -> Whole | None:
    """The C++ type in which to compute with such ints."""
    return next((each for each in (I32, U32, I64, U64) if each.low <= low and high <= each.high), None)


def is_static(value: Any) -> bool:
    return all(map(is_static, value)) if isinstance(value, tuple) else not isinstance(value, Dynamic)


def type_of(value: Any) -> Any:
    if isinstance(value, Value):
        return value.type
    if isinstance(value, (Pending, enum.IntEnum)):
        return int
    return tuple if type(value) is List else numpy_type_of(value) or type(value)


def numpy_type_of(value: Any) -> type | None:
    """Python's type for one of the three sorts of number that a model takes of NumPy."""
    numpy = sys.modules.get("numpy")
    return {numpy.bool_: bool, numpy.int64: int, numpy.float64: float}.get(type(value)) if numpy else None


def numpy_of(value: Any) -> Numpy:
    if isinstance(value, Maybe):
        return value.value.numpy
    return (
        value.numpy
        if isinstance(value, (Value, Pending))
        else Numpy.yes
        if numpy_type_of(value)
        else Numpy.no
    )


def numpy_of_one_of(values: Iterable[Any]) -> Numpy:
    found = set(map(numpy_of, values))
    return found.pop() if len(found) == 1 else Numpy.maybe


def pythons(value: Any) -> Any:
    """What int(), float() or bool() makes of a number of that type. Anything else stays as it is."""
    if isinstance(value, Value):
        return replace(value, numpy=Numpy.no) if value.numpy else value
    return value.item() if numpy_type_of(value) else value


def is_key(value: Any, may_vary: bool = False) -> bool:
    """Whether a dictionary can have it as a key, or if it `may_vary` can be asked for it."""
    if isinstance(value, tuple):
        return type(value) is not List and all(is_key(each, may_vary) for each in value)
    is_plain = type_of(value) in (bool, int, float, str, type(None)) or isinstance(value, (enum.Enum, type))
    return is_plain and (may_vary or is_static(value))


def with_article(noun: str) -> str:
    return f"an {noun}" if noun[0] in "AEIOaeio" else f"a {noun}"


def describe(value: Any) -> str:
    """For messages."""
    if isinstance(value, (Place, Receiver)):
        return "a list" if isinstance(value.type, ListOf) else with_article(value.type.__name__)
    if type(value) is List:
        return "a list"
    words = {
        type(None): "None",
        str: "a text",
        int: "an int",
        f32: "an f32",
        Id: "an id",
        Other: "another agent",
        Maybe: "a value that may be None",
        Dictionary: "a dictionary",
        Array: "an array",
        Rows: "a table",
        Neighbours: "a list of neighbours",
        Inbox: "a list of messages",
        Choice: "an item that is chosen as the model runs",
        Closure: "a function",
        Method: "a method",
    }
    return words.get(type_of(value)) or with_article(getattr(type_of(value), "__name__", "handle"))
