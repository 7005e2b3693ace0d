"""Prey and predators die out together, and a rate has their sum below the line. Neither ever reaches 0, but
`integrate` fails the step.

Class: broken promise
Promise: cells.md: "The step fails if a rate is NaN, or a variable grows without bound"
Cause: OdeSteps::accept lands both on exactly 0, where the rate is 0 / 0.
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("food_chain.cpp")
try:
    left = observe(model, 1, days=30 if CONTROL else 100)["left"][-1]
except Failed as error:
    verdict(True, f"the run fails: {error}")
verdict(not 0 <= left < 0.01, f"{left:g} are left")
