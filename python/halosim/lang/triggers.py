"""How a run reacts to itself: readings of earlier observables, conditions on them, and triggers."""

from __future__ import annotations

import operator
from dataclasses import dataclass, replace
from typing import Any, Callable

from halosim.lang.binding import Handle, bound
from halosim.lang.fields import u64

FOR_EVER = 2**64 - 1


@dataclass(frozen=True, eq=False)
class Condition:
    """Comparisons of readings with numbers, all of which must hold: `(radius > 300) & (alive >= 1000)`."""

    _comparisons: tuple[tuple[Reading, Callable[[float, float], bool], float], ...]

    def __and__(self, other: Condition) -> Condition:
        return Condition(self._comparisons + other._comparisons)

    def __bool__(self) -> bool:
        raise TypeError("join conditions with &, and give them to world.when; a rule uses self.read")


@dataclass(frozen=True, eq=False)
class Reading(Handle):
    """An observable as it was some steps ago."""

    _observable: Any
    _lag: int
    _at_first: float

    def __lt__(self, number: float) -> Condition:
        return Condition(((self, operator.lt, float(number)),))

    def __le__(self, number: float) -> Condition:
        return Condition(((self, operator.le, float(number)),))

    def __gt__(self, number: float) -> Condition:
        return Condition(((self, operator.gt, float(number)),))

    def __ge__(self, number: float) -> Condition:
        return Condition(((self, operator.ge, float(number)),))


@dataclass(frozen=True, eq=False)
class Trigger(Handle):
    """Some steps of a run. `at_step` and `World.when` make one."""

    _condition: int | None = None  # its number; None counts from step 0
    _delay: int = 0
    _period: int = 1
    _times: int = 1

    @bound()
    def after(self, steps: u64) -> Trigger:
        """The same, so many steps later."""
        return replace(self, _delay=self._delay + steps)

    @bound()
    def every(self, steps: u64, count: u64 = FOR_EVER) -> Trigger:
        """Fires again every so many steps, `count` times in all."""
        if steps <= 0 or self._times > 1:
            raise ValueError("every() takes 1 step or more, and a trigger that does not repeat yet")
        return replace(self, _period=steps, _times=self._times and count)


def at_step(step: u64, /) -> Trigger:
    """Fires once, in the step in which `model.steps` is `step`."""
    return Trigger(_delay=operator.index(step))
