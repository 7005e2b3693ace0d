// A cell beside a wall at 38 holds its voxel at a low level, and meters what that takes.
#include <halo/halo.hpp>

struct Cell {
  halo::Meter meter;
  HALO_PRIVATE(meter)
};

struct LowClamp {
  double level = 0.001;
  halo::Substance oxygen;
  halo::Observable taken;

  void parameters(halo::Parameters& p) { p.add("level", level, {0, 38}, "of the cell's voxel"); }
  void setup(halo::World& world) {
    world.size = {4, 1, 1};
    world.longest_move = 1;
    oxygen = world.substance({.name = "oxygen",
                              .voxels = {4, 1, 1},
                              .diffusion = 1,
                              .faces = {{halo::Face::x_low, halo::GridWall::fixed, 38}},
                              .metered = true});
    taken = world.sum("taken");
  }
  void populate(halo::Plot& plot) const { plot.add(Cell{}, {0.5, 0.5, 0.5}); }
  void step(halo::Self<Cell> self) const {
    self.observe(taken, -self.produce_towards(oxygen, 1e9, level, self->meter));
  }
};

HALO_MODEL(LowClamp, Cell)
