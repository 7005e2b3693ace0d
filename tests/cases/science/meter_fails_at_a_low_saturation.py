"""A lone cell holds its voxel at 0.0001 beside a wall at 38, with a meter; the run fails, and blames a
perfect sink or another source in that voxel.

Class: broken promise (a regression)
Promise: P72; substances.md: with a huge clearance "the agent holds its voxel at 0, or at the saturation"
Cause: Agent::read_meter measures the effect of halo's own cap on the clearance against the saturation alone.
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("low_clamp.cpp")
try:
    taken = observe(model, 5, level=0 if CONTROL else 0.0001)["taken"][-1]
except Failed as error:
    verdict(True, f"the run fails: {error}")
verdict(abs(taken - 76) > 0.01, f"the cell is told {taken:g}; right is 76")
