// Forces: whatever touches pushes, and links pull. Motion is overdamped, so a force is a move per step.
#pragma once

#include <stdexcept>

#include "tissue.hpp"

namespace cortex {

inline constexpr float largest_soma = 7.5;
inline constexpr float thickest_segment = 1.5;
/// Membranes repel from this far apart.
inline constexpr float clearance = 0.5;
inline constexpr float contact_stiffness = 0.2F;
inline constexpr double link_stiffness = 0.2;
/// No link ever gets longer. It is less than the radius, so its two ends always find each other.
inline constexpr double longest_link = 7.5;

template <class Kind, class Other>
constexpr auto contact_push = [](const halo::Pair<Kind, Other, float>& pair) {
  const float touching = (pair.self.diameter + pair.other.diameter) / 2 + clearance;
  const float per_length = contact_stiffness * std::min(pair.distance - touching, 0.0F) / pair.distance;
  return (pair.distance > 0 ? per_length : 0) * pair.offset;
};

inline halo::PairSum add_contacts(halo::World& world) {
  const halo::PairSum sum = world.pair_sum({.largest_term = 2, .antisymmetric = true});
  world.add_term(sum, contact_push<Soma, Soma>, largest_soma + clearance);
  world.add_term(sum, contact_push<Soma, Segment>, (largest_soma + thickest_segment) / 2 + clearance);
  world.add_term(sum, contact_push<Segment, Segment>, thickest_segment + clearance);
  return sum;
}

/// The agent at the other end of a link.
template <class Other, class Kind>
halo::Neighbour<Other> linked(Self<Kind> self, Id id) {
  const auto other = self.template find<Other>(id);
  if (!other) throw std::logic_error("a link has broken");
  return *other;
}

/// The springs that hold one agent.
class Links {
 public:
  /// The other end is at `offset`, and would be at `at_rest` if nothing pulled.
  void add(Vec3 offset, Vec3f at_rest) {
    stretch_ += offset - widen(at_rest);
    longest_squared_ = std::max(longest_squared_, dot(offset, offset));
  }

  Vec3 pull() const { return link_stiffness * stretch_; }

  /// Each end of a link may use half of its slack, so not even both together can break it.
  Vec3 allowed(Vec3 move) const {
    const double slack = longest_link - halo::sqrt(longest_squared_);
    return at_most(move, std::clamp(slack / 2, 0.0, longest_move));
  }

 private:
  Vec3 stretch_;
  double longest_squared_ = 0;
};

}  // namespace cortex
