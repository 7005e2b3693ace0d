"""A substance is supplied, and cleared by a steep Hill law; it swings up and down in every step for ever,
with exit 0.

Class: wrong answer
Promise: P185: a run fails, with the sub-steps to set, if a reaction is unstable
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("steep.cpp")
try:
    last = observe(model, 300, sub_steps=8 if CONTROL else 0)["level"][-4:]
except Failed as error:
    verdict(CONTROL, f"the run fails: {error}")
verdict(
    max(abs(level - 1) for level in last) > 0.05,
    f"the last levels are {[round(level, 3) for level in last]}; right is 1",
)
