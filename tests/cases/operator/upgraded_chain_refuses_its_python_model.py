"""A chain of jobs runs a Python model that indexes a list of 300 constants, and the site upgrades halo from
0.4.0. The same command, with the same file, is then refused as another model, since the translator now
writes other C++ for it.

Promise: cluster.md, "The same command again goes on from the last archive"; P76; CHANGELOG.md, "Stored runs
go on as they are"
"""

import os
import sys
from pathlib import Path

import _jobs
from _jobs import CONTROL, HALO, held_by, main, need, reference, run_job

HOURS = 12 if CONTROL else 300
MODEL = f"""from halosim.lang import Agent, Model

RATES = [hour / 4 for hour in range({HOURS})]


class Cell(Agent):
    size: float = 1.0

    def step(self):
        self.size += RATES[self.model.steps % {HOURS}]


class Colony(Model):
    kinds = [Cell]

    def setup(self, world):
        world.size = (20, 20, 0)

    def populate(self, plot):
        for _ in range(plot.share(20)):
            plot.add(Cell(), plot.random_position())
"""


def case():
    old = Path(os.environ["HALO_RELEASES"], "97f20e0d/build/bin/halo")
    need(old.exists(), f"there is no {old}")
    os.environ["HALO_PYTHON"] = sys.executable
    Path("colony.py").write_text(MODEL)
    _jobs.HALO = old
    run_job("colony.py", "--seed=1", "--steps=5")
    _jobs.HALO = HALO
    words = ("colony.py", "--seed=1", "--steps=10")
    again = run_job(*words, code=None)
    if again.code != 0:
        return f"BUG: the next job ends with {again.code}: {again.last_words}"
    need(held_by("results/latest") == reference(*words), "the chain does not end as the reference does")
    return "ok: the chain goes on"


main(case)
