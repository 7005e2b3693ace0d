"""With `link_stiffness` of 0.5 or more, lone neurites shake for ever, grow a third too long and drag their
cell bodies away, with no word.

Class: wrong answer
Promise: neurites.md: "The link is a spring that remembers its length and direction"; `reach` is the mean
  length to a tip
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("lone_neurons.cpp")
observe(model, 10)
try:
    run = observe(model, 600, link_stiffness=0.2 if CONTROL else 0.6)
except Failed as error:
    verdict(False, f"refused: {error}")
path, moved = run["tip_paths"][-1] / run["tips"][-1], run["somata_moved"][-1] / 100
verdict(
    path > 60 or moved > 3,
    f"with a reach of 50 the mean path is {path:.1f}, and cell bodies have moved by {moved:.2f}",
)
