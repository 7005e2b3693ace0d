"""A rule that reads no clock gives a dose by the agent's own state, and an edit raises it in the rule's text;
a branch after that dose equals its control, with exit code 0.

Class: wrong answer
Promise: archives.md: a branch that would miss its treatment is refused
Cause: the control is the origin's plug-in, which halo does not run when a model is named.
"""

from _common import CONTROL, attempt, main, model, must

RULE = "self->size += self->size == 2 ? 1 + growth : 1;"


def case():
    source = model("colony.cpp", edit={"self->size += growth;": RULE})
    must("run", source, "--seed=1", "--steps=6", "--threads=1", "--dir=run")
    edited = model("colony.cpp", "edited.cpp", edit={"self->size += growth;": RULE.replace("1 +", "9 +")})
    arm = attempt("reference", "--set=growth=1" if CONTROL else edited, "--from=run", "--steps=12")
    return arm.code == 0, f"the dose was due in step 2, and the arm from step 6 exits with {arm.code}"


main(case)
