// The part of space that a search for neighbours covers.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "step/simd.hpp"

namespace halo {

/// The space in which a block's agents can have neighbours.
struct Window {
  Vec3 centre, half;
  Vec3 period;  ///< as Domain::period()
  /// Axes on which the window could meet itself round a periodic wall. The cells do not divide them.
  std::array<bool, 3> collapsed{};

  /// A ghost may claim to be anywhere. If this holds, it has a cell.
  bool contains(Vec3 at) const {
    const auto within = [](double difference, double its_period, double its_half) {
      return int{std::min(std::abs(difference), std::abs(its_period - std::abs(difference))) <= its_half};
    };
    return within(at.x - centre.x, period.x, half.x) & within(at.y - centre.y, period.y, half.y) &
           within(at.z - centre.z, period.z, half.z);
  }
  Window widened(double margin) const {
    return {centre, half + Vec3{margin, margin, margin}, period, collapsed};
  }
  /// Both must have been widened from the same window.
  bool holds(const Window& other) const {
    return half.x >= other.half.x && half.y >= other.half.y && half.z >= other.half.z;
  }
};

}  // namespace halo
