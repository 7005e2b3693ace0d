"""A setting of the cell library that the model has stored, such as self.model.contact.adhesion, is an f32
in the translation and a float in Python, so all arithmetic with it is rounded.

Promise: P104
"""

import runpy

from _common import CONTROL, WORLD, Bug, agents_after, main, write

SOURCE = f"""
from halosim.lang import *

CONTACT = cell.Contact(adhesion=0.4)

class Dot(Agent):
    overlap: float = 0.3
    force: float
    def step(self):
        self.force = {"CONTACT" if CONTROL else "self.model.contact"}.adhesion * self.overlap

class Probe(Model):
    kinds = [Dot]
    def setup(self, world):
        world.size = (4, 4, 4)
        self.contact = CONTACT
{WORLD}"""


def case():
    from halosim.lang import interpret

    dots = agents_after(write("model.py", SOURCE))
    if isinstance(dots, str):
        return "it is refused, or fails"
    wanted = interpret(runpy.run_path("model.py")["Probe"], seed=1, steps=1).agents[0].fields.force
    if dots.force.iloc[0] != wanted:
        raise Bug(f"CPython gives the force {wanted!r}, and halo {dots.force.iloc[0]!r}, with exit code 0")
    return "the force is CPython's"


main(case)
