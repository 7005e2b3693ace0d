"""A CSV export is imported with a finer grid; the whole grid is squeezed into one corner of the world, with
exit 0.

Class: wrong answer
Promise: P166 (CSV and HDF5 follow one set of rules), P83, P168; the same export as HDF5 is refused for its
  voxels
"""

import numpy as np
from _common import CONTROL, HERE, Refused, bug, halo, halosim, main, ok


def case():
    common = [HERE / "post.cpp", "--seed=1", "--threads=1"]
    halo("run", *common, "--steps=1", "--dir=coarse")
    halo("export", "coarse", "--format=csv", "--out=cells.csv")
    try:
        halo(
            "run",
            *common,
            "--steps=0",
            "--dir=fine",
            "--import=cells.csv",
            f"--set=voxels={4 if CONTROL else 8}",
        )
    except Refused as refusal:
        if CONTROL:
            raise
        return ok(f"refused: {refusal}")
    coarse, fine = (halosim.open_run(name).grid("cue") for name in ("coarse", "fine"))
    wanted = coarse.sel(x=fine.x.values, y=fine.y.values, method="nearest").values
    wrong = int((np.abs(fine.values - wanted) > 5).sum())
    if wrong:
        return bug(
            f"{wrong} of {fine.size} voxels are wrong; along x the cue is {fine.values[:, 0, 0].tolist()}"
        )
    return ok("the cue is where it was")


main(case)
