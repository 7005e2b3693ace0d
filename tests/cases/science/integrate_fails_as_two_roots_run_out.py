"""A drug passes between two compartments, and each clears it by a square root. The run fails as the drug runs
out. It used to end with both at 0, as it should.

Class: broken promise
Promise: P187: `integrate` solves stiff equations, and fails the step at a NaN or unbounded growth
Cause: OdeSteps::fit_tolerances in include/halo/ode.hpp. Each variable has a faint balance with what the other
  supplies, and gets a tolerance in proportion to that. Both fall, so the tolerances fall without end.
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("compartments.cpp")
try:
    level = observe(model, 12, law="linear" if CONTROL else "roots")["first"][-1]
except Failed as error:
    verdict(True, f"the run fails: {error}")
verdict(abs(level) > 1e-8, f"{level:.3g} of the drug is left; right is 0")
