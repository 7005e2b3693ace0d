// Links that pull and cannot break, and contacts that push. Motion is overdamped, so a force is a move per
// step.
#pragma once

#include <stdexcept>

#include "halo/halo.hpp"

namespace halo::neurite {

/// The agent at the other end of a link.
template <class Other, class Kind>
Neighbour<Other> linked(const Agent<Kind>& self, Id id) {
  const auto other = self.template find<Other>(id);
  if (!other) throw std::logic_error("a link has broken");
  return *other;
}

/// The springs that hold one agent in one step.
class Links {
 public:
  /// The other end is at `offset`, and would be at `at_rest` if nothing pulled.
  void add(Vec3 offset, Vec3f at_rest) {
    stretch_ += offset - widen(at_rest);
    longest_squared_ = std::max(longest_squared_, dot(offset, offset));
  }

  Vec3 pull(double stiffness) const { return stiffness * stretch_; }

  /// Shortens a move. Each end of a link may use half of what the link lacks of `longest_link`, so not even
  /// both together can make it longer. Keep that below world.radius, and the two ends always find each other.
  Vec3 allowed(Vec3 move, double longest_link, double longest_move) const {
    const double slack = longest_link - sqrt(longest_squared_);
    return at_most(move, std::clamp(slack / 2, 0.0, longest_move));
  }

 private:
  Vec3 stretch_;
  double longest_squared_ = 0;
};

/// For a term of a pair sum: the push on a ball from another, if their centres are nearer than `touching`.
inline Vec3f push(const auto& pair, float touching, float stiffness) {
  const float per_length = stiffness * std::min(pair.distance - touching, 0.0F) / pair.distance;
  return (pair.distance > 0 ? per_length : 0) * pair.offset;
}

}  // namespace halo::neurite
