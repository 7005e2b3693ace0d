"""An enzyme with a K of 1e-9 acts on what two forms of a protein leave of its total; `integrate` fails the
step, though the equations are sound.

Class: broken promise
Promise: P187
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("switches.cpp")
try:
    x = observe(model, 10, system="three_forms", minutes=6, k=1e-7 if CONTROL else 1e-9)["y0"][-1]
except Failed as error:
    verdict(True, f"a sound system fails: {error}")
verdict(abs(x - 1 / 11) > 1e-3, f"the first form is {x:.5g}; right is 0.0909")
