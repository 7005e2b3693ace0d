// What lies on the straight way of a sub-step, on the long way of halo::integrate.
//
// A kink, a notch or a dip may change none of the rates that a sub-step samples. A formula's intervals clear
// whole stretches of the way, so halving what they do not clear leads to it, however narrow it is. A way that
// they fail to clear is not taken. For other rates, only samples can lead to a dip.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <numeric>
#include <optional>

#include "halo/detail/ode_intervals.hpp"
#include "halo/detail/ode_spikes.hpp"
#include "halo/detail/ode_stages.hpp"

namespace halo::detail {

/// Rates that can also say what they are in the box that has two states for its corners.
template <class AtState, class InBox>
struct RatesWithRanges : AtState {
  InBox between;
};

template <class Rates, class State>
concept HasRanges = requires(Rates& rates, const State& state) {
  rates.between(state, state);
};

enum class Dip : uint8_t { none, found, unknown };

/// The straight way of a sub-step.
template <size_t count, class Rates>
class RangesOnWay {
 public:
  using State = std::array<double, count>;

  /// No dip is sought within `small` of 0, where every variable lands anyway.
  RangesOnWay(Rates& rates, const State& start, const State& end, const State& small)
      : rates_(rates), start_(start), end_(end), small_(small) {}

  /// The share of the way that ends just behind its first kink, jump or pole. It is 1 if there is none but
  /// at the ends, or if the way is rough from its start on, as it is for a variable that rests at a pole.
  [[gnu::noinline]] double share_to_kink() {
    constexpr double edge = 0x1p-10, shortest = 0x1p-13;
    const auto at = [&](double share) {
      return array_of<count>([&](size_t i) { return start_[i] + share * (end_[i] - start_[i]); });
    };
    const auto is_smooth = [&](double from, double to) {
      return std::ranges::all_of(rates_.between(at(from), at(to)), &Interval<double>::is_smooth);
    };
    if (is_smooth(edge, 1 - edge) || !is_smooth(edge, edge + shortest)) return 1;
    halvings_left_ = 64;
    const auto kink =
        find(edge, 1 - edge, is_smooth, [&](double from, double to) { return to - from <= shortest; });
    return kink ? *kink + shortest / 2 : 1;
  }

  /// Whether a variable leaps over a dip in its own rate. It looks at those whose ranges are rough, and at
  /// those that `are_suspect`, since the floor of a dip may be smooth. `noise` has each rate's rounding
  /// error.
  [[gnu::noinline]] Dip dip(const std::array<bool, count>& are_suspect, const State& noise) {
    std::array<bool, count> is_rough{};
    if constexpr (HasRanges<Rates, State>) {
      const auto ranges = rates_.between(start_, end_);
      for (size_t i = 0; i < count; ++i) is_rough[i] = !ranges[i].is_smooth;
    }
    for (size_t i = 0; i < count; ++i) {
      if (start_[i] == end_[i] || !(is_rough[i] || are_suspect[i])) continue;
      const bool is_smooth = HasRanges<Rates, State> && !is_rough[i];
      const Limits limits{limit_for(start_, i, noise[i], is_smooth), limit_for(end_, i, noise[i], is_smooth)};
      if (limits == Limits{standing, standing}) continue;
      if (slower_than(limits, i, noise[i])) return Dip::found;
      if (is_rough[i] && halvings_left_ == 0) return Dip::unknown;
    }
    return Dip::none;
  }

  /// The first place at which that variable does not go on, if its rate is exactly 0 there.
  std::optional<double> standstill(size_t own) {
    const std::optional<double> place = slower_than({standing, standing}, own, standing);
    return place && speed(start_, own, *place) == 0 && speed(end_, own, *place) == 0 ? place : std::nullopt;
  }

 private:
  /// Speeds: for the other variables as they start, and as they end.
  using Limits = std::array<double, 2>;
  static constexpr double standing = std::numeric_limits<double>::min();

