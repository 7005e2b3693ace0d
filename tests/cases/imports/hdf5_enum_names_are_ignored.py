"""An HDF5 dataset of an enum type is imported by its codes and not by its names, so "resting" cells become
"growing".

Class: wrong answer
Promise: docs/labels.md: imports take an enum's "names or numbers"; P46
"""

import h5py
import numpy as np
from _common import CONTROL, DISH, Refused, bug, imported, main, ok

NAMES = ["resting", "growing", "dividing"]


def case():
    codes = {name: code for code, name in enumerate(NAMES, 0 if CONTROL else 1)}
    with h5py.File("cells.h5", "w") as file:
        file["agents/Cell/position"] = [[1.0, 1, 0], [2, 1, 0], [3, 1, 0]]
        file["agents/Cell/phase"] = np.array(list(codes.values()), h5py.enum_dtype(codes, "u1"))
    try:
        phases = list(imported(DISH, "cells.h5").phase)
    except Refused as error:
        assert not CONTROL, error
        return ok(f"refused: {error}")
    return ok("the names are kept") if phases == NAMES else bug(f"{NAMES} are imported as {phases}")


main(case)
