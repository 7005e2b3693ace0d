"""Shapes of fields, kinds and terms that the random models' frame does not have."""

from __future__ import annotations

import math
from dataclasses import dataclass
from enum import IntEnum

from halosim.lang import (
    Agent,
    Id,
    Link,
    Message,
    Model,
    Record,
    Vec3,
    Vec3f,
    Visible,
    Wall,
    f32,
    i8,
    parameter,
    u8,
    u64,
    unit,
)  # fmt: skip


class Level(IntEnum):
    low = 0
    high = 1


@dataclass(frozen=True)
class Rates:
    up: float
    steps: tuple

    @property
    def down(self):
        return 1 - self.up


RATES = Rates(0.25, (1, 2))


class Nothing(Record):
    pass


class Mark(Record):
    by: Visible[Id]
    level: Visible[Level] = Level.high
    hidden: i8 = -3


class Ping(Message):
    pass


class Address(Message):
    home: Link[Bare]
    marks: list[Mark] = [Mark()] * 2


class Bare(Agent):
    def step(self):
        self.observe(self.model.total, self.uniform() + len(self.neighbours(Rich)))


class Rich(Agent):
    marks: Visible[list[Mark]] = [Mark(), Mark(level=Level.low)]
    level: Visible[Level]
    heading: Visible[Vec3f] = Vec3f(1, 0, 0)
    home: Visible[Link[Bare]]
    twin: Link[Rich]
    table: list[list[u8]] = [[1, 2], [3, 4], [5, 6]]
    path: list[Vec3] = [Vec3(), (1, 2, 3)]
    levels: list[Level] = [Level.high] * 2
    nothing: Nothing
    known: Id
    score: float

    def step(self):
        model = self.model
        self.known = self.home if self.chance(0.5) else self.id if self.level else Id()
        mark = Mark(self.known, self.levels[0])
        mark.hidden -= self.table[1][0]
        self.marks[1] = mark.copy()
        self.levels[1] = mark.level
        self.table[2] = self.table[0]
        self.path[0] += self.path[1] * model.rates[self.level] + model.way
        self.level = Level.high if self.chance(RATES.down) else model.level
        self.score += self.sum(model.constant).vector.y + self.sum(model.early).number + (model.big >> 40)
        if twin := self.follow(self.twin):
            self.score += twin.level + float(twin.heading.x)
            if self.chance(0.5) and (home := self.follow(twin.home)):
                self.score += home.distance + twin.marks[1].level
        if self.chance(0.5):
            self.look_around()

    def look_around(self):
        for kind in (Bare, Rich):
            for other in self.neighbours(kind):
                self.score += other.distance * self.model.small
        if any(all(self.is_nearer(a, b) for b in self.neighbours(Bare)) for a in self.neighbours()):
            self.score += math.fsum(Mark().hidden * other.offset.x for other in self.neighbours())
        for other in self.neighbours():
            self.send(other, Address(self.home, self.marks))
            self.send(other, Ping())
            self.score += other.marks[self.level].level
        for address in self.messages(Address):
            self.marks = address.marks
            self.score += bool(self.find(Bare, address.home))
        self.score += sum(1 for _ in self.messages(Ping))
        if self.chance(0.2):
            self.give_birth(self.copy(twin=self.id, score=0))

    def is_nearer(self, a, b):
        for _ in RATES.steps:
            if self.chance(0.3):
                return True
        return a.distance < b.distance


class Corners(Model):
    kinds = [Bare, Rich]
    big: u64 = parameter(2**50)
    small: i8 = parameter(-2)
    is_early: bool = parameter(True)

    def early_term(self, me, other):
        if not self.is_early:
            return f32(0)
        if other.marks[0].level is Level.low or other.distance < 0.5:
            return f32(-1)
        return unit(other.offset).x / f32(self.small) + other.heading.y

    def setup(self, world):
        world.size, world.walls, world.radius = (6, 6, 0), (Wall.periodic, Wall.absorbing, Wall.closed), 1.5
        self.total = world.sum("total")
        self.rates, self.way, self.level = (0.5, self.small / 8), Vec3(self.small), Level.low
        self.constant, self.early = world.pair_sum(largest_term=4), world.pair_sum(largest_term=4)
        world.add_term(self.constant, Rich, Bare, lambda me, other: Vec3(1, 2, 3))
        world.add_term(self.early, Rich, Rich, self.early_term, real=f32)
        if self.is_early:
            return
        world.radius = 0.1

    def populate(self, plot):
        for _ in range(plot.share(20)):
            position = plot.random_position()
            home = plot.add(Bare(), position)
            plot.add(Rich(twin=plot.add(Rich(home=home), position)), position)
