// What intervals show of a sub-step on the long way of halo::integrate, if the rates are a formula.
//
// A kink, a notch or a dip may change none of the rates that a sub-step samples. A formula's intervals clear
// whole stretches of the way, so halving what they do not clear leads to it, however narrow it is.
#pragma once

#include <algorithm>
#include <array>
#include <numeric>
#include <optional>

#include "halo/detail/ode_intervals.hpp"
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

/// The straight way of a sub-step.
template <size_t count, class Rates>
class RangesOnWay {
 public:
  using State = std::array<double, count>;

  RangesOnWay(Rates& rates, const State& start, const State& end) : rates_(rates), start_(start), end_(end) {}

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
    return find(edge, 1 - edge, is_smooth, [&](double from, double to) { return to - from <= shortest; })
        .value_or(1);
  }

  /// Whether a variable leaps over a dip in its own rate. The floor of a dip may be smooth, so smooth rates
  /// are looked at too if `is_near_dip`. `noise` has the rounding error of each rate.
  [[gnu::noinline]] bool passes_dip(bool is_near_dip, const State& noise) {
    const auto ranges = rates_.between(start_, end_);
    for (size_t i = 0; i < count; ++i) {
      if ((is_near_dip || !ranges[i].is_smooth) && has_dip(i, noise[i], ranges[i].is_smooth)) return true;
    }
    return false;
  }

 private:
  /// A *dip* is a place at which the variable has under half of its speed at both ends, or is driven back.
  /// It must stay put: one that moves can overtake the variable, and then has to be passed.
  bool has_dip(size_t own, double noise, bool is_smooth) {
    const double way = end_[own] > start_[own] ? 1 : -1;
    const auto with = [&](State state, double value) { return state[own] = value, state; };
    const auto speed = [&](const State& state) { return way * rates_(state)[own]; };
    const double first = speed(start_), last = speed(with(start_, end_[own]));
    // At a balance the signs are rounding error. But a variable creeps just as near to the tip of a notch.
    const double doubt = is_smooth || !(first > 0) ? noise : 0;
    if (!(last > doubt) || !rates_.between(start_, start_)[own].is_smooth) return false;
    const double low = std::max(std::min(first, last), 0.0) / 2 - doubt;
    const auto is_clear = [&](double from, double to) {
      const Interval<double> speeds = way * rates_.between(with(start_, from), with(start_, to))[own];
      return speeds.is_smooth && speeds.low >= low;
    };
    const auto is_in_dip = [&](double from, double to) {
      const double middle = std::midpoint(from, to);
      return speed(with(start_, middle)) < low && speed(with(end_, middle)) < low;
    };
    halvings_left_ = 2048;  // the flank of exp(-x * x) alone has 500 smooth stretches
    return find(start_[own], end_[own], is_clear, is_in_dip).has_value();
  }

  /// Halves each stretch that is not clear, the nearer half first. Returns the end of the one sought.
  [[gnu::noinline]] std::optional<double> find(double from, double to, const auto& is_clear,
                                               const auto& is_sought) {
    const double middle = std::midpoint(from, to);
    if (middle == from || middle == to || halvings_left_ == 0 || is_clear(from, to)) return std::nullopt;
    if (is_sought(from, to)) return to;
    --halvings_left_;
    const std::optional<double> nearer = find(from, middle, is_clear, is_sought);
    return nearer ? nearer : find(middle, to, is_clear, is_sought);
  }

  Rates& rates_;
  State start_, end_;
  int halvings_left_ = 0;
};

}  // namespace halo::detail
