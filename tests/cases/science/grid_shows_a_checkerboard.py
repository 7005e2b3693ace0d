"""A puff spreads on a grid with round numbers and halo's choice of sub-steps; every second voxel stays at
exactly 0, and the others hold double.

Class: wrong answer
Promise: api.md: `sub_steps` "0 chooses as few as are stable"; semantics.md: "The error is of second order in
  h, and of first order in dt."
"""

import math

from _common import CONTROL, build, observe, verdict

run = observe(build("puff.cpp"), 51, sub_steps=8 if CONTROL else 0)
here, beside, exact = run["here"][-1], run["beside"][-1], 1 / (4 * math.pi * 50)
verdict(
    max(abs(here / exact - 1), abs(beside / exact - 1)) > 0.05,
    f"{here:.4g} at the source and {beside:.4g} in the next voxel; both should be about {exact:.4g}",
)
