"""With a NumPy int as the period of every_staggered(), CPython computes other results than the run has, so
`interpret` is wrong.

Promise: P104; python.md accepts constants of int64, and says that `interpret` runs the same model
"""

import runpy
import warnings

from _common import CONTROL, Bug, agents_after, main, write

SOURCE = f"""
import numpy as np
from halosim.lang import *
PERIODS = np.array([5, 7]){".tolist()" * CONTROL}
class Dot(Agent):
    is_due: bool
    def step(self):
        self.is_due = self.every_staggered(PERIODS[1])
class Probe(Model):
    kinds = [Dot]
    def setup(self, world):
        world.size = (4, 4, 4)
    def populate(self, plot):
        for _ in range(plot.share(200)):
            plot.add(Dot(), plot.random_position())
"""


def case():
    from halosim.lang import interpret

    dots = agents_after(write("model.py", SOURCE))
    if isinstance(dots, str):
        return "it is refused, or fails"
    warnings.simplefilter("ignore")
    agents = sorted(
        interpret(runpy.run_path("model.py")["Probe"], seed=1, steps=1).agents, key=lambda each: each.id
    )
    if differing := sum(
        each.fields.is_due != is_due for each, is_due in zip(agents, dots.is_due, strict=False)
    ):
        raise Bug(f"{differing} of 200 agents differ between CPython and the run")
    return "CPython and the run agree"


main(case)
