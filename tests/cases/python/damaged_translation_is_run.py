"""A translation in the cache is never compared with the one that was just made, so after one flipped bit
there the same .py file runs as another model, and after a power cut that empties it the file is refused
for good.

Promise: P104; P9 (what runs is compiled from the source as it is)
"""

import os
from pathlib import Path

from _common import CONTROL, WORLD, Bug, agents_after, halo, main, write

SOURCE = f"""
from halosim.lang import *
class Dot(Agent):
    on_lanes = False
    level: float
    def step(self):
        self.level += 0.625
class Probe(Model):
    kinds = [Dot]
    def setup(self, world):
        world.size = (4, 4, 4)
{WORLD}"""


def case():
    os.environ["HALO_CACHE"] = os.path.abspath("own-cache")
    assert agents_after(write("model.py", SOURCE)).level.iloc[0] == 0.625
    cached = [path for path in Path("own-cache").rglob("*.cpp") if b"0.625" in path.read_bytes()]
    if not cached:
        return "the cache holds no translation"
    faults, sound = [], cached[0].read_bytes()
    cached[0].write_bytes(sound if CONTROL else sound.replace(b"0.625", b"0.725", 1))
    dots = agents_after("model.py")
    if not isinstance(dots, str) and dots.level.iloc[0] != 0.625:
        faults.append(f"with one flipped bit the run has {dots.level.iloc[0]} for 0.625, and exit code 0")
    cached[0].write_bytes(sound if CONTROL else b"")
    done = halo("describe", "model.py", check=False)
    if done.returncode != 0 and "cache" not in done.stderr.replace("own-cache", ""):
        faults.append(f"with an empty file: {done.stderr.strip().splitlines()[-1][:150]}")
    if faults:
        raise Bug("; ".join(faults))
    return "the model is the file's"


main(case)
