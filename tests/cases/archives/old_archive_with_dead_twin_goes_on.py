"""Only an archive is left of a run of 1c83617 that had an id twice, and one of the two has died; it goes on,
with only a warning that this may have happened.

Class: wrong answer
Promise: P3, P83
"""

import os

from _common import CONTROL, HERE, attempt, main, must, release


def case():
    os.environ["HALO_CXX"] = "g++"  # which states that the old run had no options
    source, old = HERE.parents[1] / "system/releases/sources/dividing.cpp", release("1c83617")
    run = ("run", source, "--seed=1", "--threads=1")
    must(*run, "--steps=6", "--dir=origin", program=old)
    must("export", "origin", "--format=csv", "--out=grown.csv", program=old)
    must(*run, "--import=grown.csv", f"--steps={6 if CONTROL else 8}", "--dir=run", program=old)
    must("archive", "run", "--out=archive", program=old)
    resumed = attempt("reference", source, "--from=archive", "--steps=12")
    return resumed.code == 0, f"step 6 had an id twice, and --from exits with {resumed.code}"


main(case)
