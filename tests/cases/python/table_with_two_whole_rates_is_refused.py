"""A tuple or a dictionary of rates is refused if two whole numbers stand side by side in it, as in {a:
0.5, b: 1, c: 2}[stage], and accepted in another order.

Promise: python.md, "Numbers": "An int constant may meet a float"; what is accepted translates
"""

from _common import CONTROL, WORLD, Bug, halo, main, write

SOURCE = f"""
import enum
from halosim.lang import *
class Stage(enum.IntEnum):
    young, grown, old = range(3)
RATES = {{Stage.young: {"1, Stage.grown: 0.5" if CONTROL else "0.5, Stage.grown: 1"}, Stage.old: 2}}
class Dot(Agent):
    stage: Stage
    rate: float
    def step(self):
        self.rate = RATES[self.stage]
class Probe(Model):
    kinds = [Dot]
    def setup(self, world):
        world.size = (4, 4, 4)
{WORLD}"""


def case():
    done = halo("describe", write("model.py", SOURCE), check=False)
    if done.returncode == 2 and "RATES[self.stage]" in done.stderr:
        raise Bug("it is refused: " + done.stderr.strip().splitlines()[-1])
    if done.returncode != 0:
        raise RuntimeError(done.stderr)
    return "it translates"


main(case)
