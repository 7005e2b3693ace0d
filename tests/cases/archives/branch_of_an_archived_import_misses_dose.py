"""A rule that reads no clock gives a dose by a state that only imported agents have; a branch from an archive
after that dose equals its control, with exit code 0.

Class: wrong answer
Promise: archives.md: a branch that would miss its treatment is refused
Cause: an archive lacks the first state, so nothing tells a spent parameter from one that was never read.
"""

from pathlib import Path

from _common import CONTROL, attempt, main, model, must

RULE = "self->size += self->size == 102 ? 1 + growth : 1;"


def case():
    source = model("colony.cpp", edit={"self->size += growth;": RULE})
    Path("cells.csv").write_text("x,y,z,size\n5,5,5,100\n")
    must("run", source, "--seed=1", "--import=cells.csv", "--steps=6", "--threads=1", "--dir=run")
    must("archive", "run", "--out=archive")
    arm = attempt("reference", "--set=growth=1", "--from", "run" if CONTROL else "archive", "--steps=12")
    return arm.code == 0, f"the dose was due in step 2, and the arm from step 6 exits with {arm.code}"


main(case)
