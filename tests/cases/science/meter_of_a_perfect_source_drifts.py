"""A cell holds its voxel at a saturation with a huge clearance. After 1,000 steps, what its meter has told it
is off by 5 parts in 10^8, where other meters are off by 10^-12 or less.

Class: broken promise
Promise: P184: what meters tell agents adds up to what the voxels lost, to rounding
Cause: the meter multiplies the rounding error of the voxel's mean by the clearance.
"""

from _common import CONTROL, build, observe, verdict

seen = observe(build("perfect_source.cpp"), 1000, micrometre=1 if CONTROL else 1e-6)
error = abs(seen["told"][-1] / seen["there"][-1] - 1)
verdict(error > 1e-10, f"the meter is off by {error:.1g} of what the voxels got")
