"""A cell holds its voxel at a saturation with a huge clearance, and its meter multiplies the rounding error
of the voxel's mean by that. If the clearance counted in full, the meter would tell far too much or nothing.

Class: broken promise
Promise: substances.md: in each step, a perfect source's meter is off by at most 2 parts in 10^8 of its
  voxel's turnover
"""

from itertools import pairwise

from _common import CONTROL, build, observe, verdict

MICROMETRE, SIDE, SATURATION = 1 if CONTROL else 1e-6, 20, 38

model = build("perfect_source.cpp")
worst = 0
for diffusion in (1, 600, 100_000):
    seen = observe(model, 1000, micrometre=MICROMETRE, diffusion=diffusion)
    turnover = SATURATION * (SIDE * MICROMETRE) ** 3 * (1 + 6 * diffusion / SIDE**2)
    errors = [0, *(told - there for told, there in zip(seen["told"], seen["there"], strict=True))]
    worst = max(worst, *(abs(now - before) / turnover for before, now in pairwise(errors)))
if worst > 2e-8:
    verdict(True, f"in one step the meter is off by up to {worst:.2g} of its voxel's turnover")

# That bound alone would let the errors of 1,000 steps add up to more than they ever have.
drifts = {}
for micrometre, most in [(1, 1e-10)] + [(1e-6, 6e-8)] * (not CONTROL):
    seen = observe(model, 1000, micrometre=micrometre)
    drifts[micrometre] = abs(seen["told"][-1] / seen["there"][-1] - 1)
    if drifts[micrometre] > most:
        verdict(True, f"with a micrometre of {micrometre}, the meter drifts by {drifts[micrometre]:.2g}")
verdict(False, f"a step is off by up to {worst:.2g} of the turnover; the drifts are {drifts}")
