"""A rule doses the ill cells in step 3. A replicate goes on from step 6 with another seed, and its branch
with `dose=0` is accepted as an untreated control, though it has the dose. From the first run it is refused.

Class: wrong answer (a regression: it used to be refused)
Promise: archives.md: a branch of a model that reads the clock passes only on a proof
Cause: PastOfBranch (past_rules.cpp) computes the steps before the origin's first with the origin's seed, and
  never checks that they lead to its first state. With that seed no cell is ill in step 3.
"""

from _common import CONTROL, NoCase, attempt, main, model, must, observables

EDITS = {
    "growth = 0.05": "dose = 1",
    '"growth", growth': '"dose", dose',
    "self->size += growth;": "if (self.step() == 3 && self->health == Health::ill) self->size += dose;",
    "self.chance(0.05)": "self.chance(0.002)",
}


def case():
    source = model("colony.cpp", edit=EDITS)
    by_dose = {}
    for seed in range(1, 9):
        must("run", source, f"--seed={seed}", "--steps=6", "--threads=1", f"--dir={seed}")
        by_dose[observables(seed)[-1]["size"] > 0] = seed
    if len(by_dose) < 2:
        raise NoCase("all seeds are alike")
    dosed, next_seed = by_dose[True], by_dose[CONTROL]
    must("run", f"--from={dosed}", f"--seed={next_seed}", "--steps=8", "--threads=1", "--dir=replicate")
    arm = attempt("run", "--from=replicate", "--set=dose=0", "--steps=10", "--threads=1", "--dir=arm")
    if arm.code == 2:
        return False, "refused: " + arm.why
    size = observables("arm")[-1]["size"]
    return size > 0, f"the arm with dose=0 is accepted, and its cells have had doses of {size}"


main(case)
