"""The allow-list of constants. Every Python object that a model reads comes through `frozen`."""

from __future__ import annotations

import dataclasses
import enum
import sys
import types
from typing import Any

from halosim.lang.fields import Id, flaw_of_enum, is_enum, is_halos, is_record, special_method_of
from halosim.lang.translator.values import (
    NUMBERS,
    VECTORS,
    Array,
    Dictionary,
    List,
    Method,
    Numpy,
    Unusable,
    Value,
    is_key,
    numpy_type_of,
    with_article,
)

MOST_IN_ARRAY = 4096
AS_THEY_ARE = (
    *NUMBERS,
    *VECTORS,
    Id,
    str,
    range,
    type(None),
    types.BuiltinFunctionType,
    types.FunctionType,
    types.ModuleType,
)
# A constant has been made before the model runs, and no model can change it.
OF_MAKING = (
    "__copy__", "__deepcopy__", "__delattr__", "__getnewargs__", "__getstate__", "__init__", "__new__",
    "__post_init__", "__reduce__", "__replace__", "__setattr__", "__setstate__",
)  # fmt: skip
# On an object that is no tuple, CPython calls these if all operands are constants. Or else they are refused.
OF_OPERATORS = (
    "__abs__", "__add__", "__bool__", "__call__", "__contains__", "__eq__", "__float__", "__ge__",
    "__getitem__", "__gt__", "__hash__", "__int__", "__iter__", "__le__", "__len__", "__lt__", "__mul__",
    "__ne__", "__neg__", "__radd__", "__rmul__", "__sub__", "__truediv__",
)  # fmt: skip
KEYS = "a dictionary's keys must be constants: texts, ints, members of an IntEnum, or tuples of those"


def frozen(value: Any) -> Any:
    """The constant as it is now, or Unusable, so that a part which the model never reads does no harm."""
    cls = type(value)
    if cls in AS_THEY_ARE:
        return value
    if cls in (list, tuple):
        return (List if cls is list else tuple)(map(frozen, value))
    if cls is dict:
        keys = list(map(frozen, value))
        return (
            Dictionary(dict(zip(keys, map(frozen, value.values()))))
            if all(map(is_key, keys))
            else Unusable(KEYS)
        )
    if cls is types.MethodType:
        return Method(frozen(value.__func__), frozen(value.__self__))
    if cls.__module__.partition(".")[0] == "numpy":
        return of_numpy(value)
    flaw = flaw_of_class(value) if isinstance(value, type) else flaw_of_object(cls)
    return Unusable(flaw) if flaw else value


def of_numpy(value: Any) -> Any:
    if numpy_type_of(value) is bool:
        return Value(str(value).lower(), bool, numpy=Numpy.yes)
    if numpy_type_of(value):
        return value
    is_array = type(value) is sys.modules["numpy"].ndarray and value.dtype in ("float64", "int64")
    if is_array and value.size <= MOST_IN_ARRAY:
        return Array(tuple(map(frozen, value))) if value.ndim else value[()]
    return Unusable(
        f"a model cannot call {getattr(value, '__name__', 'this')}(): use the functions of halosim.lang"
        if callable(value)
        else f"of NumPy's values a model takes float64 and int64, and arrays of up to {MOST_IN_ARRAY}: "
        "convert this with float() or .tolist() where it is made, or make it a table or an image"
    )


def flaw_of_class(cls: type) -> str | None:
    method = special_method_of(type(cls), OF_MAKING)
    of_metaclass = method and f"the metaclass of {cls.__name__} has {method}: use a plain class"
    return of_metaclass or (flaw_of_enum(cls) if is_enum(cls) else None)


def flaw_of_object(cls: type) -> str | None:
    """None for an enum's member, a named tuple, a dataclass, and any object that is as plain as those."""
    what = with_article(cls.__name__)
    if issubclass(cls, (int, float)) and not issubclass(cls, enum.IntEnum):
        return f"this is {what}: convert it where it is made, with float() or int()"
    if is_enum(cls) or (cls.__module__.startswith("halosim.") and dataclasses.is_dataclass(cls)):
        return flaw_of_class(cls)
    is_built_on = [
        base
        for base in cls.__mro__
        if base.__module__ == "builtins"
        or is_record(base)
        or (is_halos(base) and not dataclasses.is_dataclass(cls))
    ]
    if not set(is_built_on) <= {object, tuple}:
        return f"{what} cannot be a constant: use numbers, tuples, lists, dictionaries or a dataclass"
    method = special_method_of(cls, OF_MAKING + (() if issubclass(cls, tuple) else OF_OPERATORS))
    return method and f"a model cannot use {what}, which has {method}: use plain methods, or convert it"


def thawed(value: Any) -> Any:
    """A static value as CPython has it."""
    return (
        {List: list, tuple: tuple}[type(value)](map(thawed, value)) if type(value) in (List, tuple) else value
    )
