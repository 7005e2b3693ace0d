// A drug spreads from one end of a channel, and is slowly cleared by Hill's law.
#include <halo/halo.hpp>

struct Probe {};

struct Fractional {
  double power = 1;
  int sub_steps = 0;
  halo::Substance drug;
  halo::Observable level;

  void parameters(halo::Parameters& p) {
    p.add("power", power, {0, 10}, "Hill's");
    p.add("sub_steps", sub_steps, {0, 10000}, "0 has them chosen");
  }
  void setup(halo::World& world) {
    world.size = {40, 0, 0};
    drug = world.substance({.name = "drug",
                            .voxels = {40, 1, 1},
                            .diffusion = 1,
                            .sub_steps = sub_steps,
                            .initial = [](halo::Vec3 at) { return at.x < 4 ? 1 : 0; }});
    world.reaction({.name = "clearance", .reactants = {drug}, .law = [this](std::span<const double> c) {
                      const double bound = halo::pow(c[0], power);
                      return 0.01 * bound / (1 + bound);
                    }});
    level = world.sum("level");
  }
  void populate(halo::Plot& plot) const {
    if (plot.contains({0.5, 0, 0})) plot.add(Probe{}, {0.5, 0, 0});
  }
  void step(halo::Self<Probe> self) const { self.observe(level, self.concentration(drug)); }
};

HALO_MODEL(Fractional, Probe)
