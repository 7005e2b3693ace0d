// Two cell bodies of diameter 20, whose centres start 9 apart.
#include "neurons.hpp"

struct TwoSomata {
  neurite::Mechanics<Neuron, Neurite> mechanics;
  halo::Observable left, right;

  void parameters(halo::Parameters& p) {
    p.add("largest_soma", mechanics.largest_soma, {1, 100}, "of Mechanics");
  }
  void setup(halo::World& world) {
    world.size = {100, 100, 100};
    mechanics.setup(world);
    left = world.min("left");
    right = world.max("right");
  }
  void populate(halo::Plot& plot) const {
    for (const double x : {45.5, 54.5})
      if (plot.contains({x, 50, 50})) plot.add(Neuron{{.diameter = 20}}, {x, 50, 50});
  }
  void step(halo::Self<Neuron> self) const {
    mechanics.move(self);
    self.observe(left, self.position().x);
    self.observe(right, self.position().x);
  }
  void step(halo::Self<Neurite> self) const {
    mechanics.move(self, [] { return halo::Vec3{}; });
  }
};

HALO_MODEL(TwoSomata, Neuron, Neurite)
