"""Marks the methods that stand for members of the C++ API.

Such a method is at once the editor's help, the binding, and the meaning under CPython. The translator reads
only its name and its annotations, and calls the C++ member of that name. Arguments that can only be given by
keyword become a struct of settings. A method that takes kinds or functions, or gives agents, also has a
function in translator/bindings.py.

The libraries are marked with `in_cpp` and `library` instead. CPython calls their C++ too.
"""

from __future__ import annotations

import functools
import sys
from dataclasses import dataclass
from typing import Any, Callable, TypeVar, cast

Function = TypeVar("Function", bound=Callable[..., Any])
Class = TypeVar("Class", bound=type)


@dataclass(frozen=True)
class Binding:
    on_lanes: bool  # whether halo::lanes::Agents has the member too
    only_reads: bool  # it changes nothing and cannot fail, so a call whose result is unused can go
    is_same_for_all: bool  # on lanes it takes and gives plain numbers
    may_only_fail: bool  # it changes nothing, so a function that must do nothing else can call it


class Handle:
    """Names something that `setup` has made. A model can store it, and give it back to halo."""


BINDINGS: dict[Callable[..., Any], Binding] = {}


def with_pythons_numbers(function: Function) -> Function:
    """The meaning of a method is written for exact ints, and NumPy's would wrap round."""

    def plain(value: Any) -> Any:
        return value.item() if type(value).__module__ == "numpy" and getattr(value, "ndim", 1) == 0 else value

    @functools.wraps(function)
    def calling(*arguments: Any, **keywords: Any) -> Any:
        return function(*map(plain, arguments), **{name: plain(each) for name, each in keywords.items()})

    return cast(Function, calling)


def bound(
    on_lanes: bool = False,
    only_reads: bool = False,
    is_same_for_all: bool = False,
    may_only_fail: bool = False,
) -> Callable[[Function], Function]:
    def mark(function: Function) -> Function:
        if any(whole in hint for hint in function.__annotations__.values() for whole in ("i32", "u64")):
            function = with_pythons_numbers(function)
        BINDINGS[function] = Binding(on_lanes, only_reads, is_same_for_all, may_only_fail)
        return function

    return mark


@dataclass(frozen=True)
class Entry:
    """What the annotations of a library's function do not say."""

    changes: tuple[str, ...] = ()  # the arguments that are records which it changes
    needs: tuple[str, ...] = ()  # the agent's fields that it finds by name
    messages: tuple[type, ...] = ()  # that it sends or reads
    gives_copy: bool = False  # in C++ it changes its object, and in Python it gives a changed copy
    cpp_name: str = ""  # if it is not the same


LIBRARY: dict[Callable[..., Any], Entry] = {}
CPP_NAMES: dict[Any, str] = {}


def library(**facts: Any) -> Callable[[Function], Function]:
    def mark(function: Function) -> Function:
        LIBRARY[function] = Entry(**facts)
        return function

    return mark


def in_cpp(name: str) -> Callable[[Class], Class]:
    """The class stands for this type of halo's headers, and has its members in their order."""

    def mark(cls: Class) -> Class:
        CPP_NAMES[cls] = name
        return cls

    return mark


@functools.cache
def hints_of(owner: Any) -> dict[str, Any]:
    """Python 3.9 cannot evaluate `A | B`, so that becomes a tuple here."""
    names = {**vars(sys.modules["halosim.lang"]), **vars(sys.modules[owner.__module__])}
    return {name: eval(hint.replace(" | ", ", "), names) for name, hint in owner.__annotations__.items()}


def owner_of(function: Callable[..., Any]) -> Any:
    """The class of a library's method, or None."""
    return getattr(sys.modules[function.__module__], function.__qualname__.rpartition(".")[0], None)
