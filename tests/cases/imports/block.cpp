// A cube with a grid of as many voxels as are asked for.
#include <halo/halo.hpp>

struct Cell {
  float diameter = 10;
  HALO_PRIVATE(diameter)
};

struct Block {
  int voxels = 16;
  halo::Grid cue;

  void parameters(halo::Parameters& parameters) {
    parameters.add("voxels", voxels, {1, 512}, "along a side");
  }
  void setup(halo::World& world) {
    world.size = {512, 512, 512};
    world.radius = 8;
    cue = world.grid({.name = "cue", .voxels = {voxels, voxels, voxels}});
  }
  void step(halo::Self<Cell>) const {}
};

HALO_MODEL(Block, Cell)
