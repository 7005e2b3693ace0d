"""The origin is a replicate: a branch with another seed. An edit changes only the default of a parameter that
acts in every step. The branch is refused, though the same value passes with `--set`.

Class: broken promise (a sound branch is refused)
Promise: archives.md: a branch needs `--past-treatments` if a change is spent, or its past cannot be tried
Cause: PastOfBranch::retraced_first_state (past_rules.cpp) gives the root only its explicit settings. So that
  runs with the new default, and does not arrive at the origin's first state.
"""

from _common import CONTROL, attempt, main, model, must


def case():
    must("run", model("colony.cpp"), "--seed=1", "--steps=6", "--threads=1", "--dir=root")
    must("run", "--from=root", "--seed=7", "--steps=8", "--threads=1", "--dir=origin")
    edited = model("colony.cpp", "edited.cpp", edit={"growth = 0.05": "growth = 0.07"})
    arm = attempt("reference", "--set=growth=0.07" if CONTROL else edited, "--from=origin", "--steps=12")
    return arm.code != 0, f"the arm with a faster growth exits with {arm.code}: {arm.why}"


main(case)
