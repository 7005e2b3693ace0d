"""A saturated switch is driven to and fro by a slow rhythm; `integrate` leaves it stuck beside its pole
after the drive has turned, and is wrong by thousands of tolerances, with exit 0.

Class: wrong answer
Promise: cells.md: "It chooses its own sub-steps, and the equations may be stiff", within the tolerance
"""

import math

from _common import CONTROL, Failed, build, observe, verdict


def exact(time):
    """For a K of 0, after the first minutes."""
    phase = time / 3
    if math.sin(phase) < 0:
        return max(0, 1 - 1.5 * (1 + math.cos(phase)))
    return min(1, 1.5 * (1 - math.cos(phase)))


model = build("switches.cpp")
worst = (0, 0, 0)
for minutes in [0.1] if CONTROL else [6, 30]:
    try:
        run = observe(model, round(60 / minutes), system="rhythm", minutes=minutes, k=1e-7)
    except Failed as error:
        verdict(True, f"a sound system fails: {error}")
    pairs = zip(run["y0"], run["y1"], strict=True)
    worst = max(worst, *[(abs(level - exact(time)), level, time) for level, time in pairs if time > 5])
error, level, time = worst
verdict(error > 2e-3, f"at worst, the level at {time:.1f} is {level:.4f}; right is {exact(time):.4f}")
