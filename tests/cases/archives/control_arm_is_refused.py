"""After a change_grid, a branch that sets a parameter to the value that it already has, as a sweep's control
arm does, is refused.

Class: wrongly refused (a regression: release 0.2.0 runs it)
Promise: archives.md: a branch is refused only if "parameters or sources differ"
"""

from _common import CONTROL, NoCase, attempt, main, model, must


def case():
    must(
        "run",
        model("two_treatments.cpp"),
        "--seed=1",
        "--steps=6",
        "--set=route=bath",
        "--threads=1",
        "--dir=origin",
    )
    branch = attempt(
        "run",
        "--from=origin",
        *([] if CONTROL else ["--set=second=10"]),
        "--steps=14",
        "--threads=1",
        "--dir=branch",
    )
    if branch.code not in (0, 2):
        raise NoCase(branch.why)
    return branch.code == 2, "refused: " + branch.why if branch.code else "it goes on"


main(case)
