// How the rates of halo::integrate change with one variable, where no one nudge suits all equations.
//
// Beside a pole or a kink the nudge must be shorter than the way there. Rates that pass through a `float` are
// stairs, and need one that spans many of them. So nudges of all lengths are tried.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>
#include <utility>

#include "halo/math.hpp"

namespace halo::detail {

template <size_t count>
struct Slopes {
  using State = std::array<double, count>;

  State slopes{};
  State bends{};  ///< by how much each changes within the nudge
  double nudge = 0;
  double grain = 0;  ///< over a shorter way, the rates are stairs

  /// `rates_at` takes the variable, whose `value` gives `rates`. No nudge passes 0.
  static Slopes over(double nudge, double value, const State& rates, const auto& rates_at) {
    const bool is_central = std::abs(value) > nudge;
    const double away = value < 0 ? -nudge : nudge;
    const double one = value + away, other = is_central ? value - away : one + away;
    const State at_one = rates_at(one), at_other = rates_at(other);
    Slopes found{.nudge = nudge};
    for (size_t i = 0; i < count; ++i) {
      const double first = (at_one[i] - rates[i]) / (one - value);
      const double second = (at_other[i] - rates[i]) / (other - value);
      found.slopes[i] = is_central ? (first + second) / 2 : first;
      found.bends[i] = std::abs(first - second);
    }
    return found;
  }

  /// From one nudge of the variable at index `own`. It goes back to where that has been, unless 0 is in the
  /// way.
  static Slopes if_smooth(double size, double value, size_t own, const State& rates, double h,
                          const auto& rates_at) {
    double nudged = value;
    const auto rates_after_nudge = [&](double nudge) {
      nudged = value + halo::copysign(nudge, std::abs(value) > nudge ? -rates[own] : value + 0.0);
      return rates_at(nudged);
    };
    State changed = rates_after_nudge(0x1p-26 * size);
    // A clock's size says nothing of how fast the rates change with it, so its nudge follows its change.
    // For any other variable, rounding in a fast exchange would swamp so small a nudge.
    if (changed[own] == rates[own] && rates[own] != 0)
      changed = rates_after_nudge(0x1p-26 * size *
                                  std::sqrt(std::clamp(std::abs(h * rates[own]) / size, 0x1p-32, 1.0)));
    Slopes found{.grain = 0x1p-50 * std::abs(value)};
    for (size_t row = 0; row < count; ++row)
      found.slopes[row] = (changed[row] - rates[row]) / (nudged - value);
    return found;
  }

  /// With the nudge that is least in doubt: the rates are straight within it, and a shorter one agrees.
  /// Slopes below `negligible` need not. The longest nudge is a small share of `size`.
  static Slopes surest(double size, double value, const State& rates, const State& negligible,
                       const auto& rates_at) {
    constexpr double most_doubt = 0.5;
    constexpr uint64_t exponent_bits = uint64_t{0x7ff} << 52;
    const double last_place = 0x1p-53 * (value != 0 ? std::max(std::abs(value), 0x1p-100 * size) : size);
    // A power of two is added without rounding, and so alike for all the variables of a sum.
    double nudge = 0x1p-8 * std::bit_cast<double>(std::bit_cast<uint64_t>(size) & exponent_bits);
    Slopes next = over(nudge, value, rates, rates_at), best = next;
    for (double least_doubt = std::numeric_limits<double>::infinity(); nudge > 4 * last_place; nudge /= 4) {
      const Slopes own = std::exchange(next, over(nudge / 4, value, rates, rates_at));
      double doubt = 0;
      bool is_steeper = false, is_flatter = false;
      for (size_t i = 0; i < count; ++i) {
        const double slope = std::abs(own.slopes[i]) + negligible[i], bend = own.bends[i] / slope;
        const double error = std::abs(own.slopes[i] - next.slopes[i]) +
                             (own.slopes[i] != 0 ? 0x1p-53 * std::abs(rates[i]) / nudge : 0);
        const double share = bend * bend + error / slope + last_place / nudge;
        doubt = std::isnan(share) ? std::numeric_limits<double>::infinity() : std::max(doubt, share);
        const double ratio = slope / (std::abs(best.slopes[i]) + negligible[i]);
        is_steeper |= ratio > 2, is_flatter |= ratio < 1 - 2 * std::sqrt(least_doubt);
      }
      const bool is_sure = least_doubt < most_doubt;
      if (is_sure && is_steeper ? doubt < most_doubt : doubt < least_doubt && !(is_sure && is_flatter)) {
        best = own, least_doubt = doubt;
      } else if (is_sure && best.grain == 0 && (is_flatter || doubt > most_doubt)) {
        best.grain = 4 * nudge;
      }
    }
    // A spike close by also spoils some nudges, but stairs are level on one side of a very short one.
    const auto is_level_at = [&](double place) {
      const Slopes tread = over(0x1p-34 * size, place, place == value ? rates : rates_at(place), rates_at);
      bool is_level = false;
      for (size_t i = 0; i < count; ++i) {
        // Far from its pole a rate is level to the last digit. If that passed for stairs, their noise would
        // hide the pole.
        if (std::abs(best.slopes[i]) * tread.nudge < 0x1p-50 * std::abs(rates[i])) continue;
        is_level |= std::abs(std::abs(tread.slopes[i]) - tread.bends[i] / 2) < std::abs(best.slopes[i]) / 4;
      }
      return is_level;
    };
    // A pole's flank can cancel another slope, but only in one place.
    const double aside = std::min(4 * best.grain, std::abs(value) / 2);
    if (best.grain < 0x1p-32 * size || !is_level_at(value) || !is_level_at(value - aside) ||
        !is_level_at(value + aside))
      best.grain = last_place;
    return best;
  }
};

/// A stiff variable whose rate is straight over far less than the tolerance, as beside a pole or a kink. If
/// its balance moves, no stage of a useful length would fall there.
template <size_t count>
struct NarrowVariable {
  size_t variable = 0;
  Slopes<count> column;
};

}  // namespace halo::detail
