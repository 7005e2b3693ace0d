"""An injection fades exponentially, as in substances.md, but faster than its substance advances; the tissue
gets 11 times the dose if it is given at an advance, and next to none a step later, with exit 0.

Class: wrong answer
Promise: P185; substances.md: the run fails if a curve is over before an advance has seen it
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("injection.cpp")
shares = []
for at in [60, 61]:
    try:
        shares.append(observe(model, 400, every=1 if CONTROL else 60, at=at)["exposure"][-1] / 55.17)
    except Failed as error:
        if CONTROL:
            verdict(True, f"the run fails: {error}")
verdict(
    any(not 0.5 < share < 2 for share in shares),
    f"the tissue gets {[float(f'{share:.3g}') for share in shares]} times the dose",
)
