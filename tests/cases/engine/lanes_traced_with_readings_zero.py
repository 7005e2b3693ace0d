"""A rule on lanes divides an integer by a reading that is never 0, and the run crashes before its first
step.

Class: hang or crash
Promise: P93, P35; docs/lanes.md: "What is the same for all agents stays plain: parameters, `self.step()`,
  `every`, readings and triggers"
"""

from _lib import CONTROL, model, must_equal_reference

SELF = "halo::Self<Cell> self" if CONTROL else "halo::lanes::Agents<Cell> auto& self"
must_equal_reference(
    model(
        """
#include <halo/lanes.hpp>
struct Cell { int food = 0; HALO_PRIVATE(food) };
struct Rations {
  halo::Observable alive;
  halo::Reading population;
  void setup(halo::World& world) {
    world.size = {20, 20, 20};
    alive = world.count("alive");
    population = world.reading(alive, 1, 100);  // 100 at first, and 100 ever after
  }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(100); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(%s) const {
    self->food += 5000 / static_cast<int>(self.read(population));
    self.observe(alive);
  }
};
HALO_MODEL(Rations, Cell)
"""
        % SELF
    ),
    3,
)
