"""A cell that holds no tumour cell looks for a bacterium to hold; it lets go of each bacterium after one
step, though the attachment's `lifetime` is 60, with exit 0.

Class: wrong answer
Promise: P187; attachment.hpp: `lifetime` is "the mean time until it lets go"
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("two_diets.cpp")
try:
    seen = observe(model, 300, eats=False, looks_for_dead_cells=not CONTROL)
except Failed as error:
    verdict(CONTROL, f"the run fails: {error}")
share = sum(seen["holders"][100:]) / 200 / 100
verdict(abs(share - 60 / 65) > 0.1, f"cells hold on for {share:.0%} of the time; right is {60 / 65:.0%}")
