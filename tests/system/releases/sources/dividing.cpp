// All cells divide in step 5, and the older ones die in the next. So a run that imports the cells of step 6,
// with the same seed and no salt, has ids twice in its own step 6, and in no other.
#include <halo/halo.hpp>

struct Cell {
  int32_t age = 0;
  HALO_PRIVATE(age)
};

struct Dividing {
  void setup(halo::World& world) {
    world.size = {20, 20, 20};
    world.longest_move = 1;
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(10); left > 0; --left) plot.add(Cell{}, plot.random_position());
  }

  void step(halo::Self<Cell> self) const {
    self.move_by(self.jitter(0.5));
    if (self.step() == 5) self.give_birth(Cell{});
    if (++self->age > 4 && self.step() == 6) self.die();
  }
};

HALO_MODEL(Dividing, Cell)
