// One forking neurite, whose diameter is either the library's or the model's own.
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

struct ThickNeurites {
  float diameter = 0;
  neurite::Mechanics<Neuron, Neurite> mechanics;
  neurite::Growth dendrite{.reach = 20, .forking = 0.1};
  halo::Observable thinnest, thickest, tips;

  void parameters(halo::Parameters& parameters) {
    parameters.add("diameter", diameter, {0, 10}, "of every segment; 0 leaves it to the library");
  }

  void setup(halo::World& world) {
    world.size = {100, 100, 100};
    mechanics.tapers = diameter == 0;
    mechanics.setup(world);
    thinnest = world.min("thinnest");
    thickest = world.max("thickest");
    tips = world.max("tips");
  }

  void populate(halo::Plot& plot) const { plot.add(Neuron{}, {50, 50, 50}); }

  void step(halo::Self<Neuron> self) const {
    mechanics.move(self);
    if (self.step() == 0) dendrite.start<Neurite>(self, {1, 0, 0});
  }

  void step(halo::Self<Neurite> self) const {
    if (diameter > 0) self->segment.diameter = diameter;
    mechanics.move(self, [&] { return dendrite.grow(self); });
    self.observe(thinnest, self->segment.diameter);
    self.observe(thickest, self->segment.diameter);
    self.observe(tips, self->segment.tips);
  }
};

HALO_MODEL(ThickNeurites, Neuron, Neurite)
