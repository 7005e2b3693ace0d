"""A branch from an archive of 0.1.0, into a source whose rule gives a dose before the branch's step, is
accepted: the treated arm is its own control.

Class: wrong answer
Promise: archives.md: "With other parameters or another source, a branch of such a model needs
  `--past-treatments`"
Cause: check_treatments (run_options.cpp) looks at rules only if the sources are known to differ, though here
  the source has a parameter that the archive's model lacks.
"""

import os

from _common import CONTROL, HALO, attempt, main, model, must, release

EDITS = {
    "double growth = 0.05;": "double growth = 0.05, dose = 10;",
    '"in a step");': '"in a step"), parameters.add("dose", dose, {0, 100}, "in step 3");',
    "self->size += growth;": "self->size += growth + (self.step() == 3 ? dose : 0);",
}


def case():
    os.environ["HALO_CXX"] = "g++"  # which states that the old run had no options
    old = HALO if CONTROL else release("ae355da")
    must("run", model("colony.cpp"), "--seed=1", "--steps=10", "--threads=1", "--dir=origin", program=old)
    must("archive", "origin", "--out=archive", program=old)
    treated = model("colony.cpp", "treated.cpp", edit=EDITS)
    branch = attempt("reference", treated, "--from=archive", "--steps=12", "--json")
    if branch.code == 2:
        return False, "refused: " + branch.why
    got = branch.done["digest"]
    right = must("reference", treated, "--seed=1", "--steps=12", "--json").done["digest"]
    return got != right, f"the arm has {got}, and the reference {right}"


main(case)
