// Logistic growth as two reactions, A -> 2 A and 2 A -> A, with the same rate. It rises to 1 and stays there.
#include <halo/halo.hpp>

struct Probe {};

struct Logistic {
  double rate = 1;
  int sub_steps = 0;
  halo::Substance a;
  halo::Observable level;

  void parameters(halo::Parameters& p) {
    p.add("rate", rate, {0, 100}, "of both reactions");
    p.add("sub_steps", sub_steps, {0, 10000}, "0 has them chosen");
  }
  void setup(halo::World& world) {
    world.size = {4, 4, 4};
    a = world.substance(
        {.name = "a", .voxels = 4, .diffusion = 1, .sub_steps = sub_steps, .initial = [](halo::Vec3) {
           return 0.1;
         }});
    world.reaction({.name = "birth", .reactants = {a}, .products = {a, a}, .rate = rate});
    world.reaction({.name = "crowding", .reactants = {a, a}, .products = {a}, .rate = rate});
    level = world.sum("level");
  }
  void populate(halo::Plot& plot) const { plot.add(Probe{}, {1.5, 1.5, 1.5}); }
  void step(halo::Self<Probe> self) const { self.observe(level, self.concentration(a)); }
};

HALO_MODEL(Logistic, Probe)
