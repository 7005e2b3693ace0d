"""A rule initialises a static through a `const Line*` that it has pointed at its own agent's line; each node
keeps its first caller's value, with exit code 0.

Class: wrong answer
Promise: P1; docs/repeatable.md: if a static "uses the agent, an argument or a local variable ... The run then
  fails, with the line". The reference meets both lines, so the exception for constant objects does not apply.
"""

from _lib import CONTROL, model, must_fail_or_agree

must_fail_or_agree(
    model(
        """
#include <halo/halo.hpp>
struct Line { double hours; };
const Line slow{24}, fast{8};
struct Cell { double cycle = 0; HALO_PRIVATE(cycle) };
struct Lines {
  halo::Observable cycle;
  void setup(halo::World& world) { world.size = {80, 10, 10}; cycle = world.sum("cycle"); }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(600); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    const Line* line = &slow;
    if (self.position().x > 40) line = &fast;
    %s const double rate = 1 / line->hours;
    self->cycle += rate;
    self.observe(cycle, self->cycle);
  }
};
HALO_MODEL(Lines, Cell)
"""
        % ("" if CONTROL else "static")
    ),
    4,
    "cycle",
)
