"""A smooth, stiff equation follows a rhythm, with time as a variable as cells.md says; it works on day 0,
and fails the run on day 30.

Class: broken promise
Promise: cells.md: "the equations may be stiff ... The step fails if a rate is NaN, or a variable grows
  without bound." Neither is so
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("equations.cpp")
try:
    x = observe(model, 1, system="rhythm", first=1, second=0 if CONTROL else 43200, a=1e4, b=1, minutes=60)[
        "y0"
    ][-1]
except Failed as error:
    verdict(True, str(error))
verdict(abs(x - 0.999372) > 1e-3, f"x = {x:.6g}; right is 0.999372")
