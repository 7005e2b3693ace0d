"""clang++ built a run's model, and g++ that of a run which goes on from it. The later run names only g++, so
whoever repeats what it shows may get another digest.

Class: wrong answer
Promise: archives.md: "A branch and its archives record each run that led to it"
Cause: an origin's compiler and options were not recorded, and a change of them added no line.

In the control clang++ builds both.
"""

import os

from _common import CONTROL, main, model, must


def case():
    source = model("colony.cpp")
    first, second = (os.environ | {"HALO_CXX": name} for name in ("clang++", "clang++" if CONTROL else "g++"))
    must("run", source, "--seed=1", "--steps=3", "--threads=1", "--dir=origin", env=first)
    must(
        "run", source, "--from=origin", "--other-compiler", "--steps=6", "--threads=1", "--dir=b", env=second
    )
    must("archive", "b", "--out=archive")
    is_named = "clang" in must("describe", "archive").out
    return (
        not is_named,
        f"the archive {'names' if is_named else 'does not name'} the compiler of steps 1 to 3",
    )


main(case)
