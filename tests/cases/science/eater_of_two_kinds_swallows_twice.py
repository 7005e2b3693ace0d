"""A macrophage calls `eat` once for each of two kinds of prey; it swallows every meal twice, so volume is
made from nothing, with exit 0.

Class: wrong answer
Promise: P187; eating.hpp: a prey "is eaten only once", and "eating conserves the total volume"
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("two_diets.cpp")
try:
    seen = observe(model, 300, wants_bacteria=not CONTROL)
except Failed as error:
    verdict(True, f"a sound model fails: {error}")
ratio = seen["volume"][-1] / seen["volume"][0]
verdict(
    abs(ratio - 1) > 1e-4,
    f"{100 if CONTROL else 200} prey gave {sum(seen['meals']):g} meals, and {ratio:.3f} times the volume",
)
