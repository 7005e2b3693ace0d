"""A rule gives a dose by the agent's own state. An edit raises its default from 0, and the lower end of its
range with it. A branch after that dose equals its control, with exit code 0.

Class: wrong answer
Promise: archives.md: a branch whose changed parameter is spent is refused
Cause: the edited model does not load with the origin's value, and StepsToCome::whole_shows_effect
  (two_trials.cpp) takes any failure for an effect. That passes the parameter, and the edit too.
"""

from _common import CONTROL, attempt, main, model, must

RULE = {"self->size += growth;": "self->size += self->size == 2 ? 1 + growth : 1;"}


def case():
    source = model("colony.cpp", edit=RULE | {"growth = 0.05": "growth = 0"})
    must("run", source, "--seed=1", "--steps=6", "--threads=1", "--dir=run")
    edit = RULE | {"growth = 0.05": "growth = 0.5", "{0, 1}": "{0, 1}" if CONTROL else "{0.1, 1}"}
    arm = attempt("reference", model("colony.cpp", edit=edit), "--from=run", "--steps=12")
    return arm.code == 0, f"the dose was due in step 2, and the arm from step 6 exits with {arm.code}"


main(case)
