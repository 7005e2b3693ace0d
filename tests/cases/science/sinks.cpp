// A substance comes in through one wall, and four metered sinks in a row take it.
#include <halo/halo.hpp>

struct Sink {
  int number = 0;
  halo::Meter meter;
  HALO_PRIVATE(number, meter)
};

struct Sinks {
  double clearance = 1e8;
  halo::Substance drug;
  std::array<halo::Observable, 4> taken;

  void parameters(halo::Parameters& p) { p.add("clearance", clearance, {0, 1e12}, "of each sink"); }
  void setup(halo::World& world) {
    world.size = {400, 400, 400};
    world.radius = 25;
    world.longest_move = 1;
    drug = world.substance({.name = "drug",
                            .voxels = 20,
                            .diffusion = 1000,
                            .sub_steps = 1,
                            .faces = {{halo::Face::x_low, halo::GridWall::fixed, 1}},
                            .metered = true});
    for (size_t n = 0; n < 4; ++n) taken[n] = world.sum("taken" + std::to_string(n));
  }
  void populate(halo::Plot& plot) const {
    int number = 0;
    for (const double x : {30, 110, 210, 310}) plot.add(Sink{.number = number++}, {x, 210, 210});
  }
  void step(halo::Self<Sink> self) const {
    self.observe(taken.at(self->number), self.consume(drug, clearance, self->meter));
  }
};

HALO_MODEL(Sinks, Sink)
