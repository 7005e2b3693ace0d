"""Two cells that bite each other in the same step are both eaten, and their volume leaves the world.

Class: wrong answer
Promise: cells.md: "A cell that both eats and is eaten calls `is_eaten` first, which passes on the meals that
  have just arrived." A comment in eating.hpp excepts an eater that "is itself removed"; here the library
  alone removes it, and no page warns
"""

from _common import CONTROL, build, observe, verdict

run = observe(build("pairs_of_cells.cpp"), 400, eaters=1 if CONTROL else 2)
lost = 1 - run["volume"][-1] / run["volume"][0]
verdict(
    lost > 0.005,
    f"{run['agents'][-1]:.0f} cells are left of 1,000 pairs, and {lost:.1%} of the volume is gone",
)
