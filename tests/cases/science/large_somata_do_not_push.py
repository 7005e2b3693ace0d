"""Cell bodies with a diameter above Mechanics' `largest_soma` rest deep inside each other, with no word.

Class: wrong answer
Promise: neurites.md: "Cell bodies and segments push on whatever they touch."
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("two_somata.cpp")
run = observe(model, 300, largest_soma=20)
try:
    run = run if CONTROL else observe(model, 300)
except Failed as error:
    verdict(False, f"refused: {error}")
apart = run["right"][-1] - run["left"][-1]
verdict(apart < 19, f"two cell bodies of diameter 20 rest {apart:.4g} apart")
