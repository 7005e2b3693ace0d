"""A grid's values."""

from __future__ import annotations

import itertools
import math
from collections import defaultdict
from collections.abc import Sequence
from typing import Any, Callable

from halosim.lang.numbers import Vec3
from halosim.lang.oracle.space import Cell, per_axis
from halosim.lang.world import Box, GridWall


def shifted(at: Cell, axis: int, shift: int) -> Cell:
    return tuple(index + shift * (each == axis) for each, index in enumerate(at))


class Voxels:
    def __init__(self, settings: dict[str, Any], size: Vec3) -> None:
        self.counts, self.walls = per_axis(settings["voxels"]), per_axis(settings["walls"])
        self.diffusion, self.decay, self.time_step, self.wall_value = (
            float(settings[name]) for name in ("diffusion", "decay", "time_step", "wall_value")
        )
        self.sides: list[float] = [side / count for side, count in zip(size, self.counts)]
        self.values, self.sources = self.filled(settings["initial"]), self.filled(settings["source"])
        self.deposits: dict[Cell, list[tuple[float, float]]] = defaultdict(list)
        rate = 0.0
        for side, count, wall in zip(self.sides, self.counts, self.walls):
            faces = (3 if count > 1 else 4) if wall is GridWall.fixed else 2 * (count > 1)
            rate += faces * self.diffusion / (side * side) if side else 0
        self.sub_steps = settings["sub_steps"] or max(
            1, math.ceil(self.time_step * (self.decay + rate / 0.8))
        )

    def centre(self, at: Cell) -> Vec3:
        return Vec3(*((index + 0.5) * side for index, side in zip(at, self.sides)))

    def filled(self, function: Callable[[Vec3], float] | None) -> dict[Cell, float]:
        return {
            at: float(function(self.centre(at))) if function else 0.0
            for at in itertools.product(*map(range, self.counts))
        }

    def value(self, at: Cell) -> float:
        """Also just beyond a wall."""
        inside, mirrors = [], 0
        for index, count, wall, side in zip(at, self.counts, self.walls, self.sides):
            inside.append(index % count if wall is GridWall.periodic else min(max(index, 0), count - 1))
            mirrors += bool(wall is GridWall.fixed and side and inside[-1] != index)
        value = self.values[tuple(inside)]
        for _ in range(mirrors):
            value = 2 * self.wall_value - value
        return value

    def locate(self, position: Vec3) -> tuple[Cell, list[float]]:
        along = list(zip(position, self.sides, self.counts))
        at = tuple(min(math.floor(p / side), count - 1) if side else 0 for p, side, count in along)
        return at, [min(p / side, count) - i if side else 0.5 for (p, side, count), i in zip(along, at)]

    def blend(
        self, read: Callable[[Cell], float], at: Cell, shares: list[float], axes: Sequence[int]
    ) -> float:
        if not axes:
            return read(at)
        *inner, axis = axes
        own = self.blend(read, at, shares, inner)
        other = self.blend(read, shifted(at, axis, -1 if shares[axis] < 0.5 else 1), shares, inner)
        return own + abs(shares[axis] - 0.5) * (other - own)

    def concentration(self, position: Vec3) -> float:
        return self.blend(self.value, *self.locate(position), [0, 1, 2])

    def gradient(self, position: Vec3) -> Vec3:
        at, shares = self.locate(position)

        def along(axis: int) -> float:
            def slope(voxel: Cell) -> float:
                below, own, above = (self.value(shifted(voxel, axis, shift)) for shift in (-1, 0, 1))
                return (own - below) + shares[axis] * ((above - own) - (own - below))

            return (
                self.blend(slope, at, shares, [each for each in range(3) if each != axis]) / self.sides[axis]
            )

        return Vec3(*(along(axis) if self.sides[axis] else 0.0 for axis in range(3)))

    def deposit(self, position: Vec3, amount: float, rate: float) -> None:
        if not (abs(amount) <= 1e250 and 0 <= rate <= 1e250):
            raise ValueError("an amount must be finite, and a rate of uptake also at least 0")
        self.deposits[self.locate(position)[0]].append((amount, rate))

    def step(self, changes: list[tuple[Box, Callable[[float, Vec3], float]]]) -> None:
        time, share = self.time_step / self.sub_steps, 1 / self.sub_steps
        weights = [self.diffusion * time / (side * side) if side else 0.0 for side in self.sides]
        for sub_step in range(1, self.sub_steps + 1):
            after = {}
            for at, value in self.values.items():
                x, y, z = (
                    weight
                    * ((self.value(shifted(at, axis, -1)) + self.value(shifted(at, axis, 1))) - 2 * value)
                    for axis, weight in enumerate(weights)
                )
                value = ((1 - self.decay * time) * value + ((x + y) + z)) + time * self.sources[at]
                after[at] = value if abs(value) >= 2.0**-900 else 0.0
            for (box, new_value), at in itertools.product(
                changes if sub_step == self.sub_steps else (), after
            ):
                if all(low <= along <= high for low, along, high in zip(box.low, self.centre(at), box.high)):
                    after[at] = float(new_value(after[at], self.centre(at)))
            for at, deposits in self.deposits.items():
                amount, rate = map(math.fsum, zip(*deposits))
                after[at] = (after[at] + amount * share) / (1 + rate * share)
            self.values = after
        self.deposits.clear()
