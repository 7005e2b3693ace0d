// Walkers whose every step is observed in great detail, so that a short run has a history of many log
// segments.
#include <halo/halo.hpp>

struct Walker {
  double wealth = 0;
  HALO_VISIBLE(wealth)
};

struct Chronicle {
  double side = 16;
  halo::Observable wealth;
  halo::Observable total;

  void parameters(halo::Parameters& parameters) {
    parameters.add("side", side, {4, 2000}, "of the cube, which holds one walker to each unit of volume");
  }

  void setup(halo::World& world) {
    world.size = {side, side, side};
    world.walls = halo::Wall::periodic;
    world.radius = 1.2;
    world.longest_move = 1;
    wealth = world.histogram("wealth", 0, 1, 300);
    total = world.sum("total");
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(static_cast<std::uint64_t>(side * side * side)); left > 0; --left) {
      const halo::Vec3 position = plot.random_position();
      plot.add(Walker{plot.uniform(0, 1)}, position);
    }
  }

  void step(halo::Self<Walker> self) const {
    for (const auto other : self.neighbours()) self->wealth = std::fmod(self->wealth + other->wealth, 1.0);
    self.observe(wealth, self->wealth);
    self.observe(total, self->wealth);
    if (self.chance(0.002)) self.die();
    if (self.chance(0.002)) self.give_birth(*self, 0.5 * self.random_direction());
    self.move_by(0.9 * self.random_direction());
  }
};

HALO_MODEL(Chronicle, Walker)
