"""If a run was started from a class, `resume` does not notice an edit of a file of data that the class's
module read as it was imported.

Promise: P77, "an edited source is never silently ignored"
"""

import runpy

from _common import CONTROL, WORLD, Bug, halo, main, write

SOURCE = f"""
import json, pathlib
from halosim.lang import *
DOSE = json.loads(pathlib.Path("dose.json").read_text())
class Dot(Agent):
    level: float
    def step(self):
        self.level += DOSE
class Probe(Model):
    kinds = [Dot]
    def setup(self, world):
        world.size = (4, 4, 4)
{WORLD}"""


def case():
    import halosim

    write("dose.json", "2.0")
    file = write("model.py", SOURCE)
    halosim.run(file if CONTROL else runpy.run_path(file)["Probe"], seed=1, steps=1, dir="run", threads=1)
    write("dose.json", "40.0")
    done = halo("resume", "run", "--steps", 2, check=False)
    if "dose.json" in done.stderr:
        return "the edit is named"
    assert done.returncode == 0, done.stderr
    raise Bug("resume goes on with the old dose, and says nothing")


main(case)
