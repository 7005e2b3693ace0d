"""`halo check` never compares the rows that rules record, so it says "equals the reference in every step"
of CPython, and of the other compiler's build, when their tables of events differ.

Promise: P29 (check names a difference if there is one); commands.md: it "compares every step with the
reference"
"""

from _common import CONTROL, WORLD, Bug, halo, main, write

# Each translation, and the run under CPython, draws another number: the mistake that check's own advice
# names.
SOURCE = f"""
import random
from halosim.lang import *
THRESHOLD = random.random()
class Sample(Record):
    level: float
class Dot(Agent):
    level: float
    def step(self):
        self.record(self.model.samples, Sample(THRESHOLD))
        self.level = {"THRESHOLD" if CONTROL else "0.5"}
class Probe(Model):
    kinds = [Dot]
    def setup(self, world):
        world.size = (40, 40, 40)
        self.samples = world.table(Sample, "samples")
{WORLD}"""


def case():
    done = halo("check", write("model.py", SOURCE), "--steps", 2, check=False)
    row = next((line for line in done.stdout.splitlines() if line.startswith("CPython")), None)
    if row is None:
        raise RuntimeError(done.stdout + done.stderr)
    if done.returncode == 0:
        raise Bug(f"every recorded row differs, and check exits with 0: {' '.join(row.split())}")
    return "check names the difference: " + " ".join(row.split())


main(case)
