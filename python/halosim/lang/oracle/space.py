"""Walls and distances."""

from __future__ import annotations

import itertools
import math
from collections.abc import Iterator
from typing import Any

from halosim.lang.numbers import Vec3, length
from halosim.lang.world import Wall, World

Cell = tuple[int, ...]


def per_axis(value: Any) -> tuple[Any, ...]:
    return tuple(value) if isinstance(value, (tuple, list)) else (value,) * 3


class Space:
    def __init__(self, world: World) -> None:
        self.world, self.size, self.walls = world, Vec3(*world.size), per_axis(world.walls)
        self.periods = [side if wall is Wall.periodic else 0 for side, wall in zip(self.size, self.walls)]
        self.cells = [max(1, int(side / world.radius / 1.001)) for side in self.size]
        self.unit = 2.0**-world.fixed_point_bits if world.fixed_point_bits else 0

    def offset(self, a: Vec3, b: Vec3) -> Vec3:
        def nearest(way: float, period: float) -> float:
            return way - math.copysign(period, way) if period and abs(way) > period / 2 else way

        return Vec3(*map(nearest, b - a, self.periods))

    def place(self, target: Vec3) -> Vec3 | None:
        """None if a wall absorbs it."""
        if not all(map(math.isfinite, target)):
            raise ValueError(f"an agent cannot be at {target}")
        placed = []
        for at, side, wall, period in zip(target, self.size, self.walls, self.periods):
            if wall is Wall.absorbing and not 0 <= at <= side:
                return None
            at = at % side if period else min(max(at, 0.0), side)
            if self.unit:
                at = round(at / self.unit) * self.unit
                at -= self.unit if at > side and not period else 0
            placed.append(0.0 if at == 0 or (period and at == side) else at)
        return Vec3(*placed)

    def check_move(self, start: Vec3, end: Vec3, longest: float) -> None:
        limit = longest * (1 + 2**-20) + max(self.size) * 2**-44 + self.unit
        if (way := length(self.offset(start, end))) > limit:
            raise ValueError(f"a move or a birth of length {way} is beyond world.longest_move")

    def cell(self, position: Vec3) -> Cell:
        along = zip(position, self.size, self.cells)
        return tuple(min(int(at / side * count), count - 1) if side else 0 for at, side, count in along)

    def cells_around(self, position: Vec3) -> Iterator[Cell]:
        along = zip(self.cell(position), self.cells)
        return itertools.product(*({(at + shift) % count for shift in (-1, 0, 1)} for at, count in along))
