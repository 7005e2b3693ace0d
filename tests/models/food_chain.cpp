// Three cells in a row. The second eats the first, and is eaten by the third just as its meal arrives.
#include <halo/cell.hpp>

namespace cell = halo::cell;

struct Cell {
  cell::Body body;
  uint8_t rank = 0;
  HALO_VISIBLE(body, rank)
};

struct FoodChain {
  halo::Observable volume;

  void setup(halo::World& world) {
    world.size = {100, 100, 100};
    world.radius = 20;
    cell::declare_eating(world);
    volume = world.sum("volume");
  }

  void populate(halo::Plot& plot) const {
    for (const uint8_t rank : {0, 1, 2}) plot.add(Cell{.rank = rank}, {30.0 + 15 * rank, 50, 50});
  }

  void step(halo::Self<Cell> self) const {
    self.observe(volume, self->body.volume());
    if (cell::is_eaten<Cell>(self, self->body)) return;
    cell::EatingModel{.rate = 1}.eat<Cell>(self, self->body, 1, [&](auto other) {
      return self.step() == other->rank && other->rank + 1 == self->rank;
    });
  }
};

HALO_MODEL(FoodChain, Cell)
