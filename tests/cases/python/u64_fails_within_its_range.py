"""Arithmetic on a u64 of 2**63 or more, such as key - 1, fails the run with "needs over 64 bits", though
the result fits the field.

Promise: python.md, "Numbers": integers "are exact. The run fails if one needs more than 64 bits"
"""

from _common import CONTROL, WORLD, Bug, halo, main, write

KEY = 2**62 + 5 if CONTROL else 2**63 + 5
SOURCE = f"""
from halosim.lang import *
class Dot(Agent):
    key: u64 = {KEY}
    def step(self):
        self.key -= 1
class Probe(Model):
    kinds = [Dot]
    def setup(self, world):
        world.size = (4, 4, 4)
{WORLD}"""


def case():
    done = halo("observe", write("model.py", SOURCE), "--seed", 1, "--steps", 1, "--threads", 1, check=False)
    if done.returncode == 1 and "over 64 bits" in done.stderr:
        raise Bug(f"{KEY} - 1 fits a u64, but: {done.stderr.strip().splitlines()[-1]}")
    if done.returncode != 0 and (CONTROL or "model.py" not in done.stderr):
        raise RuntimeError(done.stderr)
    return "it runs, or says truly what it cannot do"


main(case)
