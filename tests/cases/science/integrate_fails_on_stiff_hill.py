"""A fast decay feeds a Hill function with the power 2.5; `integrate` fails the run, though the solution is
positive and bounded.

Class: broken promise
Promise: cells.md: "the equations may be stiff"; ode.hpp: "It is stable however fast a decay is."
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("equations.cpp")
try:
    run = observe(model, 3, system="hill", first=1, minutes=60, a=1e4, b=2 if CONTROL else 2.5)
except Failed as error:
    verdict(True, str(error))
verdict(
    not abs(run["y0"][-1]) + abs(run["y1"][-1]) < 1e-6, f"x = {run['y0'][-1]:.3g} and y = {run['y1'][-1]:.3g}"
)
