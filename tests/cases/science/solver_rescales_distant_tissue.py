"""Cells wander and take up a substance at one end of a channel; at the other end, which diffusion cannot
reach, half of it vanishes.

Class: wrong answer
Promise: substances.md: "The error is of second order in the voxels' side, and of first order in the length of
  a sub-step." The page says that the errors of steps add up only behind a barrier. Each single sub-step does
  keep its tolerance
"""

from _common import CONTROL, build, observe, verdict

run = observe(
    build("channel.cpp"),
    1000,
    wall=38,
    diffusion=1000,
    length=12000,
    clearance=1e7,
    **({"tolerance": 1e-6} if CONTROL else {}),
)
level = run["far_end"][-1]
verdict(
    abs(level - 1) > 0.05,
    f"eight diffusion lengths from any cell or fixed wall, the level has gone from 1 to {level:.4g}",
)
