"""The first state."""

from __future__ import annotations

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import TYPE_CHECKING

from halosim.lang.agent import Agent
from halosim.lang.fields import Id
from halosim.lang.model import Plot
from halosim.lang.numbers import Vec3
from halosim.lang.oracle.streams import Stream, key_of
from halosim.lang.world import Box, Wall

if TYPE_CHECKING:
    from halosim.lang.oracle.run import Interpreted


@dataclass
class PlotTurn:
    run: Interpreted
    whole: Box
    box: Box
    index: int
    count: int
    stream: Stream

    def share(self, total: int) -> tuple[int, int]:
        """The parts of the earlier plots together, and this one's."""
        first, plots, extras, before = 0, self.count, total % self.count, total // self.count * self.index
        while plots > 1:
            half = plots // 2
            dice = Stream(Id(total, first + half), self.stream.key + 2**30)
            below = (extras * half + ((dice.word() << 32 | dice.word()) * plots >> 64)) // plots
            if self.index < first + half:
                plots, extras = half, below
            else:
                first, plots, extras, before = first + half, plots - half, extras - below, before + below
        return before, total // self.count + extras

    def contains(self, point: Vec3) -> bool:
        def spans(at: float, low: float, high: float, end: float, side: float, wall: Wall) -> bool:
            return at == high if at == end == side and wall is not Wall.periodic else at == low or low < at < high

        space = self.run.space
        return all(map(spans, point, self.box.low, self.box.high, self.whole.high, space.size, space.walls))

    def add(self, agent: Agent, position: Vec3) -> Id:
        if not all(low <= at <= high for low, at, high in zip(self.box.low, position, self.box.high)):
            raise ValueError("populate placed an agent outside its plot; test plot.contains(position) first")
        return self.run.add(agent, self.stream.child(), position)


def plots_of(run: Interpreted) -> Iterator[Plot]:
    whole = Box(Vec3(*run.world.populated.low), Vec3(*run.world.populated.high))
    whole = Box(Vec3(), run.space.size) if whole == Box(Vec3(), Vec3()) else whole
    longest = run.world.plot_side or 16 * run.world.radius
    counts = [max(1, math.ceil(side / longest)) for side in whole.high - whole.low]

    def corner(*at: int) -> Vec3:
        edges = zip(at, counts, whole.low, whole.high)
        return Vec3(*(high if i == count else low + (high - low) * i / count for i, count, low, high in edges))

    for index, (k, j, i) in enumerate(itertools.product(*map(range, reversed(counts)))):
        plot, box = Plot(), Box(corner(i, j, k), corner(i + 1, j + 1, k + 1))
        stream = Stream(Id(run.seed, index), key_of(run.seed, 0))
        plot._turn = PlotTurn(run, whole, box, index, math.prod(counts), stream)
        yield plot
