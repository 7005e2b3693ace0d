// Cells that feed on a diffusing nutrient, grow, divide and push each other apart. Change anything.
#include <halo/halo.hpp>

struct Cell {
  float diameter = 8;
  uint32_t generation = 0;
  HALO_VISIBLE(diameter)    // what neighbours may read
  HALO_PRIVATE(generation)  // all the rest
};

struct Colony {
  int founders = 100;
  double growth = 0.02;
  halo::Grid nutrient;
  halo::Observable diameters;

  // What --set KEY=VALUE may change.
  void parameters(halo::Parameters& parameters) {
    parameters.add("founders", founders, {0, 1e6}, "how many cells there are at first");
    parameters.add("growth", growth, {0, 1}, "the diameter that a well-fed cell gains in a step");
  }

  void setup(halo::World& world) {
    world.size = {200, 200, 200};
    world.radius = 10;       // how far a cell can see
    world.longest_move = 2;  // in one step
    nutrient = world.grid({.name = "nutrient",
                           .voxels = 20,
                           .diffusion = 5,
                           .walls = halo::GridWall::fixed,
                           .wall_value = 1,
                           .initial = [](halo::Vec3) { return 1.0; }});
    diameters = world.histogram("diameters", 8, 10, 10);
  }

  // Called for each plot of space, so that no machine has to make the whole first state.
  void populate(halo::Plot& plot) const {
    for (uint64_t i = 0; i < plot.share(founders); ++i) plot.add(Cell{}, plot.random_position());
  }

  // A cell reads the state that the step began with, and writes only itself.
  void step(halo::Self<Cell> self) const {
    halo::Vec3 push;
    for (const auto other : self.neighbours()) {
      const double overlap = (self->diameter + other->diameter) / 2 - other.distance();
      if (overlap > 0) push -= 0.1 * overlap * halo::unit(other.offset());
    }
    self.move_by(halo::at_most(push, 1) + self.jitter(0.1));

    self->diameter += static_cast<float>(growth * self.concentration(nutrient));
    self.take_up(nutrient, 0.01);
    if (self->diameter >= 10) {
      *self = {.generation = self->generation + 1};
      self.give_birth(*self, self.random_direction());
    }
    self.observe(diameters, self->diameter);
  }
};

HALO_MODEL(Colony, Cell)
