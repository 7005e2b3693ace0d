"""Random numbers, which depend only on the seed, the step and the agent or plot that draws them."""

from __future__ import annotations

import math
from typing import Any

from halosim.lang.binding import bound
from halosim.lang.fields import u64
from halosim.lang.maths import log
from halosim.lang.numbers import Vec3


class Random:
    """What agents and plots have in common."""

    _turn: Any = None  # under CPython, the oracle's view of this call

    def _word(self) -> int:
        return int(self._turn.stream.word())

    @property
    @bound(on_lanes=True, only_reads=True, is_same_for_all=True)
    def seed(self) -> u64:
        """The run's, for what all must agree on, such as a random landscape."""
        return int(self._turn.run.seed)

    @bound()
    def random_bits(self) -> u64:
        """64 of them."""
        return self._word() << 32 | self._word()

    @bound(on_lanes=True)
    def uniform(self, low: float = 0.0, high: float = 1.0) -> float:
        return float(low) + (float(high) - float(low)) * ((self._word() + 0.5) / 2**32)

    @bound(on_lanes=True)
    def jitter(self, half_width: float) -> Vec3:
        """Uniform within plus or minus `half_width` on each axis."""
        return Vec3(*(self.uniform(-float(half_width), half_width) for _ in range(3)))

    @bound(on_lanes=True)
    def chance(self, probability: float) -> bool:
        """True with exactly this probability, however small."""
        while True:
            scaled, digit = float(probability) * 2**32, self._word()
            if digit + 1 <= scaled or not digit < scaled:
                return digit + 1 <= scaled
            probability = scaled - digit

    @bound()
    def pick(self, count: u64) -> u64:
        """One of 0, 1, ..., count - 1."""
        if count <= 0:
            raise IndexError(f"pick({count}) has nothing to pick from")
        return self.random_bits() * count >> 64

    def _in_disc(self) -> tuple[float, float, float]:
        while True:
            u, v = self.uniform(-1, 1), self.uniform(-1, 1)
            if u * u + v * v < 1:
                return u, v, u * u + v * v

    @bound(on_lanes=True)
    def normal(self, mean: float = 0.0, deviation: float = 1.0) -> float:
        u, _, square = self._in_disc()
        return float(mean) + float(deviation) * u * math.sqrt(-2 * log(square) / square)

    @bound(on_lanes=True)
    def exponential(self, mean: float = 1.0) -> float:
        return -float(mean) * log(self.uniform())

    @bound(on_lanes=True)
    def random_direction(self) -> Vec3:
        """A vector of length 1, uniform over the sphere."""
        u, v, square = self._in_disc()
        scale = 2 * math.sqrt(1 - square)
        return Vec3(scale * u, scale * v, 1 - 2 * square)
