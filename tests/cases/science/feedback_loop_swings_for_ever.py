"""A substance makes its own inhibitor; where the equations come to rest, it leaps between 0.1 and 10 for
ever, with exit 0.

Class: wrong answer
Promise: P185: a run fails, with the sub-steps to set, if a reaction is unstable
Cause: SwingTest sees only a swing that turns in every sub-step. That of a loop of two substances turns in
every second one. Both decay, so the equations have no cycle at all (Bendixson), and rest at a (1 + a^2) = 10.
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("feedback.cpp")
try:
    run = observe(
        model, 100, relay=100, decay=100, most=1000, half=1, power=2, sub_steps=200 if CONTROL else 0
    )
except Failed as error:
    verdict(CONTROL, f"the run fails: {error}")
last = run["level"][-4:]
verdict(
    max(abs(level - 2) for level in last) > 0.1,
    f"the last levels are {[round(level, 3) for level in last]}; right is 2",
)
