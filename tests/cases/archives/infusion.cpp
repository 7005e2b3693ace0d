// Cells take up a drug that comes through a vessel, for `length` steps in every 50, from step 20 on.
#include <halo/halo.hpp>

struct Cell {
  double exposure = 0;
  HALO_PRIVATE(exposure)
};

struct Infusion {
  uint64_t length = 5;
  halo::Substance drug;
  halo::Observable exposure;

  void parameters(halo::Parameters& parameters) {
    parameters.add("length", length, {0, 100}, "of the infusion");
  }

  void setup(halo::World& world) {
    world.size = {20, 20, 20};
    world.longest_move = 1;
    drug = world.substance({.name = "drug", .voxels = 5, .diffusion = 50, .fixed = [](halo::Vec3 at) {
                              return at.x < 4 ? std::optional(0.0) : std::nullopt;
                            }});
    world.hold(halo::at_step(20).every(50, 3), drug,
               [this](uint64_t since, halo::Vec3) { return since < length ? 10.0 : 0.0; });
    exposure = world.sum("exposure");
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(50); left > 0; --left) plot.add(Cell{}, plot.random_position());
  }

  void step(halo::Self<Cell> self) const {
    self->exposure += self.concentration(drug);
    self.observe(exposure, self->exposure);
  }
};

HALO_MODEL(Infusion, Cell)
