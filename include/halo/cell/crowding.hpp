// How much of a disc its neighbours cover, for contact inhibition in a flat world.
#pragma once

#include "halo/cell/mechanics.hpp"

namespace halo::cell {

/// Shares of a cell's outline and of its area, from 0 to 1.
struct Freedom {
  double outline = 1, area = 1;
};

/// Two discs that overlap meet along their common chord. Each loses that length of its outline, and the area
/// beyond it. These are the measures of OpenVT's monolayer. They are worked out only in steps that ask for
/// them.
class Crowding {
 public:
  template <class Kind, class Other = Kind>
  void add(World& world) {
    if (sum_.index == detail::unlisted) sum_ = world.pair_sum({.largest_term = 2});
    world.add_term(sum_, [](const Pair<Kind, Other>& pair) {
      const double own = radius_of(pair.self), other = radius_of(pair.other), d = pair.distance;
      if (d >= own + other) return Vec3{};
      if (d <= other - own) return Vec3{1, 1, 0};
      // Of half the angle that the chord spans at the cell's centre.
      const double cosine = std::clamp((d * d + own * own - other * other) / (2 * d * own), -1.0, 1.0);
      const double sine = sqrt(1 - cosine * cosine);
      return Vec3{sine, halo::acos(cosine) - cosine * sine, 0} / pi;
    });
  }

  template <class Kind>
  Freedom freedom(const Agent<Kind>& self) const {
    const Vec3 covered = self.sum(sum_).vector;
    return {std::max(1 - covered.x, 0.0), std::max(1 - covered.y, 0.0)};
  }

 private:
  PairSum sum_;
};

}  // namespace halo::cell
