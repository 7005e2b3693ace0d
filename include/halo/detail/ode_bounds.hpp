// How halo::integrate keeps variables within their bounds.
//
// No sampling finds every pole. But a variable must land on 0 before it changes its sign, however narrow a
// pole there is, and doubles are dense at 0. So near a bound, what is integrated is the distance to it.
//
// A bound is an event. A sub-step ends where a variable reaches one, and where the rate of one that is held
// there turns inwards.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <stdexcept>
#include <string>
#include <utility>

#include "halo/detail/ode_holes.hpp"
#include "halo/detail/ode_ranges.hpp"
#include "halo/detail/ode_settings.hpp"

namespace halo::detail {

/// How a variable would go through a sub-step if no bound held it: the cubic that has its rates at both ends.
class Course {
 public:
  /// `first` and `last` are by how much the rates at the ends would exceed `change`, over the whole sub-step.
  Course(double change, double first, double last)
      : linear_(change + first), square_(-2 * first - last), cube_(first + last) {}

  /// The share of the sub-step just after it first turns back by more than `slack`, at or near a bound; or 1.
  /// `depth_after` says how far beyond the bounds a change leads.
  double share_to_turn(const auto& depth_after, double slack) const {
    const double root = std::sqrt(square_ * square_ - 3 * cube_ * linear_);
    const double sum = -(square_ < 0 ? square_ - root : square_ + root);
    std::array turns{sum / (3 * cube_), linear_ / sum, 1.0};
    for (double& turn : turns) turn = turn >= 0 && turn < 1 ? turn : 1;
    if (turns[1] < turns[0]) std::swap(turns[0], turns[1]);
    for (size_t i = 0; i < 2; ++i) {
      const double turn = turns[i];
      // The cubic may be off by a small share of its bend.
      if (std::abs(at(turns[i + 1]) - at(turn)) > slack && depth_after(at(turn)) > -root / 16)
        return turn + std::min(std::sqrt(slack / (2 * root)), (1 - turn) / 2);
    }
    return 1;
  }

 private:
  double at(double share) const { return share * (linear_ + share * (square_ + share * cube_)); }

  double linear_, square_, cube_;
};

/// The model's rates as a function of *places*. A variable's place is its distance from a bound, in a unit of
/// its own, if that bound is near. Otherwise it is the variable itself.
template <size_t count, class Rates>
class BoundedRates {
 public:
  using State = std::array<double, count>;

  BoundedRates(Rates& rates, const std::array<Bounds, count>& bounds, double duration, Tolerance tolerance)
      : rates_(rates), bounds_(bounds), duration_(duration), tolerance_(tolerance) {}

  /// Throws std::invalid_argument if the bounds make no sense, or a value is not within them.
  State places_of(State values) {
    for (size_t i = 0; i < count; ++i) {
      const auto [lower, upper, smooth] = bounds_[i];
      if (!(lower <= upper && lower < INFINITY && upper > -INFINITY))
        refuse(i, "needs a lower bound that is at most its upper one; leave out an end that has none");
      if (!(values[i] >= lower && values[i] <= upper && std::isfinite(values[i])))
        refuse(i, "begins outside its bounds; widen them, or use std::clamp on it first");
      choose_axis(i, values[i]);
      values[i] = place_of(i, values[i]);
    }
    return values;
  }

  State values_at(State places) const {
    for (size_t i = 0; i < count; ++i) places[i] = value_at(i, places[i]);
    return places;
  }

  State operator()(const State& places) const {
    bool is_plain = true;
    for (size_t i = 0; i < count; ++i)
      is_plain &= places[i] > axes_[i].plain_from && places[i] < axes_[i].most;
    return is_plain ? State{rates_(places)} : rates_near_bounds(places);
  }

