// Two cells of the cell library, 10 apart, in a model that also has the neurite library's Mechanics.
#include <halo/cell.hpp>

#include "neurons.hpp"

struct Glia {
  halo::cell::Body body;
  HALO_VISIBLE(body)
};

struct Mixed {
  bool radius_first = false;
  halo::cell::Mechanics cells;
  neurite::Mechanics<Neuron, Neurite> neurons;
  halo::Observable left, right;

  void parameters(halo::Parameters& p) {
    p.add("radius_first", radius_first, "world.radius is set before the libraries' calls");
  }
  void setup(halo::World& world) {
    world.size = {100, 100, 100};
    if (radius_first) world.radius = 27;
    cells.add<Glia>(world, halo::cell::Contact{});
    neurons.setup(world);
    if (!radius_first) world.radius = 27;
    left = world.min("left");
    right = world.max("right");
  }
  void populate(halo::Plot& plot) const {
    for (const double x : {45, 55})
      if (plot.contains({x, 50, 50})) plot.add(Glia{}, {x, 50, 50});
  }
  void step(halo::Self<Glia> self) const {
    self.move_by(0.1 * cells.velocity(self));
    self.observe(left, self.position().x);
    self.observe(right, self.position().x);
  }
  void step(halo::Self<Neuron> self) const { neurons.move(self); }
  void step(halo::Self<Neurite> self) const {
    neurons.move(self, [] { return halo::Vec3{}; });
  }
};

HALO_MODEL(Mixed, Glia, Neuron, Neurite)
