"""Production of 10,000 molecules a minute is switched on after a week, with time as a variable as cells.md
says; the run fails.

Class: broken promise
Promise: cells.md: "Rates that depend on time need it as one more variable, whose rate is 1. The step fails if
  a rate is NaN, or a variable grows without bound." Here neither is so, and the rate jumps once, not "to and
  fro"
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("equations.cpp")
now = 0 if CONTROL else 10080
try:
    made = observe(model, 1, system="pulse", second=now, a=now + 1, b=1e9, height=1e4)["y0"][-1]
except Failed as error:
    verdict(True, str(error))
verdict(abs(made / 5e4 - 1) > 0.01, f"{made:.6g} molecules are made; right is 50,000")
