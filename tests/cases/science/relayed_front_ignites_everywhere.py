"""Cells relay a signal by `produce`; with a `relative_diffusion` of 1 everywhere, the front breaks out in
the whole world at once.

Class: wrong answer
Promise: P8, P184; substances.md: "The solver's errors do not add up over a run"; a factor of 1 changes
  nothing
"""

from _common import CONTROL, build, observe, verdict

lit = observe(build("relay.cpp"), 400, by_cells=True, varying=not CONTROL)["lit"][-1]
right = 2 * 0.2**0.5 * 400  # Fisher's speed
verdict(
    abs(lit / right - 1) > 0.2, f"{lit:.0f} of 2000 voxels are lit; Fisher's front has gone about {right:.0f}"
)
