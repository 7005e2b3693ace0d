// Cells in a flat dish, with a barcode, a level, and a velocity along a heading.
#include <halo/halo.hpp>

struct Cell {
  uint32_t barcode = 0;
  double level = 1;
  halo::Vec3 velocity;
  std::array<halo::Vec3, 2> ends{};
  HALO_PRIVATE(barcode, level, velocity, ends)
};

struct Tagged {
  double least_speed = 0;

  void parameters(halo::Parameters& parameters) {
    parameters.add("least_speed", least_speed, {-1, 1}, "below 0, a cell may go backwards");
  }

  void setup(halo::World& world) { world.size = {100, 100, 0}; }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(50); left > 0; --left) plot.add(Cell{}, plot.random_position());
  }

  void step(halo::Self<Cell> self) const {
    const double speed = self.uniform(least_speed, 1);
    self->velocity = speed * self.random_heading();
    self.move_by(self->velocity);
  }
};

HALO_MODEL(Tagged, Cell)
