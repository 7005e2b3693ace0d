"""A neurite has grown at a speed of 1.1, with the default `segment_length` of 2; `retract` at a speed of 2
then shortens it by only 1.1 a step, with exit 0.

Class: wrong answer
Promise: neurites.md: "Shortens the neurite by `speed` a step on average, which may be at most
`segment_length`"
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("retraction.cpp")
try:
    length = observe(model, 461, speed=2, growth_speed=1 if CONTROL else 1.1)["length"]
except Failed as error:
    verdict(CONTROL, f"the run fails: {error}")
real = (length[410] - length[460]) / 50
verdict(abs(real / 2 - 1) > 0.1, f"retracting at 2, neurites shorten by {real:.3g} a step")
