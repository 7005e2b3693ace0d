"""The origin is an archive of a run that began with an import. An edit changes only the default of a
parameter that acts in every step. The branch is refused, though the same value passes with `--set`.

Class: broken promise (a sound branch is refused)
Promise: archives.md: without the past, a branch passes if "each change is seen to act in the branch"
Cause: SpentChanges::check_edit (past_rules.cpp) tries the edit with the origin's values. That takes all of it
  back, so it is idle, and the past cannot be computed.
"""

from _common import CONTROL, attempt, main, model, must


def case():
    source, short = model("colony.cpp"), ("--seed=1", "--steps=6", "--threads=1")
    must("run", source, *short, "--dir=first")
    must("export", "first", "--format=hdf5", "--out=cells.h5")
    must("run", source, *short, "--import=cells.h5", "--dir=run")
    must("archive", "run", "--out=origin")
    edited = model("colony.cpp", edit={"growth = 0.05": "growth = 0.07"})
    arm = attempt("reference", "--set=growth=0.07" if CONTROL else edited, "--from=origin", "--steps=12")
    return arm.code != 0, f"the arm with a faster growth exits with {arm.code}: {arm.why}"


main(case)
