// A steady substance has a source of 1 and a decay of 1, and makes more of itself: by a reaction, or as less
// decay.
#include <halo/halo.hpp>

struct Probe {};

struct SteadyChain {
  bool reacts = true;
  halo::Substance a;
  halo::Observable level;

  void parameters(halo::Parameters& p) {
    p.add("reacts", reacts, "A -> 2 A at 0.99; otherwise the decay is less by 0.99");
  }
  void setup(halo::World& world) {
    world.size = {4, 4, 4};
    a = world.substance({.name = "a",
                         .voxels = 4,
                         .diffusion = 1,
                         .decay = reacts ? 1 : 0.01,
                         .time_step = 1000,
                         .steady = true,
                         .source = [](halo::Vec3) { return 1.0; }});
    if (reacts) world.reaction({.name = "feedback", .reactants = {a}, .products = {a, a}, .rate = 0.99});
    level = world.sum("level");
  }
  void populate(halo::Plot& plot) const { plot.add(Probe{}, {1.5, 1.5, 1.5}); }
  void step(halo::Self<Probe> self) const { self.observe(level, self.concentration(a)); }
};

HALO_MODEL(SteadyChain, Probe)
