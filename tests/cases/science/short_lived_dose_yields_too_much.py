"""A dose of a substance decays within a step, and a reaction meanwhile turns 1% of it into a lasting one;
with halo's own choice of sub-steps, 30 times as much is made and stays for good, with exit 0.

Class: wrong answer
Promise: substances.md: "the answer depends little on the length of the step", and 0 sub-steps chooses "what
its reactions need"
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("prodrug.cpp")
try:
    made = observe(model, 10, sub_steps=1000 if CONTROL else 0)["level"][-1]
except Failed as error:
    verdict(CONTROL, f"the run fails: {error}")
right = 100 * 0.05 / 5.05
verdict(abs(made / right - 1) > 0.5, f"a dose of 100 yields {made:.3g}; right is {right:.3g}")
