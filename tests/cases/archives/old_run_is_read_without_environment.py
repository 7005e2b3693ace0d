"""The `setup` of a model of 0.1.0 takes the world's size from an environment variable; with that still set,
the run is read as if it were not, and its export has the wrong size, with no word.

Class: wrong answer
Promise: upgrading.md: "What any release has stored opens in every later one"; "Read an old run: Nothing new"
Cause: confine (confinement.cpp) wipes the environment. A missed file is noticed, but a missed variable is
  not.
"""

import os

import h5py
from _common import CONTROL, attempt, main, model, must, release

SIDE = "100" if CONTROL else 'std::getenv("SIDE") ? std::atof(std::getenv("SIDE")) : 20'
EDITS = {
    "#include <halo/halo.hpp>": "#include <cstdlib>\n#include <halo/halo.hpp>",
    "world.size = {20, 20, 20};": f"const double side = {SIDE};\n    world.size = {{side, side, side}};",
}


def case():
    os.environ["SIDE"] = "100"
    source = model("colony.cpp", edit=EDITS)
    must("run", source, "--seed=1", "--steps=3", "--threads=1", "--dir=old", program=release("1c83617"))
    export = attempt("export", "old", "--format=hdf5", "--out=old.h5")
    if export.code == 2 and not CONTROL:
        return False, "refused: " + export.why
    with h5py.File("old.h5") as file:
        size = file.attrs["size"].tolist()
    return size != [100, 100, 100], f"the world of side 100 is exported with the size {size}"


main(case)
