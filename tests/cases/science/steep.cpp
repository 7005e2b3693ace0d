// A substance is supplied at `rate`, and cleared by Hill's law at up to twice that. It rises to 1 and stays
// there. Beside it, a cosine fades on an explicit grid.
#include <halo/halo.hpp>

struct Probe {};

struct Steep {
  double rate = 0.55, power = 8, grid_diffusion = 0;
  int sub_steps = 0;
  halo::Substance a;
  halo::Grid cue;
  halo::Observable level, wave;

  void parameters(halo::Parameters& p) {
    p.add("rate", rate, {0, 100}, "of supply");
    p.add("power", power, {0, 100}, "Hill's");
    p.add("sub_steps", sub_steps, {0, 10000}, "0 has them chosen");
    p.add("grid_diffusion", grid_diffusion, {0, 100}, "with one sub-step, and voxels of 1");
  }
  void setup(halo::World& world) {
    world.size = {16, 16, 16};
    world.plot_side = 16;
    a = world.substance(
        {.name = "a", .voxels = 4, .diffusion = 1, .sub_steps = sub_steps, .source = [this](halo::Vec3) {
           return rate;
         }});
    world.reaction({.name = "clearance", .reactants = {a}, .law = [this](std::span<const double> c) {
                      const double bound = halo::pow(c[0], power);
                      return 2 * rate * bound / (1 + bound);
                    }});
    cue = world.grid({.name = "cue",
                      .voxels = 16,
                      .diffusion = grid_diffusion,
                      .sub_steps = 1,
                      .initial = [](halo::Vec3 at) { return halo::cos(halo::pi * at.x / 16); }});
    level = world.sum("level");
    wave = world.sum("wave");
  }
  void populate(halo::Plot& plot) const { plot.add(Probe{}, {1.5, 1.5, 1.5}); }
  void step(halo::Self<Probe> self) const {
    self.observe(level, self.concentration(a));
    self.observe(wave, self.concentration(cue));
  }
};

HALO_MODEL(Steep, Probe)
