"""A sound HDF5 file that begins with a user block, as MATLAB's -v7.3 files do, is taken for CSV and refused.

Class: broken promise
Promise: docs/import.md: a first state may be HDF5, and the page lists what is refused in one; P46
"""

import h5py
from _common import CONTROL, DISH, Refused, bug, imported, main, ok


def case():
    with h5py.File("cells.h5", "w", userblock_size=0 if CONTROL else 512) as file:
        file["agents/Cell/position"] = [[1.0, 2, 0]]
    try:
        assert imported(DISH, "cells.h5")[["x", "y"]].values.tolist() == [[1, 2]]
    except Refused as error:
        return ok(f"refused for what it is: {error}") if "user block" in str(error).lower() else bug(error)
    return ok("the cell is imported")


main(case)
