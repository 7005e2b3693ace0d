"""A colony grows from 100 cells in 2,000 steps and six million updates; an arm that is branched before its
rule's dose is refused, as if the rule had acted in step 0.

Class: broken promise
Promise: archives.md: "halo computes those steps again if they have at most 16 million updates"
Cause: PastReplay (past_rules.cpp) multiplies the steps by the agents of the last one.
"""

from _common import CONTROL, NoCase, attempt, main, model, must, observables

EDITS = {
    "double growth = 0.05;": "double growth = 0.05, dose = 0;",
    '"growth", growth, {0, 1}': '"dose", dose, {0, 100}',
    "self->size += growth;": "self->size += growth + (self.step() == 2005 ? dose : 0);",
    "self.move_by(self.jitter(0.3));": "if (self.chance(0.0025)) self.give_birth(Cell{}, self.jitter(0.3));",
}


def case():
    steps = 1500 if CONTROL else 2000
    must(
        "run", model("colony.cpp", edit=EDITS), "--seed=1", f"--steps={steps}", "--threads=1", "--dir=origin"
    )
    updates = sum(row["agents"] for row in observables("origin"))
    if updates > 10e6:
        raise NoCase(f"{updates} updates")
    arm = attempt("run", "--from=origin", "--set=dose=10", "--steps=2010", "--threads=1", "--dir=arm")
    return arm.code != 0, f"after {updates:.0f} updates: " + (arm.why if arm.code else "the arm has run")


main(case)
