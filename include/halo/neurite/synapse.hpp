// Synapses, from a segment of an axon to a segment of another neuron's dendrite. The segments' kind needs a
// visible field `site`.
//
// When its growth cone has moved on, an axon's segment makes one offer, to the nearest free dendrite. That
// takes one of the offers that it gets. So a segment has at most one synapse, and only one agent decides on
// each.
#pragma once

#include "halo/neurite/segment.hpp"

namespace halo::neurite {

struct Site {
  bool used = false;  ///< an axon's segment has had its chance, or a dendrite's has its synapse
  HALO_VISIBLE(used)
};

/// Use it as a kind, or as a part of one. An export of that kind is then the list of connections.
struct Synapse {
  Id pre, post;                            ///< the two cell bodies
  Id axon, dendrite;                       ///< the two segments
  float axon_path = 0, dendrite_path = 0;  ///< from the cell bodies when it was made; delays follow
  HALO_FIELDS(pre, post, axon, dendrite, axon_path, dendrite_path)
};

/// Declare it in setup, with world.message<Offer>().
struct Offer {
  Id neuron;
  float path = 0;
  HALO_FIELDS(neuron, path)
};

struct Synaptogenesis {
  double range = 2.5;  ///< between the segments' far ends; at most world.radius
  double chance = 1;   ///< that an axon's segment makes its offer

  /// A segment calls it in every step. A dendrite's gets the synapse that it has just made, to give birth to.
  template <class Kind>
  std::optional<Synapse> connect(Agent<Kind>& self) const {
    const Segment& segment = self->segment;
    if (segment.is_cone || self->site.used) return {};
    if (segment.type == Type::axon) {
      self->site.used = true;
      if (self.chance(chance)) offer(self);
      return {};
    }
    const Inbox<Offer> offers = self.template messages<Offer>();
    if (offers.empty()) return {};
    const Received<Offer> taken = *offers.begin();
    self->site.used = true;
    return Synapse{taken->neuron, segment.neuron, taken.sender(), self.id(), taken->path, segment.path};
  }

  /// The same for a rule on lanes. It calls made(the dendrite's Self, synapse).
  void connect(auto& self, auto made) const {
    const auto is_free = (!self->segment.is_cone) & (!self->site.used);
    self.rarely(is_free & ((self->segment.type == Type::axon) | self.has_messages()), [&](auto& one) {
      if (const auto synapse = connect(one)) made(one, *synapse);
    });
  }

 private:
  template <class Kind>
  void offer(Agent<Kind>& self) const {
    std::optional<Neighbour<Kind>> nearest;
    for (const Neighbour<Kind> other : self.neighbours(range)) {
      const bool free = other->segment.type != Type::axon && !other->segment.is_cone && !other->site.used;
      if (!free || other->segment.neuron == self->segment.neuron) continue;
      if (!nearest || other.distance() < nearest->distance()) nearest = other;
    }
    if (nearest) self.send(*nearest, Offer{self->segment.neuron, self->segment.path});
  }
};

/// Keeps a synapse on its dendrite. It is one step behind, so it moves no farther than a segment does.
template <class SegmentKind, class Kind>
void follow_dendrite(Agent<Kind>& self, const Synapse& synapse) {
  self.move_by(linked<SegmentKind>(self, synapse.dendrite).offset());
}

}  // namespace halo::neurite
