// 60 neurons each grow five dendrites and an axon. The axons may retract for a few steps, 30 steps after they
// start.
#include "neurons.hpp"

struct Wiring {
  uint64_t dendrites_at = 0, axons_at = 150, retraction = 0;
  neurite::Growth dendrite{.reach = 40, .forking = 0.012};
  neurite::Growth axon{.type = neurite::Type::axon, .reach = 120};
  neurite::Mechanics<Neuron, Neurite> mechanics;
  halo::Observable synapses, far_synapses, far_segments, beside_free_dendrite;

  void parameters(halo::Parameters& p) {
    p.add("dendrites_at", dendrites_at, {0, 1e6}, "the step in which they start");
    p.add("axons_at", axons_at, {0, 1e6}, "the step in which they start");
    p.add("retraction", retraction, {0, 1e6}, "for how many steps the axons retract");
    p.add("cylinder_length", mechanics.cylinder_length, {0, 10}, "of Mechanics");
    p.add("segment_length", dendrite.segment_length, {0, 10}, "of both sorts");
  }
  void setup(halo::World& world) {
    axon.segment_length = dendrite.segment_length;
    world.size = {80, 80, 80};
    world.walls = halo::Wall::periodic;
    mechanics.setup(world);
    world.message<neurite::Offer>();
    neurite::declare_pruning(world);
    synapses = world.count("synapses");
    far_synapses = world.count("far_synapses");
    far_segments = world.count("far_segments");
    beside_free_dendrite = world.count("beside_free_dendrite");
  }
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(60); left > 0; --left) plot.add(Neuron{}, plot.random_position());
  }
  void step(halo::Self<Neuron> self) const {
    neurite::tend_neurites(self);
    mechanics.move(self);
    for (int n = 0; n < 5 && self.step() == dendrites_at; ++n)
      dendrite.start<Neurite>(self, self.random_direction());
    if (self.step() == axons_at) axon.start<Neurite>(self, self.random_direction());
  }
  void step(halo::Self<Neurite> self) const {
    const bool is_axon = self->segment.type == neurite::Type::axon;
    const bool retracts = self.step() >= axons_at + 30 && self.step() < axons_at + 30 + retraction;
    neurite::tend_segment<Neuron>(self, [](auto&) {});
    mechanics.move(self, [&] {
      return !is_axon   ? dendrite.grow(self)
             : retracts ? neurite::retract<Neuron>(self, 0.5F)
                        : axon.grow(self);
    });
    if (const auto synapse = neurite::Synaptogenesis{}.connect(self)) self.give_birth(*synapse);
    if (!is_axon || !self.every(100)) return;
    if (self->segment.path > 20) self.observe(far_segments);
    const auto is_free = [&](auto other) {
      return other->segment.type != neurite::Type::axon && !other->segment.is_cone && !other->site.used &&
             other->segment.neuron != self->segment.neuron;
    };
    if (!self->segment.is_cone && self.neighbours(2.5).any(is_free)) self.observe(beside_free_dendrite);
  }
  void step(halo::Self<Synapse> self) const {
    if (!neurite::tend_synapse<Neurite>(self, *self)) return;
    self.observe(synapses);
    if (self->axon_path > 20) self.observe(far_synapses);
  }
};

HALO_MODEL(Wiring, Neuron, Neurite, Synapse)
