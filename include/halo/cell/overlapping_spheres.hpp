// The springs and the contact inhibition of Chaste's node-based cells: the "overlapping spheres" of Osborne
// et al., PLoS Computational Biology 13(2): e1005387, 2017.
#pragma once

#include "halo/cell/mechanics.hpp"

namespace halo::cell {

/// In a visible field `sisters`, it lets the halves of a division part slowly. Set it to {self.id()} just
/// before the division, and add each step's minutes to its age.
struct Sisters {
  Id mother;
  float age = 0;
  HALO_VISIBLE(mother, age)
};

/// A force for Mechanics. With R the sum of the radii, and x the distance less the length at rest, cells
/// approach at stiffness * R * log(1 + x / R) if x is negative, and otherwise at stiffness * x * exp(-decay *
/// x / R).
struct GeneralisedSpring {
  double stiffness = 15.0 / 60;
  double decay = 5;
  double reach = 1.5;  ///< nothing acts from this many R on; nor beyond world.radius
  /// The length at rest is R. Between sisters it grows to that from this share of R, in that time.
  double share_at_birth = 0.5, growth_minutes = 60;

  Vec3 operator()(const auto& pair) const {
    const double touching = radius_of(pair.self) + radius_of(pair.other), apart = pair.distance / touching;
    if (apart == 0 || apart >= reach) return {};
    const double rest = share_at_rest(pair.self, pair.other), stretch = apart - rest;
    const double pull = stretch < 0 ? halo::log(apart + (1 - rest)) : stretch * halo::exp(-decay * stretch);
    return stiffness * pull / apart * widen(pair.offset);
  }

 private:
  double share_at_rest(const auto& one, const auto& other) const {
    if constexpr (requires { one.sisters.mother == other.sisters.mother; }) {
      const double age = std::max(one.sisters.age, other.sisters.age);
      if (one.sisters.mother && one.sisters.mother == other.sisters.mother && age < growth_minutes)
        return share_at_birth + (1 - share_at_birth) * age / growth_minutes;
    }
    return 1;
  }
};

/// How much room a cell has. Each neighbour that overlaps it shortens its radius by half of the overlap, and
/// the mean is taken over those neighbours, or over 6 in a flat world and 12 in space if they are fewer.
class Compression {
 public:
  /// Call it once world.size is set: for each kind, and each kind that presses on it.
  template <class Kind, class Other = Kind>
  void add(World& world) {
    dimensions_ = (world.size.x > 0) + (world.size.y > 0) + (world.size.z > 0);
    if (sum_.index == detail::unlisted) sum_ = world.pair_sum({.largest_term = 1});
    world.add_term(sum_, [](const Pair<Kind, Other>& pair) {
      const double own = radius_of(pair.self), overlap = own + radius_of(pair.other) - pair.distance;
      return overlap > 0 ? Vec3{std::min(overlap / (2 * own), 1.0), 1, 0} : Vec3{};
    });
  }

  /// Its volume, or in a flat world its area, as a share of a free cell's.
  template <class Kind>
  double volume_share(const Agent<Kind>& self) const {
    const Vec3 sum = self.sum(sum_).vector;
    const double radius = 1 - sum.x / std::max<double>(sum.y, dimensions_ * (dimensions_ + 1));
    double share = 1;
    for (int axis = 0; axis < dimensions_; ++axis) share *= radius;
    return share;
  }

 private:
  PairSum sum_;
  int dimensions_ = 3;
};

}  // namespace halo::cell
