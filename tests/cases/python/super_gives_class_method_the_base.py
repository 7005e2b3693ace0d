"""A class method that is called through super() gets the base class as `cls`, so it reads the base's
constants in place of the kind's own.

Promise: P104; python.md, "What a function may use", which accepts methods and super()
"""

from _common import CONTROL, WORLD, Bug, agents_after, main, write

CLASSES = f"""
class Cell(Agent):
    HOURS = 24.0
    @classmethod
    def cycle_hours(cls):
        return cls.HOURS

class Dot(Cell):
    HOURS = 8.0
    hours: float = 0.0
    def step(self):
        self.hours = {"self" if CONTROL else "super()"}.cycle_hours()

class Probe(Model):
    kinds = [Dot]
    def setup(self, world):
        world.size = (4, 4, 4)
{WORLD}"""


def case():
    exec(CLASSES, plain := {"Agent": object, "Model": object})
    (dot := plain["Dot"]()).step()
    dots = agents_after(write("model.py", "from halosim.lang import *" + CLASSES))
    if isinstance(dots, str):
        return "it is refused, or fails"
    if dots.hours.iloc[0] != dot.hours:
        raise Bug(f"Python gives {dot.hours} hours, and halo {dots.hours.iloc[0]}, with exit code 0")
    return "the value is Python's"


main(case)
