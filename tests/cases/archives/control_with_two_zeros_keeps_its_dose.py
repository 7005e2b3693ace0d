"""A rule doses cells at an age, by a number of pills times their strength. An untreated arm sets both to 0,
and branches after the dose. It is accepted and has the dose, though it is refused with only one zero.

Class: wrong answer
Promise: archives.md: a branch needs --past-treatments if a changed parameter is spent
Cause: SpentParameters::refuse_if_spent (past_rules.cpp) puts back one old value at a time, among the branch's
  other values. Each zero then hides the other, and the origin's own values are never tried.
"""

from _common import CONTROL, attempt, main, model, must, observables

EDITS = {
    "growth = 0.05": "strength = 1, pills = 2",
    '"growth", growth, {0, 1}, "in a step");': '"strength", strength, {0, 9}, "of a pill"); PILLS',
    "PILLS": 'parameters.add("pills", pills, {0, 9}, "at the age of 2");',
    "self->size += growth;": "self->size += self->size == 2 ? 1 + pills * strength : 1;",
}


def case():
    source = model("colony.cpp", edit=EDITS)
    untreated = ("--set=pills=0", *([] if CONTROL else ["--set=strength=0"]), "--steps=12", "--threads=1")
    must("run", source, "--seed=1", "--steps=6", "--threads=1", "--dir=treated")
    arm = attempt("run", "--from=treated", *untreated, "--dir=arm")
    if arm.code == 2:
        return False, "refused: " + arm.why
    must("run", source, "--seed=1", *untreated, "--dir=untreated")
    size, true_size = (observables(run)[-1]["size"] for run in ("arm", "untreated"))
    return size != true_size, f"the untreated arm is accepted, with a size of {size} in place of {true_size}"


main(case)
