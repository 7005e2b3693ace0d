"""A model sets a huge radius so that all agents see each other, and has a grid; on three nodes it crashes,
and the model is blamed.

Class: hang or crash
Promise: P1, P35; docs/api.md allows a radius "from 1e-50 to 1e50"
"""

from _lib import CONTROL, model, must_equal_reference

must_equal_reference(
    model(
        """
#include <halo/halo.hpp>
struct Cell { double seen = 0; HALO_PRIVATE(seen) };
struct Mixed {
  halo::Grid food;
  void setup(halo::World& world) {
    world.size = {20, 20, 20};
    world.radius = %s;  // every cell sees every other
    food = world.grid({.name = "food", .voxels = 1, .decay = 0.1});
  }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(200); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    self->seen += self.concentration(food) + self.neighbours().size();
    self.secrete(food, 1);
  }
};
HALO_MODEL(Mixed, Cell)
"""
        % ("100" if CONTROL else "1e30")
    ),
    3,
    may_refuse=True,
    nodes=3,
)
