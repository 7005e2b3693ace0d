"""Two lazy static tables draw from one global std::mt19937; the write is not stopped, and each node's tables
depend on which it reached first, with exit code 0.

Class: wrong answer
Promise: P82 ("A rule that writes to a static, a global, the model or their heap fails the run before the
  write"), P1
"""

from _lib import CONTROL, model, must_fail_or_agree

must_fail_or_agree(
    model(
        """
#include <halo/halo.hpp>
#include <random>
std::mt19937 generator(7);
std::vector<double> landscape() {
  %s
  std::vector<double> heights(16);
  for (double& height : heights) height = generator() %% 100;
  return heights;
}
double west(int i) { static const auto heights = landscape(); return heights[i]; }
double east(int i) { static const auto heights = landscape(); return heights[i]; }
struct Cell { double food = 0; HALO_PRIVATE(food) };
struct Lands {
  halo::Observable food;
  void setup(halo::World& world) { world.size = {80, 10, 10}; food = world.sum("food"); }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(600); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    const int row = static_cast<int>(self.position().y);
    self->food += self.position().x < 40 ? west(row) : east(row);
    self.observe(food, self->food);
  }
};
HALO_MODEL(Lands, Cell)
"""
        % ("std::mt19937 generator(7);" if CONTROL else "")
    ),
    4,
    "food",
)
