"""A finer `segment_length`, or a thicker neurite, makes a lone neurite up to twice as long as its `reach`.

Class: wrong answer
Promise: neurites.md: a cone "stops when its reach is used up. Only what it really advances counts";
  growth_cone.hpp: `reach` is "the mean length from the cell's centre to a tip"
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("lone_neurons.cpp")
run = observe(model, 600)
try:
    run = run if CONTROL else observe(model, 600, segment_length=0.5)
except Failed as error:
    verdict(False, f"refused: {error}")
path = run["tip_paths"][-1] / run["tips"][-1]
verdict(path > 60, f"with a reach of 50 the mean path to a tip is {path:.1f}")
