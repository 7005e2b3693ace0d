"""A hold repeats more often than its substance advances; every second injection is replaced unseen, and the
run ends with exit 0.

Class: wrong answer
Promise: substances.md: "The run fails, and says why, ... if a hold is replaced before an advance has seen it"
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("doses.cpp")
whole = observe(model, 800, course="repeated", every=1)["level"][-1]
try:
    got = observe(model, 800, course="one_by_one" if CONTROL else "repeated", every=60)["level"][-1]
except Failed as error:
    verdict(False, f"refused: {error}")
verdict(abs(got / whole - 1) > 0.3, f"exit 0, and the tissue got {got / whole:.1%} of the course")
