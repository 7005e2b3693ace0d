// Fisher's front in a long channel: A -> 2 A and 2 A -> A, from a seed at the left end. It travels at 2
// sqrt(diffusion * rate).
#include <halo/halo.hpp>

struct Probe {};

struct Front {
  double diffusion = 1000, rate = 0.05, tolerance = 0.01;
  int across = 1, along = 2000;
  bool has_factor = false;
  halo::Substance a;
  halo::Observable filled, far_end;

  void parameters(halo::Parameters& p) {
    p.add("diffusion", diffusion, {0, 1e9}, "of A");
    p.add("rate", rate, {0, 100}, "of both reactions");
    p.add("tolerance", tolerance, {0, 1}, "of the solver");
    p.add("across", across, {1, 100}, "voxels along y and z");
    p.add("along", along, {1, 1e6}, "voxels along x");
    p.add("has_factor", has_factor, "a relative_diffusion of 1 everywhere");
  }
  void setup(halo::World& world) {
    world.size = {20.0 * along, 20.0 * across, 20.0 * across};
    world.radius = 20;
    halo::SubstanceSettings settings{
        .name = "a", .voxels = {along, across, across}, .diffusion = diffusion, .tolerance = tolerance};
    settings.initial = [](halo::Vec3 at) { return at.x < 100 ? 1.0 : 0.0; };
    if (has_factor) settings.relative_diffusion = [](halo::Vec3) { return 1.0; };
    a = world.substance(settings);
    world.reaction({.name = "birth", .reactants = {a}, .products = {a, a}, .rate = rate});
    world.reaction({.name = "crowding", .reactants = {a, a}, .products = {a}, .rate = rate});
    filled = world.sum("filled");
    far_end = world.sum("far_end");
  }
  void populate(halo::Plot& plot) const {
    for (const auto site : plot.lattice({.spacing = {20, 1e6, 1e6}, .origin = {10, 10, 10}}))
      plot.add(Probe{}, site.position);
  }
  void step(halo::Self<Probe> self) const {
    self.observe(filled, 20 * self.concentration(a));
    if (self.position().x > 20.0 * (along - 1)) self.observe(far_end, self.concentration(a));
  }
};

HALO_MODEL(Front, Probe)
