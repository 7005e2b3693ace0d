// Cells that add up the doses which they are sent, beside a grid and a substance.
#include <halo/halo.hpp>

struct Cell {
  double got = 0, cue = 0, oxygen = 0;
  HALO_PRIVATE(got, cue, oxygen)
};

struct Dose {
  double amount = 0, potency = 1;
  halo::Id donor;
  HALO_FIELDS(amount, potency, donor)
};

struct Post {
  int voxels = 4;
  halo::Grid cue;
  halo::Substance oxygen;

  void parameters(halo::Parameters& parameters) {
    parameters.add("voxels", voxels, {1, 100}, "along x and y");
  }

  void setup(halo::World& world) {
    world.size = {40, 40, 0};
    world.message<Dose>();
    cue = world.grid(
        {.name = "cue", .voxels = {voxels, voxels, 1}, .source = [](halo::Vec3 at) { return at.x; }});
    oxygen = world.substance({.name = "oxygen", .voxels = {4, 4, 1}, .diffusion = 1});
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(20); left > 0; --left) plot.add(Cell{}, plot.random_position());
  }

  void step(halo::Self<Cell> self) const {
    for (const auto dose : self.messages<Dose>()) self->got += dose->amount * dose->potency;
    self->cue = self.concentration(cue);
    self->oxygen = self.concentration(oxygen);
  }
};

HALO_MODEL(Post, Cell)
