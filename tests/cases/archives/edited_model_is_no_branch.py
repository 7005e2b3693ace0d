"""A user edits the model after it has ended a run, and starts the second phase with `halo run MODEL.cpp
--from RUN`: no step is made, and the origin's state is reported as done.

Class: broken promise
Promise: P68; archives.md: "Give `--set`, `--seed` or another model to branch", and "A branch goes on past the
  ending"
"""

from _common import CONTROL, attempt, main, model, must

ENDING = {"// MORE": "world.end_run(halo::at_step(9));"}


def case():
    must("run", model("colony.cpp", edit=ENDING), "--seed=1", "--steps=30", "--threads=1", "--dir=origin")
    edited = model(
        "colony.cpp", "second.cpp" if CONTROL else None, edit=ENDING | {"+= growth": "+= 2 * growth"}
    )
    words = ("--from=origin", "--from-here", "--steps=30", "--threads=1", "--dir=branch", "--json")
    branch = attempt("run", edited, *words)
    if branch.code != 0:
        return True, f"the branch is refused: {branch.why}"
    return branch.done[
        "step"
    ] != 30, f"the branch with the edited model ends at step {branch.done['step']} of 30"


main(case)
