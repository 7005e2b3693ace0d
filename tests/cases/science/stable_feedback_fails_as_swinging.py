"""A substance inhibits its own making, and cells or open walls remove it; it settles at once, but the run
fails in step 1 and says that it swings.

Class: broken promise
Promise: substances.md: "A swing passes if it fades by a tenth in each sub-step"; P184
Cause: SwingTest::follow damps the next move by the decay alone, and not by uptake or diffusion. The control
has the same equations, with decay in place of the uptake.
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("feedback.cpp")
cases = [({"uptake": 100}, 0.85410), ({"open_walls": True, "diffusion": 100}, 0.97179)]
for removal, right in [({"decay": 100}, 0.85410)] if CONTROL else cases:
    try:
        level = observe(model, 20, **removal)["level"][-1]
    except Failed as error:
        verdict(True, f"with {removal}, a stable run fails: {error}")
    if abs(level - right) > 1e-3:
        verdict(True, f"with {removal}, the level is {level}; right is {right}")
verdict(False, "the levels are right")
