// A drug in a well-mixed dish binds to the matrix by Freundlich's law, which has a root, and comes off again.
#include <halo/halo.hpp>

struct Probe {};

struct Sorption {
  int sub_steps = 0;
  halo::Substance drug, bound;
  halo::Observable level;

  void parameters(halo::Parameters& p) { p.add("sub_steps", sub_steps, {0, 10000}, "0 has them chosen"); }
  void setup(halo::World& world) {
    world.size = {4, 0, 0};
    const auto substance = [&](const char* name, double first) {
      return world.substance({.name = name,
                              .voxels = {4, 1, 1},
                              .diffusion = 0.1,
                              .sub_steps = sub_steps,
                              .initial = [=](halo::Vec3) { return first; }});
    };
    drug = substance("drug", 0.2), bound = substance("bound", 1);
    world.reaction(
        {.name = "binding", .reactants = {drug}, .products = {bound}, .law = [](std::span<const double> c) {
           return halo::sqrt(c[0]);
         }});
    world.reaction({.name = "release", .reactants = {bound}, .products = {drug}, .rate = 0.1});
    level = world.sum("level");
  }
  void populate(halo::Plot& plot) const {
    if (plot.contains({0.5, 0, 0})) plot.add(Probe{}, {0.5, 0, 0});
  }
  void step(halo::Self<Probe> self) const { self.observe(level, self.concentration(drug)); }
};

HALO_MODEL(Sorption, Probe)
