// Two layers of neurons wire up: axons climb from the lower to the upper one, branch there, and make
// synapses.
#include <halo/neurite.hpp>

namespace neurite = halo::neurite;
using neurite::Synapse;

struct Neuron {
  neurite::Soma soma;
  bool upper = false;
  HALO_VISIBLE(soma)
  HALO_PRIVATE(upper)
};

struct Neurite {
  neurite::Segment segment;
  neurite::Site site;
  neurite::Cone cone;
  HALO_VISIBLE(segment, site)
  HALO_PRIVATE(cone)
};

struct Network {
  static constexpr double area_per_neuron = 200, height = 240, lower_layer = 45, upper_layer = 175;

  int neurons = 400, dendrites = 5;
  double attraction = 0.15, side = 0, secretion = 0;
  neurite::Growth dendrite{.reach = 40, .forking = 0.012};
  neurite::Growth axon{.type = neurite::Type::axon, .speed = 1, .reach = 220};
  neurite::Growth arbor{.type = neurite::Type::axon, .speed = 1, .waver = 0.3, .forking = 0.015};
  neurite::Synaptogenesis synaptogenesis;
  neurite::Mechanics<Neuron, Neurite> mechanics;
  halo::Grid cue;
  halo::Observable synapses, growth_cones;

  void parameters(halo::Parameters& parameters) {
    parameters.add("neurons", neurons, {20, 1e8}, "in both layers together");
    parameters.add("dendrites", dendrites, {0, 7}, "of each neuron");
    parameters.add("dendrite_reach", dendrite.reach, {5, 100}, "in micrometres");
    parameters.add("axon_reach", axon.reach, {5, 300}, "in micrometres");
    parameters.add("forking", arbor.forking, {0, 0.03},
                   "the chance in a step that an axon forks in the upper layer");
    parameters.add("attraction", attraction, {0, 1}, "how strongly axons turn up the cue");
    parameters.add("synapse_chance", synaptogenesis.chance, {0, 1},
                   "that an axon beside a dendrite connects");
  }

  void setup(halo::World& world) {
    side = std::round(halo::sqrt(neurons * area_per_neuron / 2));
    world.size = {side, side, height};
    world.walls = {halo::Wall::periodic, halo::Wall::periodic, halo::Wall::closed};
    world.plot_side = height;
    mechanics.setup(world);
    world.message<neurite::Offer>();
    const int across = static_cast<int>(side / 20);
    secretion = 20 / ((side / across) * (side / across));  // a mass of 400, in voxels that are 20 high
    cue =
        world.grid({.name = "cue",
                    .voxels = {across, across, 12},
                    .diffusion = 50,
                    .decay = 0.02,
                    .walls = {halo::GridWall::periodic, halo::GridWall::periodic, halo::GridWall::no_flux}});
    synapses = world.count("synapses");
    growth_cones = world.count("growth_cones");
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(neurons); left > 0; --left) {
      const bool upper = left % 2 == 0;
      halo::Vec3 position = plot.random_position();
      position.z = (upper ? upper_layer : lower_layer) + plot.uniform(-15, 15);
      plot.add(Neuron{.upper = upper}, position);
    }
  }

  void step(halo::Self<Neuron> self) const {
    mechanics.move(self);
    if (self->upper) self.secrete(cue, secretion);
    if (self.step() != 0) return;
    for (int count = 0; count < dendrites; ++count) dendrite.start<Neurite>(self, self.random_direction());
    if (!self->upper) axon.start<Neurite>(self, self.random_direction());
  }

  void step(halo::lanes::Agents<Neurite> auto& self) const {
    mechanics.move(self, [&](halo::Self<Neurite> cone) {
      cone.observe(growth_cones);
      if (cone->segment.type != neurite::Type::axon) return dendrite.grow(cone);
      return (cone.concentration(cue) > 1 ? arbor : axon).grow(cone, attraction * unit(cone.gradient(cue)));
    });
    synaptogenesis.connect(self, [](halo::Self<Neurite> one, Synapse synapse) { one.give_birth(synapse); });
  }

  void step(halo::Self<Synapse> self) const {
    neurite::follow_dendrite<Neurite>(self, *self);
    self.observe(synapses);
  }
};

HALO_MODEL(Network, Neuron, Neurite, Synapse)
