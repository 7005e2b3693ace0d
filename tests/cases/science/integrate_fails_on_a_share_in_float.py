"""Two levels in moles a litre have a rate with y / (x + y), which passes through `float`. The run fails. It
used to find their balance.

Class: broken promise
Promise: P187; cells.md: rates "may pass through `float`"
Cause: OdeSteps::fit_tolerances in include/halo/ode.hpp gives a ratio below 10^-4 an absolute tolerance of
  2^-12 of the relative one times its size. The sub-steps then run out.
"""

from _common import CONTROL, Failed, build, observe, verdict

BALANCE = 2e-12
model = build("compartments.cpp")
try:
    level = observe(model, 30, law="share" if CONTROL else "share_in_float")["first"][-1]
except Failed as error:
    verdict(True, f"the run fails: {error}")
verdict(abs(level - BALANCE) > 1e-9, f"the level rests at {level:.3g}; right is {BALANCE:.3g}")
