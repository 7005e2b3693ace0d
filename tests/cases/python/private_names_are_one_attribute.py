"""A private attribute such as self.__rate, which a model and its base class each set, is one attribute in
the translation and two in Python.

Promise: P104; python.md, "What a function may use", which accepts methods and super()
"""

from _common import CONTROL, WORLD, Bug, agents_after, main, write

CLASSES = f"""
class Dot(Agent):
    growth: float = 0.0
    death: float = 0.0
    def step(self):
        self.growth, self.death = self.model.growth_rate(), self.model.death_rate()

class Base(Model):
    def setup(self, world):
        world.size = (4, 4, 4)
        self.__rate = 0.5
    def growth_rate(self):
        return self.__rate

class Probe(Base):
    kinds = [Dot]
    def setup(self, world):
        super().setup(world)
        self.{"__other" if CONTROL else "__rate"} = 0.01
    def death_rate(self):
        return self.{"__other" if CONTROL else "__rate"}
{WORLD}"""


def case():
    exec(CLASSES, plain := {"Agent": object, "Model": object})
    dot = plain["Dot"]()
    dot.model = plain["Probe"]()
    dot.model.setup(type("World", (), {})())
    dot.step()
    dots = agents_after(write("model.py", "from halosim.lang import *" + CLASSES))
    if isinstance(dots, str):
        return "it is refused, or fails"
    if (got := (dots.growth.iloc[0], dots.death.iloc[0])) != (dot.growth, dot.death):
        raise Bug(f"Python gives the rates {dot.growth, dot.death}, and halo {got}, with exit code 0")
    return "the rates are Python's"


main(case)
