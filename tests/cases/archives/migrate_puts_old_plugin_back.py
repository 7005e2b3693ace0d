"""`halo migrate DIR MODEL` stores the model while nodes/0 is away; once that is back, `halo migrate DIR`
puts the old plug-in back, and the stored sources are gone.

Class: lost data
Promise: P76; upgrading.md: `halo migrate PATH MODEL.cpp` keeps a run "for good", and "stores its sources with
  the run"
"""

import os

from _common import CONTROL, NoCase, attempt, main, model, must, release


def case():
    os.environ["HALO_CXX"] = "g++"  # which states that the old run had no options
    source = model("colony.cpp")
    must(
        "run",
        source,
        "--seed=1",
        "--steps=10",
        "--nodes=3",
        "--threads=1",
        "--dir=run",
        program=release("ae355da"),
    )
    if not CONTROL:
        os.rename("run/nodes/0", "away")
    if attempt("migrate", "run", source).code != 0:
        if CONTROL:
            raise NoCase("migrate fails")
        return False, "migrate refuses while a folder is away"
    source.unlink()
    if not CONTROL:
        os.rename("away", "run/nodes/0")
    must("migrate", "run")
    resumed = attempt("resume", "run", "--steps=20", "--threads=1")
    if resumed.code != 0:
        return True, f"after the second migrate, resume exits {resumed.code}: {resumed.err.strip()[:120]}"
    return False, "the run has kept the model that migrate stored"


main(case)
