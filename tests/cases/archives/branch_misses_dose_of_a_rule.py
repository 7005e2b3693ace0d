"""A rule doses the cells that are still small in step 3; an arm that is branched later is accepted, and is
its own control.

Class: wrong answer
Promise: archives.md: a branch that starts too late for a treatment is refused
"""

from _common import CONTROL, attempt, main, model, must

EDITS = {
    "double growth = 0.05;": "double growth = 0.05, dose = 0;",
    '"growth", growth, {0, 1}': '"dose", dose, {0, 100}',
    "self->size += growth;": "self->size += growth + (self.step() == 3 && self->size < 0.2 ? dose : 0);",
}


def case():
    source = model("colony.cpp", edit=EDITS)
    must("run", source, "--seed=1", f"--steps={3 if CONTROL else 10}", "--threads=1", "--dir=origin")
    branch = attempt("reference", "--from=origin", "--set=dose=10", "--steps=12", "--json")
    if branch.code == 2 and not CONTROL:
        return False, "refused: " + branch.why
    treated = must("reference", source, "--seed=1", "--set=dose=10", "--steps=12", "--json").done["digest"]
    return branch.done[
        "digest"
    ] != treated, f"the arm has {branch.done['digest']}, and the reference {treated}"


main(case)
