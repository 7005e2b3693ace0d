"""A variable reaches its bound and turns back within one sub-step of `integrate`. It is not held there, and
ends too high by thousands of tolerances.

Class: wrong answer
Promise: cells.md: "A variable stays on a bound for as long as its rate leads outwards"
"""

import math

from _common import CONTROL, build, observe, verdict

model = build("brushed_bound.cpp")
steps = 50 if CONTROL else 1
worst = max(
    abs(observe(model, steps, minutes=total / steps)["level"][-1] - (1.04 * math.sin(total) - 0.04))
    for total in range(5, 25)
)
verdict(worst > 2e-4, f"the level is off by up to {worst:.2g}")
