"""Among equal neighbours, a cell takes hold of those with low ids 2.6 times as often, so an id decides for
life how much a cell is attacked.

Class: wrong answer
Promise: attachment.hpp, to which cells.md points: `rate` is that "of taking hold, for each suitable
  neighbour"
"""

from _common import CONTROL, build, observe, verdict

run = observe(build("holders.cpp"), 200 if CONTROL else 20, minutes=0.01 if CONTROL else 0.5)
low, high = run["lowest"][-1], run["highest"][-1]
verdict(
    not 0.8 < low / high < 1.25,
    (
        f"of 12 equal neighbours, the three lowest ids were taken {low:.0f} times, and the three "
        f"highest {high:.0f} times"
    ),
)
