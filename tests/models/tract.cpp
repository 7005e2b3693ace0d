// One axon, which observes how long it says that it is, and how long it is.
#include <halo/neurite.hpp>

namespace neurite = halo::neurite;

struct Neuron {
  neurite::Soma soma;
  HALO_VISIBLE(soma)
};

struct Neurite {
  neurite::Segment segment;
  neurite::Cone cone;
  HALO_VISIBLE(segment)
  HALO_PRIVATE(cone)
};

struct Tract {
  double length = 400;
  neurite::Growth axon{.type = neurite::Type::axon, .speed = 1, .reach = 200};
  neurite::Mechanics<Neuron, Neurite> mechanics;
  halo::Observable path, links, cones, children;

  void parameters(halo::Parameters& parameters) {
    parameters.add("segment_length", axon.segment_length, {1, 100}, "");
    parameters.add("forking", axon.forking, {0, 1}, "");
    parameters.add("waver", axon.waver, {0, 1}, "");
    parameters.add("length", length, {60, 1000}, "of the world, which ends at a closed wall");
  }

  void setup(halo::World& world) {
    world.size = {length, 100, 100};
    mechanics.setup(world);
    path = world.max("path");
    links = world.sum("links");
    cones = world.count("cones");
    children = world.count("children");
  }

  void populate(halo::Plot& plot) const {
    if (plot.contains({50, 50, 50})) plot.add(Neuron{}, {50, 50, 50});
  }

  void step(halo::Self<Neuron> self) const {
    mechanics.move(self);
    if (self.step() == 0) axon.start<Neurite>(self, {1, 0, 0});
  }

  void step(halo::Self<Neurite> self) const {
    mechanics.move(self, [&] {
      self.observe(cones);
      return axon.grow(self, {0.15, 0, 0});
    });
    self.observe(path, self->segment.path);
    neurite::visit_parent<Neuron>(self, [&](auto parent) { self.observe(links, parent.distance()); });
    neurite::visit_children<Neurite>(self, self->segment.daughters, [&](auto) { self.observe(children); });
  }
};

HALO_MODEL(Tract, Neuron, Neurite)
