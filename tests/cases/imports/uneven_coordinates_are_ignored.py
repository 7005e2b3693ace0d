"""A mask is made with `to_xarray()` from a list of a vessel's voxels, so its coordinates have gaps; halosim
spreads its planes evenly over the world, and the vessels lie elsewhere, with no word.

Class: wrong answer
Promise: tables.md ("A DataArray is read by its labels"); P46
Cause: by_labels (labelled.py) only sorts by the coordinates, and never looks at their spacing.
"""

import pandas as pd
from _common import CONTROL, PROBE, Refused, bug, main, ok, started

PLACES = [number + 0.5 for number in range(12)]


def case():
    voxels = pd.Series([0, 1, 0, 0], pd.Index([0.5, 1.5, 2.5, 11.5], name="x"))
    mask = (voxels.reindex(pd.Index(PLACES, name="x"), fill_value=0) if CONTROL else voxels).to_xarray()
    probes = pd.DataFrame({"x": PLACES, "y": 1, "z": 1})
    try:
        got = started(PROBE, {"Probe": probes}, steps=1, tissue=mask).agents()
    except Refused as refusal:
        if CONTROL:
            raise
        return ok(f"refused: {refusal}")
    found = got.x[got.seen == 1].tolist()
    return ok("the vessel is in its place") if found == [1.5] else bug(f"the vessel at 1.5 is at {found}")


main(case)
