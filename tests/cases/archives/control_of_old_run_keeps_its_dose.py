"""A rule of a run of 0.2.0 gave a dose in step 3; a control arm, whose source lacks that rule, is branched at
step 10 and accepted, though its cells have had the dose.

Class: wrong answer
Promise: archives.md: "With other parameters or another source, a branch of such a model needs
  `--past-treatments`"
Cause: may_have_read_clock (past_rules.cpp) looks for marks that no earlier release left in its plug-ins, and
  takes their absence for proof.
"""

from _common import CONTROL, HALO, attempt, main, model, must, release

DOSE = {"self->size += growth;": "self->size += growth + (self.step() == 3 ? 10 : 0);"}


def case():
    treated, untreated = model("colony.cpp", "treated.cpp", edit=DOSE), model("colony.cpp")
    program = HALO if CONTROL else release("3a395005")
    must("run", treated, "--seed=1", "--steps=10", "--threads=1", "--dir=origin", program=program)
    branch = attempt("reference", untreated, "--from=origin", "--steps=12", "--json")
    if branch.code == 2:
        return False, "refused: " + branch.why
    got = branch.done["digest"]
    right = must("reference", untreated, "--seed=1", "--steps=12", "--json").done["digest"]
    return got != right, f"the control arm has {got}, and an untreated run {right}"


main(case)
