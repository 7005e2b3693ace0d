// A bolus, 400 long, drifts along a vessel at 1 a step. The drug advances once in 10 steps.
#include <halo/halo.hpp>

struct Probe {};

struct Bolus {
  uint64_t start = 5;
  int every = 10;
  halo::Substance drug;
  halo::Observable level;

  void parameters(halo::Parameters& p) {
    p.add("start", start, {0, 1000}, "the hold's step");
    p.add("every", every, {1, 100}, "steps between advances");
  }
  void setup(halo::World& world) {
    world.size = {1000, 100, 0};
    world.radius = 10;
    world.plot_side = 1000;
    drug = world.substance(
        {.name = "drug",
         .voxels = {200, 20, 1},
         .diffusion = 100,
         .decay = 0.1,
         .every = every,
         .fixed = [](halo::Vec3 at) { return at.y < 5 ? std::optional(0.0) : std::nullopt; }});
    world.hold(halo::at_step(start), drug, [](uint64_t steps, halo::Vec3 at) {
      return std::max(0.0, 1 - std::abs(at.x - 200 - double(steps)) / 200);
    });
    level = world.sum("level");
  }
  void populate(halo::Plot& plot) const { plot.add(Probe{}, {500, 20, 0}); }
  void step(halo::Self<Probe> self) const { self.observe(level, self.concentration(drug)); }
};

HALO_MODEL(Bolus, Probe)
