"""One edit raises a dose that the origin gave by an agent's own state, and a second changes growth that goes
on; the branch after that dose misses it, with exit code 0.

Class: wrong answer
Promise: archives.md: a branch that would miss its treatment is refused
Cause: all edits count as one change, which is seen to act in the branch.

The control has only the first edit.
"""

from _common import CONTROL, attempt, main, model, must

RULE = "self->size += self->size == 2 ? 1 + growth : 1;"


def case():
    source = model("colony.cpp", edit={"self->size += growth;": RULE})
    must("run", source, "--seed=1", "--steps=6", "--threads=1", "--dir=run")
    rule = RULE.replace("1 +", "9 +").replace(": 1;", ": 1;" if CONTROL else ": self->size > 7 ? 2 : 1;")
    edited = model("colony.cpp", "edited.cpp", edit={"self->size += growth;": rule})
    arm = attempt("reference", edited, "--from=run", "--steps=12")
    return arm.code == 0, f"the dose was due in step 2, and the arm from step 6 exits with {arm.code}"


main(case)
