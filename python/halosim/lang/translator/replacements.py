"""Refuses a name for a list or a record that is used after its field has been given another.

In Python, `old = self.genes` keeps the old list when `self.genes = new` follows. In the C++ a field is one
piece of memory, so `old` would show the new items. The order here is that of translation, so a replacement in
one branch also counts in the other.
"""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Callable, NoReturn

from halosim.lang.translator.code import Line
from halosim.lang.translator.values import Place


def may_hold(whole: Place, part: Place) -> bool:
    pairs = zip(whole.path, part.path)
    return len(whole.path) <= len(part.path) and all(a == b or None in (a, b) for a, b in pairs)


class Replacements:
    def __init__(self, refuse: Callable[[str], NoReturn]) -> None:
        self.refuse, self.moment = refuse, 0
        self.replaced: list[tuple[int, Place, Line]] = []
        self.used: list[Place] = []

    def next_moment(self) -> int:
        self.moment += 1
        return self.moment

    def add(self, place: Place, line: Line) -> None:
        self.replaced.append((self.next_moment(), place, line))

    def use(self, place: Place) -> None:
        self.used.append(place)
        for moment, whole, line in self.replaced:
            if place.path and place.found_at < moment and may_hold(whole, place):
                self.refuse(
                    f"{line} may have replaced this list or record, and halo keeps no old one: name the "
                    "field again, or first take a copy, as in [*self.genes] or self.part.copy()"
                )

    @contextmanager
    def repeated(self) -> Iterator[None]:
        """What one turn replaces, the next turn may use."""
        start, first = self.moment, len(self.used)
        yield
        for place in self.used[first:]:
            if place.found_at <= start:
                self.use(place)
