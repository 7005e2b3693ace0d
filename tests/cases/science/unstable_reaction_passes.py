"""Logistic growth is written as two reactions; one takes 3.5 times what a voxel holds in a sub-step, and the
run ends in chaos with exit 0.

Class: wrong answer
Promise: substances.md: "A reaction that would take more in one sub-step than a voxel holds is unstable ...
  Any other fails the run when that happens, and the message says how many sub-steps to set."
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("logistic.cpp")
assert abs(observe(model, 100, rate=0.5)["level"][-1] - 1) < 0.01
try:
    last = observe(model, 100, rate=2.8, sub_steps=8 if CONTROL else 0)["level"][-5:]
except Failed as error:
    verdict(CONTROL, f"the run fails: {error}")
verdict(
    max(abs(level - 1) for level in last) > 0.05,
    f"the last five levels are {[round(level, 3) for level in last]}; right is 1",
)
