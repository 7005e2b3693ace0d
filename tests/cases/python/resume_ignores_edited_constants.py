"""`resume` and `--from` go on with the old model, and say nothing, after an edit of a module of constants,
of a data file that the model reads, or of the file of a class that was run.

Promise: P77, "an edited source is never silently ignored"
"""

import runpy

from _common import CONTROL, WORLD, Bug, halo, main, write

SOURCE = f"""
import json, pathlib
from halosim.lang import *
import constants
DOSE = json.loads(pathlib.Path("dose.json").read_text())
class Dot(Agent):
    level: float
    def step(self):
        self.level += constants.RATE * DOSE * 1.0
class Probe(Model):
    kinds = [Dot]
    def setup(self, world):
        world.size = (4, 4, 4)
{WORLD}"""
FILES = {"model.py": SOURCE, "constants.py": "RATE = 0.5\n", "dose.json": "2.0\n"}
EDITS = {
    "model.py": SOURCE.replace("* 1.0", "* 30.0"),
    "constants.py": "RATE = 0.125\n",
    "dose.json": "40.0\n",
}


def case():
    import sys

    import halosim

    sys.path.insert(0, ".")
    for name, text in FILES.items():
        write(name, text)
    halosim.run("model.py", seed=1, steps=1, dir="file", threads=1)
    halosim.run(runpy.run_path("model.py")["Probe"], seed=1, steps=1, dir="class", threads=1)
    trials = [("file", "constants.py"), ("file", "dose.json"), ("class", "model.py")]
    faults = []
    for steps, (folder, name) in enumerate([("file", "model.py")] if CONTROL else trials, 2):
        write(name, EDITS[name])
        done = halo("resume", folder, "--steps", steps, check=False)
        write(name, FILES[name])
        if name not in done.stdout + done.stderr:
            if done.returncode != 0:
                raise RuntimeError(done.stderr)
            faults.append(f"{name}, in a run of the {folder}")
    if faults:
        raise Bug("resume exits with 0 and no word of the edit of: " + "; ".join(faults))
    return "each edit is named"


main(case)
