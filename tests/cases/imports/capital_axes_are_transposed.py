"""A DataArray whose dimensions are called Z, Y and X, as microscopy readers call them, is taken as [x, y,
z].

Class: wrong answer
Promise: FirstState's docstring ("DataArrays with those dimensions in any order"); docs/import.md: a name "may
  be in another case", and "the same rules hold ... for Python's arrays"
"""

import numpy as np
import xarray as xr
from _common import CONTROL, PROBE, Refused, bug, main, ok, started


def case():
    cube = xr.DataArray(np.tile(np.arange(12.0), (12, 12, 1)), dims=tuple("zyx" if CONTROL else "ZYX"))
    probe = {"Probe": {"position": [[9.5, 0.5, 2.5]]}}
    uses = {
        "the image": lambda: started(PROBE, probe, steps=1, tissue=cube).agents().seen[0],
        "the grid": lambda: started(PROBE, probe, {"cue": cube}).grid("cue").values[9, 0, 2],
    }
    wrong = []
    for name, read in uses.items():
        try:
            if (value := read()) != 9:
                wrong.append(f"{name} has {value} at x = 9, z = 2, not 9")
        except Refused:
            if CONTROL:
                raise
    return bug("; ".join(wrong)) if wrong else ok("the labels are followed, or the array is refused")


main(case)
