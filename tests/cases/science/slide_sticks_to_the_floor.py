"""An agent that starts on the surface of an image's floor cannot slide along it beyond the voxel that it is
in.

Class: wrong answer
Promise: tables.md: `slide` gives "as much of that move as enters no voxel other than 0, along x, then y, then
  z"
"""

import numpy as np
from _common import CONTROL, SCRATCH, build, observe, verdict

solid = np.zeros((10, 10, 10), np.uint8)
solid[:, :, 0] = 1
np.save(SCRATCH / "floor.npy", solid)
model = build("slider.cpp")
gone = [
    observe(model, 51, height=height, solid="@floor.npy")["x"][-1] - 5
    for height in ((11, 12) if CONTROL else (10, 10.1))
]
verdict(min(gone) < 49, f"50 moves of 1 along the floor took two agents {gone[0]:.4g} and {gone[1]:.4g} far")
