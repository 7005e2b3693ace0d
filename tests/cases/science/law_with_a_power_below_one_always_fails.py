"""A drug spreads into empty tissue, and is slowly cleared by Hill's law with a power of 0.8; the run fails as
unstable over a trace far ahead of the front, with any number of sub-steps that can be set.

Class: broken promise
Promise: P185: an unstable reaction fails the run "with the sub-steps to set"
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("fractional.cpp")
failure = ""
for sub_steps in [0, 10, 100, 1000, 10000]:
    try:
        level = observe(model, 3, power=1 if CONTROL else 0.8, sub_steps=sub_steps)["level"][-1]
    except Failed as error:
        failure = str(error)
        continue
    verdict(not 0.85 < level < 1, f"with sub_steps = {sub_steps}, the level is {level:.3g}")
verdict(True, f"it fails even with 10,000 sub-steps: {failure}")
