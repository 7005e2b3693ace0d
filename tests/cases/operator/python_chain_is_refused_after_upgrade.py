"""A chain of jobs of a model in Python is begun by 0.4.0. After the upgrade its next job, with the same words
and the same file, is refused as "a run with another model".

Promise: upgrading.md: "When one goes on, its model is built again from its stored sources"; P76; P48.
Cause: a Python model is compared by its translation, and not by its stored .py file, which has the
same checksum. This release translates a long `in range`, a long table of constants and a u64 otherwise.
"""

import os
from pathlib import Path

import _jobs
from _jobs import CONTROL, HALO, latest, main, need, run_job

MODEL = """
from halosim.lang import Agent, Model, Plot, World


class Cell(Agent):
    age: int = 0
    dose: int = 0

    def step(self) -> None:
        self.age += 1
        if self.age in range(5, 105):
            self.dose += 1


class Dish(Model):
    kinds = [Cell]

    def setup(self, world: World) -> None:
        world.size = (40, 40, 40)

    def populate(self, plot: Plot) -> None:
        for _ in range(plot.share(100)):
            plot.add(Cell(), plot.random_position())
"""


def case():
    old = Path(os.environ["HALO_RELEASES"], "97f20e0d/build/bin/halo")
    need(old.exists(), f"there is no {old}")
    Path("dish.py").write_text(MODEL)
    _jobs.HALO = HALO if CONTROL else old
    run_job("dish.py", "--seed=1", "--steps=10")
    _jobs.HALO = HALO
    again = run_job("dish.py", "--seed=1", "--steps=20", code=None)
    if again.code != 0:
        return f"BUG: the next job ends with {again.code}: {again.last_words}"
    need(latest() == 20, f"the chain is at step {latest()}")
    return "ok: the chain goes on"


main(case)
