"""A course of five doses is repeated in six cycles with `.every(10, 5).every(70, 6)`; 6 doses are given and
not 30, with no word.

Class: wrong answer
Promise: api.md: "`trigger.after(n)`, `trigger.every(n, times)`: The same later, or repeated"
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("doses.cpp")
run = observe(model, 500, course="listed")
try:
    run = run if CONTROL else observe(model, 500, course="nested")
except Failed as error:
    verdict(False, f"refused: {error}")
verdict(abs(run["level"][-1] - 30) > 0.5, f"{run['level'][-1]:.4g} of 30 doses were given")
