"""A membrane's voltage has Goldman's current, V / (1 - exp(-V / 13)), and rises through 0; `integrate` lands
on exactly 0, where that is 0 / 0, and fails the step, or holds the voltage at -1e-15 for good with exit 0.

Class: wrong answer
Promise: P187: "halo::integrate solves stiff equations"
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("at_zero.cpp")
wrong = []
for stimulus, permeability, minutes, right in [
    (14, 0.005, 4, 77.52),
    (23, 0.07, 6, 169.46),
    (18, 0.04, 3, 111.76),
    (11, 0.009, 2, 36.45),
]:
    try:
        seen = observe(
            model, 10, first=-60, a=stimulus, b=permeability, minutes=minutes, offset=100 if CONTROL else 0
        )["y0"][-1]
        if not abs(seen - right) < 0.1:
            wrong.append(f"{seen:.3g} mV in place of {right}")
    except Failed:
        wrong.append("the run fails")
verdict(bool(wrong), f"{len(wrong)} of 4 voltages are wrong: {wrong}")
