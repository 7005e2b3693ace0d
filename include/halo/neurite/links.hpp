// Links that pull and cannot break, and contacts that push. Motion is overdamped, so a force is a move per
// step.
#pragma once

#include <stdexcept>

#include "halo/lanes.hpp"

namespace halo::neurite {

/// The agent at the other end of a link.
template <class Other, class Kind>
Neighbour<Other> linked(const Agent<Kind>& self, Id id) {
  const auto other = self.template find<Other>(id);
  if (!other) throw std::logic_error("a link has broken");
  return *other;
}

/// The springs that hold one agent in one step, or with Real on lanes, each of several.
template <class Real>
class Springs {
 public:
  /// The other end is at `offset`, and would be at `at_rest` if nothing pulled.
  void add(const Vector<Real>& offset, const decltype(narrow(Vector<Real>()))& at_rest) {
    stretch_ += offset - widen(at_rest);
    longest_squared_ = lanes::max(longest_squared_, dot(offset, offset));
  }

  Vector<Real> pull(double stiffness) const { return stiffness * stretch_; }

  /// Shortens a move. Each end of a link may use half of what the link lacks of `longest_link`, so not even
  /// both together can make it longer. Keep that below world.radius, and the two ends always find each other.
  Vector<Real> allowed(const Vector<Real>& move, double longest_link, double longest_move) const {
    const Real slack = longest_link - lanes::sqrt(longest_squared_);
    return at_most(move, lanes::clamp(slack / 2, 0.0, longest_move));
  }

 private:
  Vector<Real> stretch_;
  Real longest_squared_ = 0;
};
using Links = Springs<double>;

/// For a term of a pair sum: the push on a ball from another, if their centres are nearer than `touching`.
auto push(const auto& pair, const auto& touching, float stiffness) {
  const auto per_length =
      stiffness * lanes::min(pair.distance - lanes::convert<float>(touching), 0.0F) / pair.distance;
  return lanes::where(pair.distance > 0, per_length, 0) * pair.offset;
}

/// For World::extent. It is a hair more than half of `touching`, so that rounding leaves out no pair that
/// pushes.
inline float extent(float diameter, float clearance) { return (diameter + clearance) * 0.5001F; }

}  // namespace halo::neurite
