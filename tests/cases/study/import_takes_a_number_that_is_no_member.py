"""An import puts numbers that no member has into a field of an IntEnum, and the rules then take those
cells for another state.

Promise: docs/python.md: a field of an `enum.IntEnum` holds "one of its members", and a translated run has
Python's bits, or is refused, or fails. In Python, State(2) raises
"""

from pathlib import Path

from _common import CONTROL, Bug, halo, last_line, main

MODEL = """from enum import IntEnum
from halosim.lang import Agent, Model


class State(IntEnum):
    cycling = 0
    quiescent = 1


class Cell(Agent):
    state: State = State.cycling

    def step(self):
        if self.state == State.cycling:
            self.observe(self.model.cycling)
        elif self.state == State.quiescent:
            self.observe(self.model.quiescent)


class Colony(Model):
    kinds = [Cell]

    def setup(self, world):
        world.size = (20, 20, 0)
        self.cycling, self.quiescent = world.count("cycling"), world.count("quiescent")
"""


def case():
    Path("colony.py").write_text(MODEL)
    codes = [code + (0 if CONTROL else 1) for code in (0, 0, 0, 1)]
    Path("cells.csv").write_text("x,y,state\n" + "".join(f"{x},1,{code}\n" for x, code in enumerate(codes)))
    halo("describe", "colony.py")
    done = halo(
        "observe",
        "colony.py",
        "--seed",
        1,
        "--steps",
        1,
        "--import",
        "cells.csv",
        "--threads",
        1,
        check=False,
    )
    if done.returncode != 0 and not CONTROL:
        return f"it is refused: {last_line(done.stderr)}"
    cycling, quiescent = map(float, last_line(done.stdout).split(",")[-2:])
    if cycling + quiescent != 4:
        raise Bug(f"of 4 cells, {cycling:.0f} are cycling and {quiescent:.0f} quiescent, with exit code 0")
    return f"{cycling:.0f} are cycling and {quiescent:.0f} quiescent"


main(case)
