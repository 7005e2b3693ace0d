"""Two forms of a protein exchange fast, and one slowly turns into a product; `integrate` makes 22% more
protein than there was.

Class: wrong answer
Promise: P187: "halo::integrate solves stiff equations"; ode.hpp: "stable however fast a decay is"
"""

import math

from _common import CONTROL, Failed, build, observe, verdict

fast = 1e5 if CONTROL else 1e10
model = build("exchange.cpp")
try:
    seen = observe(model, 100, on=fast, off=fast, slow=1 / 128, minutes=6)
except Failed as error:
    verdict(True, f"a sound system fails: {error}")
total, product, right = seen["total"][-1], seen["product"][-1], 1 - math.exp(-600 / 256)
verdict(
    max(abs(total - 1), abs(product - right)) > 0.01,
    f"A + B + C = {total:.4f} and C = {product:.4f}; right are 1 and {right:.4f}",
)
