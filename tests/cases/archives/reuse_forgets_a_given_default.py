"""A run with `--set growth=0.05` reuses one that had that value by default; its branch into a source with
another default silently loses the setting, which the same commands keep in an empty folder.

Class: wrong answer
Promise: python/README.md: "A branch keeps ... the parameters that it is not given"; commands.md: "whether a
  default is given" does not count
Cause: RunIdentity compares values, but with_model (run_options.cpp) passes on only what the origin had set.
"""

from _common import CONTROL, attempt, main, model, must


def case():
    source = model("colony.cpp")
    edited = model("colony.cpp", "edited.cpp", edit={"growth = 0.05": "growth = 0.2"})
    words = (source, "--seed=1", "--steps=5", "--threads=1", "--reuse")
    if not CONTROL:
        must("run", *words, "--dir=used")
    digests = []
    for folder in ("empty", "used"):
        run = attempt("run", *words, "--set=growth=0.05", "--dir", folder)
        branch = attempt("reference", edited, "--from", folder, "--steps=8", "--json")
        if 2 in (run.code, branch.code) and folder == "used":
            return False, "refused: " + (run if run.code else branch).why
        digests.append(branch.done["digest"])
    return digests[0] != digests[1], f"the same commands give {digests[0]} and {digests[1]}"


main(case)
