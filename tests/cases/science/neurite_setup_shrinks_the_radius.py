"""A model sets `world.radius = 27` for its cells, as cells.md says, and also calls the neurites' `setup`;
its cells then stop pushing, with no word.

Class: wrong answer
Promise: cells.md: "Two grown cells repel within 16.8"; neurites.md does not say that `setup` lowers the
  radius, though a comment in the header says that it "sets" it
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("glia.cpp")
run = observe(model, 500, radius_first=False)
try:
    run = run if CONTROL else observe(model, 500, radius_first=True)
except Failed as error:
    verdict(False, f"refused: {error}")
apart = run["right"][-1] - run["left"][-1]
verdict(apart < 15, f"two cells that touch at 16.8 rest {apart:.3g} apart")
