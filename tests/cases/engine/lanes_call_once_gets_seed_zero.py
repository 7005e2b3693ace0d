"""A rule on lanes fills a table from the seed with std::call_once, and the run uses the table of seed 0,
with exit code 0.

Class: wrong answer
Promise: P1, P93; docs/repeatable.md: "`std::call_once` may fill a table, from constants, the model's members
  and the seed"
"""

from _lib import CONTROL, model, must_equal_reference

SELF = "halo::Self<Cell> self" if CONTROL else "halo::lanes::Agents<Cell> auto& self"
must_equal_reference(
    model(
        """
#include <halo/lanes.hpp>
#include <mutex>
struct Cell { double food = 0; HALO_PRIVATE(food) };
struct Land {
  mutable std::once_flag once;
  mutable std::array<double, 8> yields{};
  halo::Observable food;
  void setup(halo::World& world) { world.size = {20, 20, 20}; food = world.sum("food"); }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(100); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(%s) const {
    std::call_once(once,
        [&] { for (int i = 0; i < 8; ++i) yields[i] = double((self.seed() * 7 + i) %% 11); });
    self->food += yields[self.step() %% 8];
    self.observe(food, self->food);
  }
};
HALO_MODEL(Land, Cell)
"""
        % SELF
    ),
    3,
    show="food",
)
