"""`halo migrate DIR MODEL` on a run of 0.2.0 is killed between a node's metadata file and its keeper's state;
the next `halo resume` fails the run, for a plug-in of the earlier release.

Class: failure
Promise: upgrading.md: "`halo resume` and `halo node` migrate their folders by themselves"
Cause: the folder had a stamp already, so resume saw no migration to finish.
"""

import shutil

from _common import CONTROL, attempt, main, model, must, release


def case():
    source = model("colony.cpp")
    words = ("--seed=1", "--steps=5", "--nodes=2", "--threads=1", "--dir=run")
    must("run", source, *words, program=release("3a395005"))
    shutil.copytree("run", "whole", ignore=shutil.ignore_patterns("*.sock"))
    must("migrate", "whole", source)
    for part in () if CONTROL else ("0/vault", "1/vault", "0/entries"):
        shutil.copytree(f"whole/nodes/{part}", f"run/nodes/{part}", dirs_exist_ok=True)
    resumed = attempt("resume", "run", "--steps=8", "--threads=1")
    return resumed.code != 0, f"resume exits with {resumed.code}: {resumed.why}"


main(case)
