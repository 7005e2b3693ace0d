"""Once several threads have run a model's class, as optuna's n_jobs does, Python ignores every warning for
good, so a HaloWarning is neither shown nor raised.

Promise: python/README.md, "Errors": "HaloWarning is issued when the results are in doubt", and
simplefilter("error", ...) stops at one; "Calibrate" recommends n_jobs=-1
"""

import runpy
import warnings
from concurrent.futures import ThreadPoolExecutor

from _common import CONTROL, Bug, main, write

# A file of some length, as a real model's is.
HELPERS = "".join(f"def helper{n}(x):\n    return [x * k + {n} for k in range(9)]\n" for n in range(150))
SOURCE = f"""
from halosim.lang import *
{HELPERS}
class Dot(Agent):
    def step(self):
        self.move_by(self.jitter(0.1))
class Probe(Model):
    kinds = [Dot]
    count: int = parameter(5, 0, 100)
    def setup(self, world):
        world.size = (4, 4, 4)
    def populate(self, plot):
        for _ in range(plot.share(self.count)):
            plot.add(Dot(), plot.random_position())
"""


def case():
    import halosim

    def stops_at_an_empty_world():
        try:
            halosim.observe(model, seed=1, steps=1, parameters={"count": 0}, threads=1)
        except halosim.HaloWarning:
            return True
        return False

    model = runpy.run_path(write("model.py", SOURCE))["Probe"]
    warnings.simplefilter("error", halosim.HaloWarning)
    assert stops_at_an_empty_world()
    for batch in range(1, 7):
        with ThreadPoolExecutor(1 if CONTROL else 4) as pool:
            list(pool.map(lambda seed: halosim.observe(model, seed=seed, steps=1, threads=1), range(4)))
        if not stops_at_an_empty_world():
            raise Bug(
                f"after {4 * batch} trials a world with no agents gives no warning; the first "
                f"filter is {warnings.filters[0]}"
            )
    return "the warning still stops the script"


main(case)