  /// The ranges of the rates in the box between two places.
  auto between(const State& one, const State& other) const requires HasRanges<Rates, State> {
    auto ranges = rates_.between(values_at(one), values_at(other));
    for (size_t i = 0; i < count; ++i) ranges[i] *= axes_[i].per_unit;
    return ranges;
  }

  /// Whether that variable's place is its distance from a bound.
  bool is_from_bound(size_t i) const { return axes_[i].least == 0; }

  /// How far that place is beyond a bound.
  double trespass(size_t i, double place) const {
    return std::max(axes_[i].least - place, place - axes_[i].most);
  }

  /// Whether a variable at that place is on a bound, or stopped short of a hole there, and its rate leads
  /// outwards.
  bool presses(size_t i, double place, double rate) const {
    const bool is_at_least = place <= axes_[i].least || (is_from_bound(i) && place == next_to_hole);
    return (is_at_least && rate < 0) || (place >= axes_[i].most && rate > 0);
  }
  bool has_room(size_t i) const { return axes_[i].least < axes_[i].most; }

  /// After a sub-step. Returns whether the place has been put on its bound, or is now measured otherwise.
  bool settle(size_t i, double& place) {
    const double value = value_at(i, place);
    if (origin_for(i, value) == axes_[i].origin && place >= axes_[i].least && place <= axes_[i].most)
      return false;
    choose_axis(i, value);
    place = place_of(i, value);
    return true;
  }

 private:
  static constexpr double near = 0x1p-16;  ///< as a share of a bound

  /// A value is `origin` plus its place times `unit`. That is a power of two, and negative from an upper
  /// bound.
  struct Axis {
    double origin = 0, unit = 1, per_unit = 1;
    double least = 0, most = 0;  ///< the places of the bounds
    double plain_from =
        INFINITY;  ///< between this and `most`, a place is its value, and is clear of the bounds
  };

  [[noreturn, gnu::noinline]] static void refuse(size_t i, const char* what) {
    throw std::invalid_argument("integrate: the variable at index " + std::to_string(i) + " " + what);
  }

  /// The nearer bound, if it is so near that the distance to it has lost many digits; otherwise 0.
  double origin_for(size_t i, double value) const {
    const auto [lower, upper, smooth] = bounds_[i];
    const double bound = value - lower <= upper - value ? lower : upper;
    return std::abs(value - bound) < near * std::abs(bound) ? bound : 0;
  }

  /// The unit makes the absolute tolerance grow with a large bound, which keeps it above the rounding error.
  [[gnu::noinline]] void choose_axis(size_t i, double value) {
    const auto [lower, upper, smooth] = bounds_[i];
    const double origin = origin_for(i, value);
    double unit = origin == upper ? -1 : 1;
    const double wanted = 0x1p-14 * tolerance_.relative * std::abs(origin) / tolerance_.absolute;
    while (std::abs(unit) < wanted && std::abs(unit) < 0x1p1000) unit *= 2;
    const double one = (lower - origin) / unit, other = (upper - origin) / unit;
    axes_[i] = {origin, unit, 1 / unit, std::min(one, other), std::max(one, other)};
    if (origin == 0 && unit == 1) axes_[i].plain_from = lower == 0 ? gap_at_zero() : lower;
  }

  double place_of(size_t i, double value) const {
    return (value - axes_[i].origin) * axes_[i].per_unit + 0.0;
  }

  double value_at(size_t i, double place) const {
    return std::clamp(axes_[i].origin + place * axes_[i].unit, bounds_[i].lower, bounds_[i].upper);
  }

  double gap_at_zero() const { return 0x1p-30 * tolerance_.absolute; }

  /// Whether the variable is in the gap at a bound of 0, and its rate leaps there. One that only dies out
  /// keeps its own rates, which may depend on a ratio.
  bool is_in_leap(size_t i, State values) const {
    if (!is_from_bound(i) || std::abs(values[i]) >= gap_at_zero()) return false;
    const auto rate_at = [&](double way) {
      values[i] = next_to(i, 0, way);
      return rates_(static_cast<const State&>(values))[i];
    };
    const double on_bound = rate_at(-1);
    return std::abs(rate_at(1) - on_bound) * duration_ > tolerance_.absolute;
  }

