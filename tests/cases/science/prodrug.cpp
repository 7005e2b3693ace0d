// A dose of a short-lived substance, of which a reaction turns a small share into a lasting one.
#include <halo/halo.hpp>

struct Probe {};

struct Prodrug {
  int sub_steps = 0;
  halo::Substance prodrug, drug;
  halo::Observable level;

  void parameters(halo::Parameters& p) { p.add("sub_steps", sub_steps, {0, 10000}, "0 has them chosen"); }
  void setup(halo::World& world) {
    world.size = {16, 16, 16};
    prodrug = world.substance(
        {.name = "prodrug", .voxels = 2, .diffusion = 1, .decay = 5, .time_step = 6, .sub_steps = sub_steps});
    drug = world.substance({.name = "drug", .voxels = 2, .diffusion = 1, .time_step = 6});
    world.reaction({.name = "activation", .reactants = {prodrug}, .products = {drug}, .rate = 0.05});
    world.change_grid(halo::at_step(2), prodrug, {{}, world.size},
                      [](double value, halo::Vec3) { return value + 100; });
    level = world.sum("level");
  }
  void populate(halo::Plot& plot) const { plot.add(Probe{}, {8, 8, 8}); }
  void step(halo::Self<Probe> self) const { self.observe(level, self.concentration(drug)); }
};

HALO_MODEL(Prodrug, Probe)