  /// A *dip* is a place at which the variable has under half of its speed at both ends, or is driven back. If
  /// nothing drives it to the end, as before a drive sets in, it is any place at which it does not go on.
  double limit_for(const State& others, size_t own, double noise, bool is_smooth) const {
    const double first = speed(others, own, start_[own]), last = speed(others, own, end_[own]);
    // At a balance the signs are rounding error. But a variable creeps just as near to the tip of a notch.
    const double doubt = is_smooth || !(first > 0) ? noise : 0;
    // One that ends where it would be driven back from its start is only following a stop that moves.
    const bool drives = last > doubt && (first > 0 || &others == &start_);
    return drives ? std::max(std::min(first, last), 0.0) / 2 - doubt : standing;
  }

  /// The place must stay put: one that moves can overtake the variable, and then has to be passed.
  bool is_slower(const Limits& limits, size_t own, double place) const {
    return speed(start_, own, place) < limits[0] && speed(end_, own, place) < limits[1];
  }

  /// Samples lead to a dip only if its flanks show in them.
  std::optional<double> slower_than(const Limits& limits, size_t own,
                                    double noise) requires(!HasRanges<Rates, State>) {
    const size_t side = limits[1] > limits[0] ? 1 : 0;
    const auto place_at = [&](double share) { return start_[own] + share * (end_[own] - start_[own]); };
    const auto speed_at = [&](double share) {
      return std::array{speed(side == 0 ? start_ : end_, own, place_at(share))};
    };
    const auto is_sought = [&](double share) {
      return std::abs(place_at(share)) > small_[own] && is_slower(limits, own, place_at(share));
    };
    const auto share =
        RatesOnWay(speed_at, speed_at(0), std::array{noise}).fall_below(limits[side], is_sought);
    return share ? std::optional(place_at(*share)) : std::nullopt;
  }

  std::optional<double> slower_than(const Limits& limits, size_t own,
                                    double /*noise*/) requires HasRanges<Rates, State> {
    const auto is_sought = [&](double from, double to) {
      return is_slower(limits, own, std::midpoint(from, to));
    };
    const auto is_clear = [&](double from, double to) {
      const auto is_clear_for = [&](const State& others, double limit) {
        const Interval<double> speeds =
            way(own) * rates_.between(with(others, own, from), with(others, own, to))[own];
        const double least = std::min(limit / 2, 2 * limit);  // ranges are too wide, so this leaves room
        if (speeds.low >= least) return true;
        // So near to a division by 0, the values may be only rounding error. Samples find a true pole.
        if (std::isinf(speeds.low))
          return std::abs(to - from) < std::max(0x1p-44 * std::abs(to), 0x1p-13 * small_[own]);
        if (!speeds.is_smooth) return false;
        const auto [low, high] = std::minmax(
            {speed(others, own, from), speed(others, own, std::midpoint(from, to)), speed(others, own, to)});
        return low - (high - low) >= least;
      };
      return std::max(std::abs(from), std::abs(to)) <= small_[own] || is_clear_for(end_, limits[1]) ||
             is_clear_for(start_, limits[0]);
    };
    halvings_left_ = 512;
    return find(start_[own], end_[own], is_clear, is_sought);
  }

  double way(size_t own) const { return end_[own] > start_[own] ? 1 : -1; }

  [[gnu::noinline]] double speed(const State& others, size_t own, double value) const {
    return way(own) * rates_(with(others, own, value))[own];
  }

  static State with(State state, size_t own, double value) {
    state[own] = value;
    return state;
  }

  /// Halves each stretch that is not clear, the nearer half first. Returns the middle of the one sought.
  [[gnu::noinline]] std::optional<double> find(double from, double to, const auto& is_clear,
                                               const auto& is_sought) {
    const double middle = std::midpoint(from, to);
    if (middle == from || middle == to || halvings_left_ == 0 || is_clear(from, to)) return std::nullopt;
    if (is_sought(from, to)) return middle;
    --halvings_left_;
    const std::optional<double> nearer = find(from, middle, is_clear, is_sought);
    return nearer ? nearer : find(middle, to, is_clear, is_sought);
  }

  Rates& rates_;
  State start_, end_, small_;
  int halvings_left_ = 0;
};

}  // namespace halo::detail
