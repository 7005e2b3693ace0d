"""A hold's curve is a wide bolus that drifts along a vessel; the run fails with "a hold would be lost",
though all of it is there.

Class: a sound model fails (new: release 0.2.0 runs it, about 2% from `every` = 1)
Promise: P185 fails a run only for a dose that is lost; substances.md: a curve's "second argument is a voxel's
  centre"
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("bolus.cpp")
right = observe(model, 300, every=1)["level"][-1]
try:
    level = observe(model, 300, start=10 if CONTROL else 5)["level"][-1]
except Failed as error:
    verdict(True, f"a sound model fails: {error}")
verdict(
    abs(level / right - 1) > 0.06, f"the level is {level:.4f}, and {right:.4f} with an advance in every step"
)
