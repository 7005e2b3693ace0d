"""Giving a substance a `relative_diffusion`, even of 1 everywhere, makes a reaction's travelling front break
out in the whole world at once.

Class: wrong answer
Promise: substances.md: `relative_diffusion` is "a factor on `diffusion`" whose default is 1, and the error is
  of second order in the voxels' side and of first order in the sub-step. Each single sub-step does keep its
  bound, and no setting lowers that
"""

from _common import CONTROL, build, observe, verdict

run = observe(build("front.cpp"), 1000, rate=0.1, has_factor=not CONTROL)
filled, far = run["filled"][-1], run["far_end"][-1]
verdict(
    filled > 22000,
    f"a front that can have gone 20,100 has filled {filled:,.0f}, and the far end holds {far:.3g}",
)
