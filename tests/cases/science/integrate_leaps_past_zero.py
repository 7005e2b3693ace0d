"""`integrate` uses up a substrate by Michaelis and Menten's law; it goes on far below zero, and 18 times too
much product is made.

Class: wrong answer
Promise: cells.md: "It chooses its own sub-steps, and the equations may be stiff", within the tolerance
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("equations.cpp")
try:
    run = observe(model, 3, system="saturable", first=1, a=1, b=0.01 if CONTROL else 0.001)
except Failed as error:
    verdict(True, f"a sound system fails: {error}")
substrate, product = run["y0"][-1], run["y1"][-1]
verdict(
    abs(substrate) > 1e-3 or abs(product - 1) > 1e-3,
    f"substrate {substrate:.5g} and product {product:.5g}; right is 0 and 1",
)
