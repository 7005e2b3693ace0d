"""The errors of a perfect source's meter add up, so with fast diffusion its total has only five digits.

Class: broken promise
Promise: a meter tells what its agent has given, to rounding, or at the least to about six digits
Cause: journal/bugs/meter-of-a-perfect-source-drifts.md
"""

from _common import CONTROL, build, observe, verdict

seen = observe(build("perfect_source.cpp"), 1000, micrometre=1e-6, diffusion=600 if CONTROL else 100_000)
drift = abs(seen["told"][-1] / seen["there"][-1] - 1)
verdict(drift > 1e-6, f"after 1,000 steps the meter is off by {drift:.2g} of its total")
