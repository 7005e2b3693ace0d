// A vessel gets one injection, which the body clears within minutes. A probe nearby adds up its exposure.
#include <halo/halo.hpp>

struct Probe {
  double exposure = 0;
  HALO_PRIVATE(exposure)
};

struct Injection {
  int every = 1, at = 60;
  halo::Substance drug;
  halo::Observable exposure;

  void parameters(halo::Parameters& p) {
    p.add("every", every, {1, 1000}, "of the drug");
    p.add("at", at, {0, 1000}, "the injection's step");
  }
  void setup(halo::World& world) {
    world.size = {16, 16, 16};
    drug = world.substance(
        {.name = "drug", .voxels = 4, .diffusion = 100, .every = every, .fixed = [](halo::Vec3 centre) {
           return centre.x < 4 ? std::optional(0.0) : std::nullopt;
         }});
    world.hold(halo::at_step(at), drug,
               [](uint64_t steps_since, halo::Vec3) { return 10 * halo::exp(-0.2 * double(steps_since)); });
    exposure = world.sum("exposure");
  }
  void populate(halo::Plot& plot) const { plot.add(Probe{}, {10, 10, 10}); }
  void step(halo::Self<Probe> self) const {
    self->exposure += self.concentration(drug);
    self.observe(exposure, self->exposure);
  }
};

HALO_MODEL(Injection, Probe)
