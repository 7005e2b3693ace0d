"""A `while` loop that never ends in Python is left out by the compiler, and the run ends with code 0 and a
state that no execution of the rule can reach.

Promise: P104; P42 (a model that loops fails its run, naming step and agent)
"""

from _common import CONTROL, WORLD, Bug, halo, main, write

SOURCE = f"""
from halosim.lang import *
class Dot(Agent):
    phase: int = {2 if CONTROL else 1}
    def step(self):
        phase = self.phase
        while phase != 0:  # an odd phase never gets there
            phase = (phase + 2) % 4
        self.phase = phase
class Probe(Model):
    kinds = [Dot]
    def setup(self, world):
        world.size = (4, 4, 4)
{WORLD}"""


def case():
    import halosim

    file = write("model.py", SOURCE)
    done = halo(
        "run",
        file,
        "--seed",
        1,
        "--steps",
        1,
        "--dir",
        "run",
        "--threads",
        1,
        "--rule-timeout",
        3,
        check=False,
    )
    if done.returncode != 0:
        if CONTROL or not any(word in done.stderr for word in ("Dot", "model.py")):
            raise RuntimeError(done.stderr)
        return "the run fails, or is refused: " + done.stderr.strip().splitlines()[-1]
    phase = halosim.open_run("run").agents("Dot").phase.iloc[0]
    if not CONTROL or phase != 0:
        raise Bug(f"Python goes round 1, 3, 1, 3 for ever, and halo ends with code 0 and the phase {phase}")
    return "a loop that ends has Python's result"


main(case)
