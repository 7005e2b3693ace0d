// Synapses, from a segment of an axon to a segment of another neuron's dendrite. The segments' kind needs a
// visible field `site`.
//
// Every few steps, each finished segment of an axon that has no synapse makes an offer to the nearest free
// dendrite. That takes one of its offers at random, and sends it back. So a segment has at most one synapse,
// and only one agent decides on each.
#pragma once

#include "halo/detail/lottery.hpp"
#include "halo/neurite/segment.hpp"

namespace halo::neurite {

struct Site {
  bool used = false;  ///< the segment has its synapse, or is an axon's that has released one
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
  double chance = 1;   ///< that an axon's segment makes offers at all
  /// An answer takes two steps, and a search costs far more than the rest of a segment's rule.
  static constexpr uint64_t steps_between_offers = 4;

  /// A segment calls it in every step. A dendrite's gets the synapse that it has just made, to give birth to.
  template <class Kind>
  std::optional<Synapse> connect(Agent<Kind>& self) const {
    const Segment& segment = self->segment;
    const Inbox<Offer> offers = self.template messages<Offer>();
    if (segment.type == Type::axon && !offers.empty()) self->site.used = true;
    if (segment.is_cone || self->site.used) return {};
    if (segment.type == Type::axon) {
      // The draw depends only on the id and the seed, so it is the same in every step.
      if (self.step_for_pacing() % halo::detail::checked_period(steps_between_offers) == 0 &&
          Random(self.id(), self.seed()).chance(chance))
        offer(self);
      return {};
    }
    detail::Lottery<Received<Offer>> in_reach;
    for (const Received<Offer> offer : offers) {
      if (self.find(offer.sender())) in_reach.enter(self, offer);
    }
    if (!in_reach.winner()) return {};
    const Received<Offer> taken = *in_reach.winner();
    self->site.used = true;
    self.send(*self.find(taken.sender()), Offer{taken->neuron, taken->path});
    return Synapse{taken->neuron, segment.neuron, taken.sender(), self.id(), taken->path, segment.path};
  }

  /// The same for a rule on lanes. It calls made(the dendrite's Self, synapse).
  void connect(auto& self, auto made) const {
    const auto may_offer =
        (self->segment.type == Type::axon) &
        self.each(self.step_for_pacing() % halo::detail::checked_period(steps_between_offers) == 0);
    self.rarely((!self->site.used) & (may_offer | self.has_messages()), [&](auto& one) {
      if (const auto synapse = connect(one)) made(one, *synapse);
    });
  }

 private:
  template <class Kind>
  void offer(Agent<Kind>& self) const {
    detail::Lottery<Neighbour<Kind>> nearest;
    double least = range;
    for (const Neighbour<Kind> other : self.neighbours(range)) {
      const bool free = other->segment.type != Type::axon && !other->segment.is_cone && !other->site.used;
      if (!free || other->segment.neuron == self->segment.neuron || other.distance() > least) continue;
      if (other.distance() < least) nearest = {};
      least = other.distance();
      nearest.enter(self, other);
    }
    if (nearest.winner()) self.send(*nearest.winner(), Offer{self->segment.neuron, self->segment.path});
  }
};

/// Keeps a synapse on its dendrite. It is one step behind, so it moves no farther than a segment does.
template <class SegmentKind, class Kind>
void follow_dendrite(Agent<Kind>& self, const Synapse& synapse) {
  const Vec3 offset = linked<SegmentKind>(self, synapse.dendrite).offset();
  self.move_by(AbsorbingWalls(self.world()).stopped(self, offset));
}

}  // namespace halo::neurite
