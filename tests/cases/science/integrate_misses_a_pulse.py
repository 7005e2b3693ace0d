"""A rate that is on for a third of the step, with time as a variable as cells.md says, is missed altogether
by `integrate`.

Class: wrong answer
Promise: cells.md: "It chooses its own sub-steps ... Rates that depend on time need it as one more variable"
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("equations.cpp")
steps = 60 if CONTROL else 1
try:
    total = observe(model, steps, system="pulse", a=2, b=4, minutes=6 / steps)["y0"][-1]
except Failed as error:
    verdict(True, f"a sound system fails: {error}")
verdict(abs(total - 2) > 0.01, f"a pulse of 1 for 2 minutes adds up to {total:.5g}")
