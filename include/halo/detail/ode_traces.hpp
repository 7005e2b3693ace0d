// Where halo::integrate must follow variables far below its absolute tolerance, since their rates depend on
// it.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstddef>

namespace halo::detail {

/// A *ratio* is some variables whose rates have no value if all of them are 0, as with x / (x + y). However
/// small they get, their proportions matter, so their errors must be small beside the largest.
template <size_t count>
class Ratios {
 public:
  using State = std::array<double, count>;

  /// Below this size, a ratio's variables stay as they are until something supplies them.
  static constexpr double least_size = 0x1p-200;

  /// Looks among the variables that are nearer to 0 than `small`, if those have changed.
  [[gnu::noinline]] void find(const State& state, double small, auto& rates) {
    std::array<bool, count> is_small{};
    State origin = state;
    for (size_t i = 0; i < count; ++i) {
      is_small[i] = std::abs(state[i]) < small;
      if (is_small[i]) origin[i] = 0;
    }
    if (is_small == is_small_) return;
    is_small_ = is_small, ratio_of_ = {};
    if (std::ranges::count(is_small, true) < 2) return;
    const auto rates_with = [&](size_t i, double value) -> State {
      State moved = origin;
      moved[i] = value;
      return rates(static_cast<const State&>(moved));
    };
    const State at_origin = rates_with(0, origin[0]);
    if (std::ranges::none_of(at_origin, [](double rate) { return std::isnan(rate); })) return;
    std::array<State, count> beside{};
    for (size_t i = 0; i < count; ++i) beside[i] = is_small[i] ? rates_with(i, small) : at_origin;
    for (size_t row = 0; row < count; ++row) {
      const auto gives_value = [&](const State& at) {
        return std::isnan(at_origin[row]) && !std::isnan(at[row]);
      };
      if (std::ranges::count_if(beside, gives_value) < 2) continue;
      for (size_t i = 0; i < count; ++i) ratio_of_[i] = gives_value(beside[i]) ? row + 1 : ratio_of_[i];
    }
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

 private:
  std::array<bool, count> is_small_{};
  std::array<size_t, count> ratio_of_{};  ///< 1 + a rate that needs it, or 0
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
