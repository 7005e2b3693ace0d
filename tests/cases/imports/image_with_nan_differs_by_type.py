"""An image that has a NaN makes another run when it is saved as float64 than as float32, though all values
are equal.

Class: broken promise
Promise: P89; docs/tables.md: "an array's type" does not count, and a voxel takes "the fewest of 2, 4 and 8
  that lose nothing"
"""

import numpy as np
from _common import CONTROL, PROBE, Refused, bug, halo, main, ok


def case():
    image = np.full((4, 4, 4), 0.5)
    image[0] = 1.5 if CONTROL else np.nan
    np.save("single.npy", image.astype(np.float32))
    np.save("double.npy", image)
    run = ["run", PROBE, "--seed=1", "--steps=1", "--threads=1", "--dir=run"]
    halo(*run, "--set=tissue=@single.npy")
    try:
        halo(*run, "--set=tissue=@double.npy", "--reuse")
    except Refused as error:
        return bug(error)
    return ok("the runs are the same")


main(case)
