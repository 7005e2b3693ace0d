"""The origin is a replicate: a branch with another seed.
An edit changes only the default of a parameter that acts in every step. No past can prove that edit harmless,
so halo asks. The branch is refused even with the user's word, or is not the one that `--set` gives.

Class: broken promise (a sound branch is refused)
Promise: archives.md: an edited model that is not proved to make its origin's past needs `--from-here`
"""

from _common import CONTROL, attempt, main, model, must


def case():
    must("run", model("colony.cpp"), "--seed=1", "--steps=6", "--threads=1", "--dir=root")
    must("run", "--from=root", "--seed=7", "--steps=8", "--threads=1", "--dir=origin")
    edited = model("colony.cpp", "edited.cpp", edit={"growth = 0.05": "growth = 0.07"})
    words = ("--from=origin", "--steps=12", "--json")
    right = must("reference", "--set=growth=0.07", *words).done["digest"]
    if not CONTROL and "--from-here" not in attempt("reference", edited, *words).err:
        return True, "the edit is not asked about"
    arm = attempt("reference", edited, "--from-here", *words)
    if arm.code != 0:
        return True, f"the arm with a faster growth exits with {arm.code}: {arm.why}"
    return arm.done["digest"] != right, f"the arm gives {arm.done['digest']}, and --set gives {right}"


main(case)
