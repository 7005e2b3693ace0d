"""Observables, readings of them, and when triggers fire."""

from __future__ import annotations

from collections import defaultdict
from typing import Any

from halosim.lang.triggers import Reading, Trigger
from halosim.lang.world import Observable, World


class Feedback:
    def __init__(self, world: World) -> None:
        self.world, self.step = world, 0
        self.values: dict[Observable, list[float]] = defaultdict(list)  # of this step
        self.observed: dict[str, list[Any]] = {each._name: [] for each in world._observables}
        self.met_in: dict[int, int] = {}  # the step, by the condition's number

    def read(self, reading: Reading) -> float:
        if self.step < reading._lag:
            return reading._at_first
        return float(self.observed[reading._observable._name][self.step - reading._lag])

    def has_fired(self, trigger: Trigger) -> bool:
        return self.since_first(trigger) >= 0

    def fires(self, trigger: Trigger) -> bool:
        turns, rest = divmod(self.since_first(trigger), trigger._period)
        return 0 <= turns < trigger._times and rest == 0

    def steps_since(self, trigger: Trigger) -> int | None:
        since = self.since_first(trigger)
        return (
            None if since < 0 else since - min(since // trigger._period, trigger._times - 1) * trigger._period
        )

    def since_first(self, trigger: Trigger) -> int:
        """Negative before it has fired."""
        start = 0 if trigger._condition is None else self.met_in.get(trigger._condition)
        return -1 if start is None or trigger._times == 0 else self.step - start - trigger._delay

    def begin_step(self) -> None:
        for number, condition in enumerate(self.world._conditions):
            comparisons = condition._comparisons
            if all(self.step >= each._lag and holds(self.read(each), x) for each, holds, x in comparisons):
                self.met_in.setdefault(number, self.step)

    def end_step(self) -> None:
        for observable in self.world._observables:
            self.observed[observable._name].append(observable._total(self.values.pop(observable, [])))
        self.step += 1
