"""`retract` at a speed of 1.5 or 1.9 shortens a neurite by only 1 a step.

Class: wrong answer
Promise: neurites.md: "`retract<Neuron>(cone, speed)`: Shortens the segment"; times are in steps
"""

from _common import CONTROL, build, observe, verdict

speed = 1 if CONTROL else 1.9
length = observe(build("retraction.cpp"), 461, speed=speed)["length"]
real = (length[410] - length[460]) / 50
verdict(abs(real / speed - 1) > 0.1, f"retracting at {speed}, neurites shorten by {real:.3g} a step")
