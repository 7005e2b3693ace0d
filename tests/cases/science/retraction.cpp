// Neurons that lie far apart each grow one neurite for 400 steps, and then retract it.
#include "neurons.hpp"

struct Retraction {
  float speed = 0.5;
  bool absorbing = false;
  double height = 1000;
  neurite::Growth growth{.reach = 1000};
  neurite::Mechanics<Neuron, Neurite> mechanics;
  halo::Observable length;

  void parameters(halo::Parameters& p) {
    p.add("speed", speed, {0, 2}, "of retraction");
    p.add("growth_speed", growth.speed, {0, 2}, "before that");
    p.add("absorbing", absorbing, "the walls");
    p.add("height", height, {0, 1000}, "of the world");
  }
  void setup(halo::World& world) {
    world.size = {5000, 4000, height};
    world.plot_side = 5000;
    if (absorbing) world.walls = halo::Wall::absorbing;
    mechanics.setup(world);
    neurite::declare_pruning(world);
    length = world.sum("length");
  }
  void populate(halo::Plot& plot) const {
    for (const auto site : plot.lattice({.spacing = 1000, .origin = {500, 500, height / 2}}))
      plot.add(Neuron{}, site.position);
  }
  void step(halo::Self<Neuron> self) const {
    neurite::tend_neurites(self);
    mechanics.move(self);
    if (self.step() == 0) growth.start<Neurite>(self, self.random_heading());
  }
  void step(halo::Self<Neurite> self) const {
    self.observe(length, self->segment.length / 20);  // there are 20 neurons
    neurite::tend_segment<Neuron>(self, [](auto&) {});
    mechanics.move(
        self, [&] { return self.step() < 400 ? growth.grow(self) : neurite::retract<Neuron>(self, speed); });
  }
};

HALO_MODEL(Retraction, Neuron, Neurite)
