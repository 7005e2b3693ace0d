// Cells that grow at a rate. A second stage of the study adds a drug.
#include <halo/halo.hpp>

struct Cell {
  double mass = 0;
  uint64_t barcode = 0;
  HALO_PRIVATE(mass, barcode)
};

struct Staged {
  double growth = 1;
  uint64_t barcode = 0;
  bool has_drug = false;
  halo::Observable mass;

  void parameters(halo::Parameters& parameters) {
    parameters.add("growth", growth, {0, 10}, "mass in a step");
    parameters.add("barcode", barcode, {0, 1e19}, "of every cell");
    parameters.add("has_drug", has_drug, "adds a grid");
  }
  void setup(halo::World& world) {
    world.size = {10, 10, 0};
    mass = world.max("mass");
    if (has_drug)
      world.grid({.name = "drug", .voxels = {2, 2, 1}, .initial = [](halo::Vec3) { return 1.0; }});
  }
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(10); left > 0; --left)
      plot.add(Cell{.barcode = barcode}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const { self.observe(mass, self->mass += growth); }
};

HALO_MODEL(Staged, Cell)
