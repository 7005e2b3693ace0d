"""An arm changes the number of cells that `populate` places. From step 6 it is refused, and told to branch
from step 0. From there it is accepted without a word, and runs with the origin's number of cells.

Class: wrong answer
Promise: archives.md: a branch needs --past-treatments if a changed parameter is spent, and "one that only
  `populate` reads is spent too"
Cause: check_treatments (run_options.cpp) returns at once for step 0, although `populate` has acted by then.
"""

from _common import CONTROL, attempt, main, model, must

EDITS = {"growth = 0.05": "cells = 100", '"growth", growth, {0, 1}': '"cells", cells, {0, 999}'}
EDITS |= {"share(100)": "share(cells)", "+= growth": "+= 1"}


def case():
    source = model("colony.cpp", edit=EDITS)
    must("run", source, "--seed=1", "--steps=6", "--keep=0", "--threads=1", "--dir=origin")
    words = ("--set=cells=300", "--steps=12", "--threads=1", "--json")
    arm = attempt("run", "--from=origin", f"--from-step={6 if CONTROL else 0}", *words, "--dir=arm")
    if arm.code == 2:
        return False, "refused: " + arm.why
    agents = arm.done["agents"]
    return agents != 300, f"the arm with cells=300 has {agents} cells, and the warnings {arm.warnings}"


main(case)
