"""A branch from an archive of 0.1.0, into a source that adds a treatment before the branch's step, is
accepted: the treated arm is its own control.

Class: wrong answer
Promise: archives.md: halo refuses a branch that "would already have given a dose that its origin has not"
"""

import os

from _common import CONTROL, attempt, main, model, must, release

TREATMENT = """world.add_agents(halo::at_step(5), {{}, world.size}, [](halo::Plot& plot) {
      for (auto left = plot.share(50); left > 0; --left) plot.add(Cell{}, plot.random_position());
    });"""


def case():
    os.environ["HALO_CXX"] = "g++"  # which states that the old run had no options
    old = release("ae355da")
    must("run", model("colony.cpp"), "--seed=1", "--steps=10", "--threads=1", "--dir=run", program=old)
    must("archive", "run", "--out=archive", program=old)
    treated = model("colony.cpp", "treated.cpp", edit={"// MORE": TREATMENT})
    branch = attempt(
        "run",
        treated,
        "--from",
        "run" if CONTROL else "archive",
        "--steps=20",
        "--threads=1",
        "--dir=branch",
        "--json",
    )
    if branch.code == 2 and "error" not in branch.err:
        return False, "refused: " + branch.why[:120]
    return branch.done["agents"] != 150, f"the treated arm has {branch.done['agents']} agents, of 150"


main(case)
