"""A run of imported cells is continued with --from, and a rule's dose by their own state is due in that
second run. An arm that branches from its folder after the dose is accepted, and equals its control, though
the folder holds a state from before the dose.

Class: wrong answer
Promise: archives.md: a branch needs --past-treatments if a changed parameter is spent
Cause: PastOfBranch::agreement_with (past_rules.cpp) uses the origin's stored first state only if that is of
  step 0. Otherwise it tries the model's own agents, which are never given the dose.
"""

from pathlib import Path

from _common import CONTROL, attempt, main, model, must

RULE = "self->size += self->size == 104 ? 1 + growth : 1;"


def case():
    source = model("colony.cpp", edit={"self->size += growth;": RULE})
    Path("cells.csv").write_text("x,y,z,size\n5,5,5,100\n")
    first = f"--steps={0 if CONTROL else 2}"
    must("run", source, "--seed=1", "--import=cells.csv", first, "--threads=1", "--dir=first")
    must("run", "--from=first", "--steps=8", "--threads=1", "--dir=second")
    arm = attempt("reference", "--set=growth=1", "--from=second", "--steps=16")
    return arm.code == 0, f"the dose was due in step 4, and the arm from step 8 exits with {arm.code}"


main(case)
