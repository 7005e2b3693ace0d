"""Marks the methods that stand for members of the C++ API.

Such a method is at once the editor's help, the binding, and the meaning under CPython. The translator reads
only its name and its annotations, and calls the C++ member of that name. Arguments that can only be given by
keyword become a struct of settings. A method that takes kinds or functions, or gives agents, also has a
function in translator/bindings.py.
"""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any, Callable, TypeVar

Function = TypeVar("Function", bound=Callable[..., Any])


@dataclass(frozen=True)
class Binding:
    on_lanes: bool  # whether halo::lanes::Agents has the member too
    only_reads: bool  # it changes nothing and cannot fail, so a call whose result is unused can go
    is_same_for_all: bool  # on lanes it takes and gives plain numbers


class Handle:
    """Names something that `setup` has made. A model can store it, and give it back to halo."""


BINDINGS: dict[Callable[..., Any], Binding] = {}


def bound(
    on_lanes: bool = False, only_reads: bool = False, is_same_for_all: bool = False
) -> Callable[[Function], Function]:
    def mark(function: Function) -> Function:
        BINDINGS[function] = Binding(on_lanes, only_reads, is_same_for_all)
        return function

    return mark
