"""A saturated enzyme acts on what two forms of a protein leave of its total, 1 - x - y; `integrate` passes
the pole, and makes 22 times the total, with exit 0.

Class: wrong answer
Promise: cells.md: "Nor does it pass a pole of its rate ... unless K is below 10^-10 of the variable"; P187
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("switches.cpp")
try:
    run = observe(model, 600, system="three_forms", minutes=0.1, k=1e-3 if CONTROL else 1e-6)
except Failed as error:
    verdict(True, f"a sound system fails: {error}")
x, y = run["y0"][-1], run["y1"][-1]
verdict(
    abs(x - 1 / 11) > 1e-3 or abs(y - 10 / 11) > 1e-3,
    f"the two forms are {x:.5g} and {y:.5g}; right is 0.0909 and 0.909",
)
