// Neurons that grow and connect, and from step 100 on retract, are pruned or release their synapses.
#include <halo/neurite.hpp>

namespace neurite = halo::neurite;
using neurite::Synapse;

struct Neuron {
  neurite::Soma soma;
  HALO_VISIBLE(soma)
};

struct Neurite {
  neurite::Segment segment;
  neurite::Site site;
  neurite::Cone cone;
  neurite::Pruning pruning{};
  bool retracts = false;
  HALO_VISIBLE(segment, site)
  HALO_PRIVATE(cone, pruning, retracts)
};

struct Arbors {
  static constexpr uint64_t turn = 100;
  enum class Fate : uint8_t { retract, prune_axons, prune_branches, release, churn, rest } fate = Fate::churn;
  neurite::Growth dendrite{.reach = 18, .forking = 0.05};
  neurite::Growth axon{.type = neurite::Type::axon, .reach = 18, .forking = 0.05};
  neurite::Mechanics<Neuron, Neurite> mechanics;
  halo::Observable axons, dendrites, branches, cones, roots, sites, synapses, length;

  void parameters(halo::Parameters& parameters) {
    parameters.add("fate", fate, {"retract", "prune_axons", "prune_branches", "release", "churn", "rest"},
                   "churn does all at random");
    parameters.add("cylinder_length", mechanics.cylinder_length, {0, 7.5}, "0 for contacts between beads");
  }

  void setup(halo::World& world) {
    world.size = {60, 40, 40};
    world.walls = halo::Wall::periodic;
    mechanics.setup(world);
    world.message<neurite::Offer>();
    neurite::declare_pruning(world);
    axons = world.count("axons");
    dendrites = world.count("dendrites");
    branches = world.sum("branches");
    cones = world.sum("cones");
    roots = world.sum("roots");
    sites = world.sum("sites");
    synapses = world.count("synapses");
    length = world.sum("length");
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(30); left > 0; --left) plot.add(Neuron{}, plot.random_position());
  }

  void step(halo::Self<Neuron> self) const {
    neurite::tend_neurites(self);
    mechanics.move(self);
    for (const halo::Id root : self->soma.neurites) self.observe(roots, bool(root));
    if (self->soma.neurites[3] || (self.step() > 3 && fate != Fate::churn)) return;
    (self.every(2) ? axon : dendrite).start<Neurite>(self, self.random_direction());
  }

  void step(halo::lanes::Agents<Neurite> auto& self) const {
    neurite::tend_segment<Neuron>(self, [](halo::Self<Neurite> cone) { cone->retracts = true; });
    mechanics.move(self, [&](halo::Self<Neurite> cone) {
      if (fate == Fate::churn && cone.chance(cone->retracts ? 0.2 : 0.05)) cone->retracts = !cone->retracts;
      return cone->retracts ? neurite::retract<Neuron>(cone, 0.5F) : dendrite.grow(cone);
    });
    neurite::Synaptogenesis{.chance = fate == Fate::release && self.step() > turn ? 0.0 : 1.0}.connect(
        self, [](halo::Self<Neurite> one, Synapse synapse) { one.give_birth(synapse); });
    self.rarely(self.each(self.every(10)), [&](halo::Self<Neurite> one) { decide_and_observe(one); });
  }

  void decide_and_observe(halo::Self<Neurite> self) const {
    neurite::Segment& segment = self->segment;
    const bool is_axon = segment.type == neurite::Type::axon;
    self.observe(is_axon ? axons : dendrites);
    self.observe(branches, segment.order > 0);
    self.observe(cones, segment.is_cone);
    self.observe(sites, !is_axon && self->site.used);
    self.observe(length, segment.length);
    if (fate == Fate::churn && self.chance(0.02)) neurite::prune(self);
    if (self.step() != turn) return;
    if (fate == Fate::retract) self->retracts = true;
    if (fate == Fate::retract && !segment.daughters[0]) segment.is_cone = true;
    if (fate == Fate::prune_axons && is_axon && segment.parent == segment.neuron) neurite::prune(self);
    if (fate == Fate::prune_branches && segment.order == 1) neurite::prune(self);
  }

  void step(halo::Self<Synapse> self) const {
    if (!neurite::tend_synapse<Neurite>(self, *self)) return;
    self.observe(synapses);
    if (fate == Fate::churn ? self.chance(0.05) : fate == Fate::release && self.step() > turn)
      neurite::release<Neurite>(self, *self);
  }
};

HALO_MODEL(Arbors, Neuron, Neurite, Synapse)