  /// The next double in the direction of rising places, or of falling ones if `way` is negative.
  /// Doubles are too dense at a bound of 0, so a gap is left there.
  double next_to(size_t i, double value, double way = 1) const {
    if (axes_[i].origin == 0) return value_at(i, way > 0 ? gap_at_zero() : 0);
    return std::clamp(std::nextafter(value, way * axes_[i].unit * INFINITY), bounds_[i].lower,
                      bounds_[i].upper);
  }

  /// Beyond a bound the rates are as on it. One that leads outwards is not cut, so that its error is seen,
  /// unless it is infinite.
  [[gnu::noinline]] State rates_near_bounds(const State& places) const {
    State rates = rates_between_doubles(places);
    for (size_t i = 0; i < count; ++i) {
      rates[i] *= axes_[i].per_unit;
      if (std::isinf(rates[i]) && presses(i, places[i], rates[i])) rates[i] = 0;
    }
    return rates;
  }

  /// A pole can be narrower than the gap between a bound and the next double. A straight line across each gap
  /// still has the balance, and there every rate has the right share of the flow that the pole stops. With
  /// several variables the line becomes a simplex, whose corners are reached in the order of their shares.
  State rates_between_doubles(const State& places) const {
    State values = values_at(places), shares{};
    for (size_t i = 0; i < count; ++i) {
      if (!(places[i] > 0 && places[i] < axes_[i].most)) continue;
      if (axes_[i].origin == 0 && !is_in_leap(i, values)) continue;
      if (axes_[i].origin == 0 || place_of(i, values[i]) > places[i]) values[i] = next_to(i, values[i], -1);
      const double from = place_of(i, values[i]);
      shares[i] = (places[i] - from) / (place_of(i, next_to(i, values[i])) - from);
    }
    State corner = rates_of(values), rates = corner;
    for (;;) {
      const auto i = static_cast<size_t>(std::ranges::max_element(shares) - shares.begin());
      const double share = std::exchange(shares[i], 0);
      if (!(share > 0)) return rates;
      values[i] = next_to(i, values[i]);
      const State last = std::exchange(corner, rates_of(values));
      for (size_t row = 0; row < count; ++row) rates[row] += share * (corner[row] - last[row]);
    }
  }

  /// On the bound, (1 - x) / (K + 1 - x) is 0 / 0 if K + 1 rounds to 1. The next double then says whether the
  /// variable leaves or stays. If it stays, nothing says how much flows, so other rates remain NaN.
  [[gnu::noinline]] State rates_of(const State& values) const {
    State rates = rates_(values), inside = values;
    for (size_t i = 0; i < count; ++i) {
      if (std::isnan(rates[i]) && axes_[i].origin != 0 && values[i] == axes_[i].origin)
        inside[i] = next_to(i, values[i]);
    }
    if (inside == values) return rates;
    const State beside = rates_(static_cast<const State&>(inside));
    bool stays = false;
    for (size_t i = 0; i < count; ++i) {
      if (inside[i] == values[i]) continue;
      rates[i] = beside[i];
      stays |= beside[i] * axes_[i].unit < 0;
    }
    for (size_t i = 0; i < count && !stays; ++i) rates[i] = std::isnan(rates[i]) ? beside[i] : rates[i];
    return rates;
  }

  Rates& rates_;
  std::array<Bounds, count> bounds_;
  double duration_;
  Tolerance tolerance_;
  std::array<Axis, count> axes_{};
};

template <class Rates>
inline constexpr bool has_bounds = false;
template <size_t count, class Rates>
inline constexpr bool has_bounds<BoundedRates<count, Rates>> = true;

}  // namespace halo::detail
