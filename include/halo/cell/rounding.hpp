// A cell's clocks and levels are floats, which round a small change alike in every step, and so would drift.
#pragma once

#include <bit>

#include "halo/halo.hpp"

namespace halo::cell {

/// `value` plus `change`. If the nearest float would misstate the change by over a thousandth, the sum is
/// rounded up or down by chance, so that its mean is right.
inline float add_without_drift(float value, double change, Random& random) {
  const float nearest = value + static_cast<float>(change);
  const double lost = change - (double{nearest} - value);
  if (!(std::abs(lost) > std::abs(change) / 1024) || nearest <= 0x1p-100F) return nearest;
  const auto bits = std::bit_cast<uint32_t>(nearest);
  const auto other = std::bit_cast<float>(lost > 0 ? bits + 1 : bits - 1);
  return random.chance(lost / (other - nearest)) ? other : nearest;
}

}  // namespace halo::cell
