// One puff spreads on a flat grid with voxels of side 1. Probes sit at the centres of its voxel and the next.
#include <halo/halo.hpp>

struct Probe {
  bool is_source = false;
  HALO_PRIVATE(is_source)
};

struct Puff {
  int sub_steps = 0;
  halo::Grid signal;
  halo::Observable here, beside;

  void parameters(halo::Parameters& p) { p.add("sub_steps", sub_steps, {0, 100}, "0 has them chosen"); }
  void setup(halo::World& world) {
    world.size = {100, 100, 0};
    signal = world.grid({.name = "signal",
                         .voxels = {100, 100, 1},
                         .diffusion = 1,
                         .sub_steps = sub_steps,
                         .initial = [](halo::Vec3 at) { return at.x == 50.5 && at.y == 50.5 ? 1.0 : 0.0; }});
    here = world.sum("here");
    beside = world.sum("beside");
  }
  void populate(halo::Plot& plot) const {
    if (plot.contains({50.5, 50.5, 0})) plot.add(Probe{true}, {50.5, 50.5, 0});
    if (plot.contains({51.5, 50.5, 0})) plot.add(Probe{false}, {51.5, 50.5, 0});
  }
  void step(halo::Self<Probe> self) const {
    self.observe(self->is_source ? here : beside, self.concentration(signal));
  }
};

HALO_MODEL(Puff, Probe)
