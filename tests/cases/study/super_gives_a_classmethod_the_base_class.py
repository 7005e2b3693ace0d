"""A classmethod that a rule calls through `super()` gets the base class for `cls`, so it uses the wrong
kind's constants.

Promise: P104: a model in Python has CPython's bits, or is refused, or fails. docs/python.md accepts
methods and `super()`
"""

from _common import CONTROL, compare_with_python, main

MODEL = """from halosim.lang import Agent, Model


class Cell(Agent):
    RATE = 0.1

    @classmethod
    def rate(cls):
        return cls.RATE


class Stem(Cell):
    RATE = 0.5

    def step(self):
        self.observe(self.model.total, OWNER.rate())


class Colony(Model):
    kinds = [Stem]

    def setup(self, world):
        world.size = (5, 5, 0)
        self.total = world.sum("total")

    def populate(self, plot):
        plot.add(Stem(), plot.random_position())
"""

main(lambda: compare_with_python(MODEL.replace("OWNER", "self" if CONTROL else "super()")))
