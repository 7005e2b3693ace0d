// Neurites that retract, branches that are pruned, and synapses that end. The segments' kind needs a field
// `pruning`.
//
// Only a tip ever dies. It tells its parent, which drops the link in the next step before it would follow it.
// So no link breaks, and every saved step holds whole trees.
#pragma once

#include "halo/neurite/growth_cone.hpp"
#include "halo/neurite/synapse.hpp"

namespace halo::neurite {

/// A segment that is `cut` has yet to tell its daughters. One that is `withering` dies once it has none.
enum class Pruning : uint8_t { intact, cut, withering };

struct Notice {
  enum class Of : uint8_t { retracted_child, pruned_child, cut_parent, ended_synapse } of{};
  HALO_FIELDS(of)
};

inline void declare_pruning(World& world) { world.message<Notice>(); }

/// Removes a segment and all that lies beyond it: from the tips inwards, one link a step.
template <class Kind>
void prune(Agent<Kind>& self) {
  if (self->pruning == Pruning::intact) self->pruning = Pruning::cut;
}

/// Ends a segment that has no daughters. In the rest of its rule it neither grows nor connects.
template <class SomaKind, class Kind>
void remove_tip(Agent<Kind>& self, Notice::Of cause) {
  visit_parent<SomaKind>(self, [&](const auto& parent) { self.send(parent, Notice{cause}); });
  self->segment.is_cone = false;
  if constexpr (requires { self->site.used; }) self->site.used = true;
  self.die();
}

/// One step back, in place of Growth::grow. The cone regains that much reach. When its segment is used up,
/// the parent becomes a cone, unless it has another daughter. Returns how far it moves, for Mechanics::move.
template <class SomaKind, class Kind>
Vec3 retract(Agent<Kind>& self, float speed) {
  Segment& segment = self->segment;
  if (self->cone.full_length > 0 && speed > std::max(self->cone.full_length, 1.001F * segment.length))
    throw std::range_error(
        "a neurite retracts by at most a segment in a step: lower the speed, or raise segment_length");
  // A segment goes in a whole step. What is left after its last full one takes another by chance, so that the
  // mean speed is right.
  if (segment.length <= speed || (segment.length < 2 * speed && self.chance(2 - segment.length / speed))) {
    remove_tip<SomaKind>(self, Notice::Of::retracted_child);
    return {};
  }
  segment.length -= speed;
  self->cone.reach += speed;
  const Vec3f before = std::exchange(segment.shaft, at_most(segment.shaft, segment.length));
  return widen(segment.shaft - before);
}

/// Takes the children that have died out of a list, and leaves no gap.
template <class Kind>
void drop_dead_children(Agent<Kind>& self, auto& children) {
  auto end = children.end();
  for (const Received<Notice> notice : self.template messages<Notice>()) {
    if (notice->of == Notice::Of::retracted_child || notice->of == Notice::Of::pruned_child)
      end = std::remove(children.begin(), end, notice.sender());
  }
  std::fill(end, children.end(), Id{});
}

/// A cell body calls it in every step, before Mechanics::move.
template <class Kind>
void tend_neurites(Agent<Kind>& self) {
  drop_dead_children(self, self->soma.neurites);
}

/// A segment calls it in every step, before Mechanics::move; also on lanes. If its last daughter has
/// retracted it is a cone again, and `on_cone` is called with its Self.
template <class SomaKind>
void tend_segment(auto& self, auto on_cone) {
  self.rarely(self.has_messages() | (self->pruning != Pruning::intact), [&]<class Kind>(Agent<Kind>& one) {
    Segment& segment = one->segment;
    bool has_lost_cone = false;
    for (const Received<Notice> notice : one.template messages<Notice>()) {
      has_lost_cone |= notice->of == Notice::Of::retracted_child;
      if (notice->of == Notice::Of::cut_parent) prune(one);
      if constexpr (requires { one->site.used; }) one->site.used &= notice->of != Notice::Of::ended_synapse;
    }
    drop_dead_children(one, segment.daughters);
    if (one->pruning == Pruning::cut) {
      one->pruning = Pruning::withering;
      visit_children<Kind>(one, segment.daughters,
                           [&](const auto& daughter) { one.send(daughter, Notice{Notice::Of::cut_parent}); });
    }
    if (segment.daughters[0]) return;
    if (one->pruning == Pruning::withering) return remove_tip<SomaKind>(one, Notice::Of::pruned_child);
    if (!has_lost_cone) return;
    segment.is_cone = true;
    on_cone(one);
  });
}

/// Ends a synapse. Its dendrite's segment can then take another.
template <class SegmentKind, class Kind>
void release(Agent<Kind>& self, const Synapse& synapse) {
  if (const auto dendrite = self.template find<SegmentKind>(synapse.dendrite))
    self.send(*dendrite, Notice{Notice::Of::ended_synapse});
  self.die();
}

/// In place of follow_dendrite. The synapse ends if either of its segments has gone, or the axon's is no
/// longer a neighbour. The segment that is left can then make another. Returns whether it lasts.
template <class SegmentKind, class Kind>
bool tend_synapse(Agent<Kind>& self, const Synapse& synapse) {
  const Found<SegmentKind> axon = self.template find<SegmentKind>(synapse.axon);
  const bool lasts = axon && self.template find<SegmentKind>(synapse.dendrite);
  lasts ? follow_dendrite<SegmentKind>(self, synapse) : release<SegmentKind>(self, synapse);
  if (axon && !lasts) self.send(*axon, Notice{Notice::Of::ended_synapse});
  return lasts;
}

}  // namespace halo::neurite
