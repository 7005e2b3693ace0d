"""A rule that reads no clock gives a dose by the agent's own state, and the state does not fit three times in
the command's memory; a branch after that dose equals its control, with exit code 0.

Class: wrong answer
Promise: archives.md: a branch that would miss its treatment is refused
Cause: refuse_past_rules (past_rules.cpp) tries a branch only on the client's machine.
"""

from _common import CONTROL, attempt, main, model, must

RULE = "self->size += self->size == 2 ? 1 + growth : 1;"


def case():
    source = model("colony.cpp", edit={"self->size += growth;": RULE, "share(100)": "share(200000)"})
    must("run", source, "--seed=1", "--steps=6", "--threads=1", "--dir=run")
    limit = "--memory-limit=" + ("2GiB" if CONTROL else "200MiB")
    arm = attempt("observe", "--set=growth=1", "--from=run", "--steps=12", "--threads=1", limit)
    return arm.code == 0, f"the dose was due in step 2, and the arm from step 6 exits with {arm.code}"


main(case)
