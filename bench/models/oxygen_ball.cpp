// A ball of cells uses oxygen that comes from the walls. Lengths are in micrometres, and times in minutes.
// The lowest oxygen that a cell meets settles within 2 minutes, and does not depend on the step.
#include <halo/halo.hpp>

struct Cell {
  double oxygen = 0;
  HALO_PRIVATE(oxygen)
};

struct Ball {
  static constexpr double voxel = 20, cell_volume = 2494, uptake_per_minute = 10;
  double minutes = 0.1;
  int side = 800;
  halo::Substance oxygen;
  halo::Observable lowest;

  void parameters(halo::Parameters& parameters) {
    parameters.add("minutes", minutes, {1e-4, 10}, "the length of a step");
    parameters.add("side", side, {200, 20000},
                   "of the cube, a multiple of 20; the ball's diameter is half of it");
  }

  void setup(halo::World& world) {
    world.size = {1.0 * side, 1.0 * side, 1.0 * side};
    world.radius = 20;
    world.longest_move = 1;
    oxygen = world.substance({.name = "oxygen",
                              .voxels = side / 20,
                              .diffusion = 1e5,
                              .decay = 0.1,
                              .time_step = minutes,
                              .walls = halo::GridWall::fixed,
                              .wall_value = 38,
                              .initial = [](halo::Vec3) { return 38.0; }});
    lowest = world.min("lowest");
  }

  void populate(halo::Plot& plot) const {
    const halo::Vec3 centre{side / 2.0, side / 2.0, side / 2.0};
    for (auto left = plot.share(1.0 * side * side * side / 3000); left > 0; --left) {
      const halo::Vec3 position = plot.random_position();
      if (length(position - centre) < side / 4.0) plot.add(Cell{}, position);
    }
  }

  void step(halo::Self<Cell> self) const {
    self->oxygen = self.concentration(oxygen);
    self.consume(oxygen, uptake_per_minute * cell_volume);
    self.observe(lowest, self->oxygen);
  }
};

HALO_MODEL(Ball, Cell)
