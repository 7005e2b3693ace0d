"""halosim.check(Class) compares nothing with CPython, and does not say so, so in a script or a notebook it
passes a model whose translation differs.

Promise: python/README.md: "halosim.describe, check and build are halo describe, check and compile";
python.md, "Finding mistakes": check "also runs the file under CPython ... and compares each step"; P29
(check names a difference)
"""

import runpy

from _common import CONTROL, WORLD, Bug, main, write

SOURCE = f"""
from halosim.lang import *
class Dot(Agent):
    x2: float
    def step(self):
        self.x2 += self.uniform()
class Probe(Model):
    kinds = [Dot]
    def setup(self, world):
        world.size = (40, 40, 40)
{WORLD}"""


def case():
    import halosim

    file = write("model.py", SOURCE)
    report = halosim.check(file if CONTROL else runpy.run_path(file)["Probe"], steps=1)
    if "CPython" not in report:
        raise Bug(
            f"the report has no word of CPython: "
            f"{' | '.join(row.split('  ')[0] for row in report.splitlines())}"
        )
    return "the report says what became of the comparison with CPython"


main(case)
