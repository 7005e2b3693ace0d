// Where halo::integrate must follow variables far below its absolute tolerance, since their rates depend on
// it.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstddef>
#include <exception>
#include <utility>

namespace halo::detail {

/// A *ratio* is some variables whose rates have no value if all of them are 0, as with x / (x + y). However
/// small they get, their proportions matter, so their errors must be small beside the largest.
template <size_t count>
class Ratios {
 public:
  using State = std::array<double, count>;

  /// Looks among the variables that are within `small` of 0 in `from` or in `to`, if those have changed. So
  /// the rates are asked only near where they are needed anyway. Returns whether another variable is in a
  /// ratio.
  [[gnu::noinline]] bool find(const State& from, const State& to, double small, auto& rates) {
    std::array<bool, count> is_small{};
    for (size_t i = 0; i < count; ++i) is_small[i] = std::min(std::abs(from[i]), std::abs(to[i])) <= small;
    if (is_small == is_small_) return false;
    is_small_ = is_small;
    const std::array<size_t, count> before = std::exchange(ratio_of_, {});
    if (std::ranges::count(is_small, true) < 2) return false;
    const auto rates_with = [&](const auto& small_value) -> State {
      State moved = to;
      for (size_t i = 0; i < count; ++i) moved[i] = is_small[i] ? small_value(i) : to[i];
      try {
        return rates(static_cast<const State&>(moved));
      } catch (const std::exception&) {  // a model may refuse a state that it never has
        moved.fill(NAN);
        return moved;
      }
    };
    const State at_origin = rates_with([](size_t) { return 0.0; });
    if (std::ranges::none_of(at_origin, [](double rate) { return std::isnan(rate); })) return false;
    std::array<State, count> beside{};
    for (size_t i = 0; i < count; ++i)
      beside[i] = is_small[i] ? rates_with([=](size_t other) { return other == i ? small : 0; }) : at_origin;
    bool has_more = false;
    for (size_t row = 0; row < count; ++row) {
      const auto gives_value = [&](const State& at) {
        return std::isnan(at_origin[row]) && !std::isnan(at[row]);
      };
      if (std::ranges::count_if(beside, gives_value) < 2) continue;
      for (size_t i = 0; i < count; ++i) {
        if (gives_value(beside[i])) ratio_of_[i] = row + 1, has_more |= before[i] == 0;
      }
    }
    if (ratio_of_ == std::array<size_t, count>{}) return false;
    const auto rates_of_size = [&](double size, double skew) {
      return rates_with([&](size_t i) { return has(i) ? size * (1 + skew * static_cast<double>(i)) : 0; });
    };
    if (has_stairs([&](double shift) { return rates_of_size(small, 0.3 + shift); })) {
      ratio_of_ = {};
      return false;
    }
    least_size_ = least_size_for([&](double size) { return rates_of_size(size, 0); });
    return has_more;
  }

  bool has(size_t i) const { return ratio_of_[i] != 0; }

  /// The largest variable of that one's ratio.
  double size(size_t i, const State& state) const {
    double largest = 0;
    for (size_t other = 0; other < count; ++other) {
      if (ratio_of_[other] == ratio_of_[i]) largest = std::max(largest, std::abs(state[other]));
    }
    return largest;
  }

  /// Below this, the rates might underflow. A ratio then stops shrinking, and only its proportions change.
  double least_size() const { return least_size_; }

  /// What of that variable's rate only shrinks its ratio, if that is near the least size; otherwise 0.
  double shrinking(size_t i, const State& state, const State& rates) const {
    const double unit = size(i, state);
    if (unit == 0 || unit > 16 * least_size_) return 0;
    double along = 0, squared = 0;
    for (size_t other = 0; other < count; ++other) {
      const double share = state[other] / unit;
      if (ratio_of_[other] == ratio_of_[i]) along += share * rates[other], squared += share * share;
    }
    return along < 0 ? along / squared * (state[i] / unit) : 0;
  }

 private:
  /// As rates have that pass through `float`. To follow those so closely would take millions of calls.
  static bool has_stairs(const auto& rates_after) {
    const State here = rates_after(0), near = rates_after(0x1p-34), far = rates_after(0x1p-14);
    for (size_t i = 0; i < count; ++i) {
      const double change = far[i] - here[i];
      if (std::abs(0x1p20 * (near[i] - here[i]) - change) >
          std::abs(change) / 256 + 0x1p-26 * std::abs(here[i]))
        return true;
    }
    return false;
  }

  /// The least of some sizes down to which each rate goes on as a power of the size.
  static double least_size_for(const auto& rates_at) {
    const State first = rates_at(0x1p-100), second = rates_at(0x1p-200);
    State expected = second;
    double size = 0x1p-200;
    for (; size > 0x1p-800; size *= 0x1p-100) {
      const State found = rates_at(size * 0x1p-100);
      for (size_t i = 0; i < count; ++i) {
        if (first[i] != 0) expected[i] *= second[i] / first[i];
        if (!(std::abs(found[i] - expected[i]) <= 0x1p-20 * std::abs(expected[i]))) return size;
      }
    }
    return size;
  }

  std::array<bool, count> is_small_{};
  std::array<size_t, count> ratio_of_{};  ///< 1 + a rate that needs it, or 0
  double least_size_ = 0;
};

/// Where a variable's rate falls through 0, if that is between 0 and `limit`, to within a factor of two or
/// down to 10^-230 of that; otherwise 0. `rate_at` takes the variable.
double faint_balance(double limit, const auto& rate_at) {
  if (!(rate_at(0.0) * limit > 0 && rate_at(limit) * limit < 0)) return 0;
  for (const double factor :
       {0x1p-256, 0x1p-256, 0x1p-128, 0x1p-64, 0x1p-32, 0x1p-16, 0x1p-8, 0x1p-4, 0x1p-2, 0x1p-1}) {
    const double rate = rate_at(limit * factor);
    if (limit > 0 ? rate < 0 : rate > 0) limit *= factor;
  }
  return limit;
}

}  // namespace halo::detail
