"""The plots of the first state, and of agents that are added later."""

from __future__ import annotations

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from halosim.lang.agent import Agent
from halosim.lang.fields import Id
from halosim.lang.model import Plot, Site
from halosim.lang.numbers import Vec3
from halosim.lang.oracle.space import per_axis
from halosim.lang.oracle.streams import Stream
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
            dice = Stream(
                Id(total, self.stream.owner.low - self.index + first + half), self.stream.key + 2**30
            )
            below = (extras * half + ((dice.word() << 32 | dice.word()) * plots >> 64)) // plots
            if self.index < first + half:
                plots, extras = half, below
            else:
                first, plots, extras, before = first + half, plots - half, extras - below, before + below
        return before, total // self.count + extras

    def spans(self, axis: int, at: float) -> bool:
        low, high, space = self.box.low[axis], self.box.high[axis], self.run.space
        if at == self.whole.high[axis] == space.size[axis] and space.walls[axis] is not Wall.periodic:
            return at == high
        return at == low or low < at < high

    def layers(self, axis: int, spacing: float, origin: float) -> list[tuple[int, float]]:
        if (end := self.whole.high[axis]) == self.whole.low[axis]:
            return [(0, end)]
        first, last = (int((face[axis] - origin) / spacing) for face in (self.box.low, self.box.high))
        layers = [(index, origin + spacing * index) for index in range(first - 2, last + 3)]
        return [(index, at) for index, at in layers if self.spans(axis, at) and end - at > spacing * 2**-20]

    def lattice(self, spacing: Any, origin: Vec3) -> Iterator[Site]:
        xs, ys, zs = map(self.layers, range(3), map(float, per_axis(spacing)), Vec3(*origin))
        for (k, z), (j, y), (i, x) in itertools.product(zs, ys, xs):
            yield Site(Vec3(x, y, z), (i, j, k))

    def contains(self, point: Vec3) -> bool:
        return all(map(self.spans, range(3), point))

    def add(self, agent: Agent, position: Vec3) -> Id:
        if not all(low <= at <= high for low, at, high in zip(self.box.low, position, self.box.high)):
            raise ValueError("populate placed an agent outside its plot; test plot.contains(position) first")
        return self.run.add(agent, self.stream.child(), position)


def plots_of(run: Interpreted, whole: Box, first_number: int, key: int) -> Iterator[Plot]:
    longest = run.world.plot_side or 16 * run.world.radius
    counts = [max(1, math.ceil(side / longest)) for side in whole.high - whole.low]

    def corner(*at: int) -> Vec3:
        edges = zip(at, counts, whole.low, whole.high)
        return Vec3(
            *(high if i == count else low + (high - low) * i / count for i, count, low, high in edges)
        )

    for index, (k, j, i) in enumerate(itertools.product(*map(range, reversed(counts)))):
        plot, box = Plot(), Box(corner(i, j, k), corner(i + 1, j + 1, k + 1))
        stream = Stream(Id(run.seed, first_number + index), key)
        plot._turn = PlotTurn(run, whole, box, index, math.prod(counts), stream)
        yield plot
