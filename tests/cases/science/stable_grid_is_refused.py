"""A grid with sub_steps = 1 and diffusion * dt / h^2 = 0.15, below the textbook's 1/6, is refused as
"unstable".

Class: a sound model is refused (new: release 0.2.0 runs it, within 0.1% of the closed form)
Promise: P183: only too few sub-steps are refused. Its shortest wave falls to 0.8 in each step, and nothing
  turns negative
"""

import math

from _common import CONTROL, Failed, build, observe, verdict

diffusion = 0.13 if CONTROL else 0.15
model = build("steep.cpp")
try:
    wave = observe(model, 100, rate=0, grid_diffusion=diffusion)["wave"][-1]
except Failed as error:
    verdict(True, f"a sound model is refused: {error}")
right = math.cos(math.pi * 1.5 / 16) * math.exp(-diffusion * (math.pi / 16) ** 2 * 99)
verdict(abs(wave / right - 1) > 0.01, f"the wave is {wave:.4f}; right is {right:.4f}")
