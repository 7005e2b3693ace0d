"""An int parameter whose default is beyond 2**53, such as the salt of a hash, is shown rounded, and `halo
check` gives CPython that rounded value and calls the sound model a bug in halo.

Promise: P29 and python.md, "Finding mistakes" (check compares the same model under CPython); python.md,
"Fields and parameters" (an int has 64 bits); describe lists the value that the model has
"""

import re

from _common import CONTROL, WORLD, Bug, halo, main, write

SALT = 0x9E3779B9 if CONTROL else 0x9E3779B97F4A7C15
SOURCE = f"""
from halosim.lang import *
class Dot(Agent):
    key: u64
    def step(self):
        self.key = (self.key * 31 + self.model.salt) % 2**64
class Probe(Model):
    kinds = [Dot]
    salt: u64 = parameter({SALT})
    def setup(self, world):
        world.size = (40, 40, 40)
{WORLD}"""


def case():
    described = halo("describe", write("model.py", SOURCE), check=False)
    if described.returncode == 2 and "salt" in described.stderr and not CONTROL:
        return "such a default is refused"
    shown, faults = re.search(r"parameter salt = (\S+):", described.stdout)[1], []
    if (int(shown) if shown.isdigit() else int(float(shown))) != SALT:
        faults.append(f"describe shows {shown} for {SALT}")
    checked = halo("check", "model.py", "--steps", 1, check=False)
    if re.search(r"^CPython +first differs", checked.stdout, re.M):
        faults.append(f"check exits with {checked.returncode}: {checked.stderr.strip()[-190:]}")
    elif checked.returncode != 0:
        raise RuntimeError(checked.stdout + checked.stderr)
    if faults:
        raise Bug("; ".join(faults))
    return "describe and check have the model's value"


main(case)
