"""A field called `model` in a Record or a Message is no field: a table's column of that name is ignored,
and every row has the default.

Promise: python.md: "A field is an annotation in a class that derives from Agent, Message or Record"; P104
"""

from _common import CONTROL, WORLD, Bug, agents_after, main, write

NAME = "strain" if CONTROL else "model"
SOURCE = f"""
from halosim.lang import *
class Arm(Record):
    {NAME}: int = 0  # which mouse model
    dose: float = 0.0
class Dot(Agent):
    given: float
    def step(self):
        for arm in self.model.arms:
            if arm.{NAME} == 2:
                self.given += arm.dose
class Probe(Model):
    kinds = [Dot]
    arms: list[Arm] = parameter([])
    def setup(self, world):
        world.size = (4, 4, 4)
{WORLD}"""


def case():
    write("arms.csv", f"{NAME},dose\n1,10\n2,25\n")
    dots = agents_after(write("model.py", SOURCE), 1, "--set", "arms=@arms.csv")
    if isinstance(dots, str):
        return "it is refused"
    if dots.given.iloc[0] != 25:
        raise Bug(
            f"the table gives a dose of 25, and the agent has had {dots.given.iloc[0]}, with exit code 0"
        )
    return "the column is read"


main(case)
