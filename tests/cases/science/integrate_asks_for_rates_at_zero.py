"""Two levels of calcium never come near 0, and their rate throws if one is not above it. The run fails in its
first step. It used to give the right answer.

Class: broken promise
Promise: P187: `integrate` solves the equations, and fails the step at a NaN or unbounded growth
Cause: Ratios::find in include/halo/detail/ode_traces.hpp calls the rates with all variables below 10^-4 set
  to 0, and lets what they throw there end the step.
"""

from _common import CONTROL, Failed, build, observe, verdict

BALANCE = 1.206e-7
model = build("calcium.cpp")
try:
    level = observe(model, 100, checks=not CONTROL)["level"][-1]
except Failed as error:
    verdict(True, f"the run fails: {error}")
verdict(abs(level / BALANCE - 1) > 0.01, f"calcium rests at {level:.4g}; right is {BALANCE:.4g}")
