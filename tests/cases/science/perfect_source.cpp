// A cell holds its voxel of 20 micrometres at 38, in a closed box, and meters what it gives. A probe in each
// voxel adds up what is there.
#include <halo/halo.hpp>

struct Source {
  halo::Meter meter;
  double given = 0;
  HALO_PRIVATE(meter, given)
};

struct Probe {};

struct PerfectSource {
  double micrometre = 1, diffusion = 600;
  halo::Substance oxygen;
  halo::Observable told, there;

  void parameters(halo::Parameters& p) {
    p.add("micrometre", micrometre, {1e-6, 1}, "in the model's unit");
    p.add("diffusion", diffusion, {0, 1e9}, "in square micrometres per step");
  }
  void setup(halo::World& world) {
    world.size = 8 * side() * halo::Vec3{1, 1, 1};
    world.radius = world.longest_move = side();
    oxygen = world.substance(
        {.name = "oxygen", .voxels = 8, .diffusion = diffusion * micrometre * micrometre, .metered = true});
    told = world.sum("told");
    there = world.sum("there");
  }
  void populate(halo::Plot& plot) const {
    const halo::Vec3 half = side() * halo::Vec3{0.5, 0.5, 0.5};
    plot.add(Source{}, 7 * half);
    for (const auto site : plot.lattice({.spacing = side(), .origin = half}))
      plot.add(Probe{}, site.position);
  }
  void step(halo::Self<Source> self) const {
    self->given += self.produce_towards(oxygen, 1e9, 38, self->meter);
    self.observe(told, self->given);
  }
  void step(halo::Self<Probe> self) const {
    self.observe(there, self.concentration(oxygen) * side() * side() * side());
  }

  double side() const { return 20 * micrometre; }
};

HALO_MODEL(PerfectSource, Source, Probe)
