"""halosim gives a member of an IntEnum to the command as its number, which is read as a name: the
parameter is refused, or, if the names look like numbers, another member is taken.

Promise: P47 (Python returns the reference's results); python.md, "Fields and parameters": a parameter may
be an IntEnum. `interpret` takes the same `parameters` rightly
"""

import runpy

from _common import CONTROL, WORLD, Bug, main, write

SOURCE = f"""
import enum
from halosim.lang import *
Layer = enum.IntEnum("Layer", ["1", "2/3", "4", "5", "6"], start=0)
class Dot(Agent):
    layer: Layer
    def step(self):
        self.layer = self.model.target
class Probe(Model):
    kinds = [Dot]
    target: Layer = parameter(Layer["1"])
    def setup(self, world):
        world.size = (4, 4, 4)
{WORLD}"""


def case():
    import halosim

    names, faults = runpy.run_path(write("model.py", SOURCE)), []
    for member in (names["Layer"]["6"], names["Layer"]["2/3"]):
        try:
            given = {"target": member.name if CONTROL else member}
            run = halosim.run(names["Probe"], seed=1, steps=1, parameters=given, threads=1)
        except halosim.BadInput:
            if CONTROL:
                raise
            continue
        if (got := run.agents("Dot", names=True).layer.iloc[0]) != member.name:
            faults.append(f"layer {member.name} was given, and the run has layer {got}")
    if faults:
        raise Bug("; ".join(faults))
    return "each run has the layer that was given, or is refused"


main(case)
