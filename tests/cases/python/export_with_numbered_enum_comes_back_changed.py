"""If an enum's names look like numbers, as the layers 1, 2/3, 4, 5 and 6 do, the import of a whole CSV
export reads its numbers as names, and the run goes on from another state.

Promise: P7 (--import of a whole export with --from-step goes on with the bits of the run that it came
from)
"""

from _common import CONTROL, Bug, halo, main, write

NAMES = ["1", "2/3", "4", "5", "6"]
SOURCE = f"""
import enum
from halosim.lang import *
Layer = enum.IntEnum("Layer", {["L" * CONTROL + name for name in NAMES]}, start=0)
class Dot(Agent):
    layer: Layer
class Probe(Model):
    kinds = [Dot]
    def setup(self, world):
        world.size = (4, 4, 4)
    def populate(self, plot):
        for _ in range(plot.share(100)):
            plot.add(Dot(Layer(plot.pick(5))), plot.random_position())
"""


def case():
    import halosim

    common = [write("model.py", SOURCE), "--seed", 1, "--threads", 1]
    first = halo("run", *common, "--steps", 1, "--dir", "first", check=False)
    if first.returncode == 2 and "Layer" in first.stderr and not CONTROL:
        return "such an enum is refused"
    assert first.returncode == 0, first.stderr
    halo("export", "first", "--format", "csv", "--out", "state.csv")
    later = halo(
        "run", *common, "--steps", 2, "--dir", "later", "--import", "state.csv", "--from-step", 1, check=False
    )
    if later.returncode == 2 and "layer" in later.stderr and not CONTROL:
        return "the import is refused, and names the column"
    assert later.returncode == 0, later.stderr
    before, after = (halosim.open_run(each).agents("Dot").layer for each in ("first", "later"))
    if changed := (before != after).sum():
        raise Bug(
            f"{changed} of 100 agents are in another layer after the import, with exit code 0: "
            f"{later.stderr.splitlines()[0]}"
        )
    return "every agent has its layer"


main(case)
