// A rate such as x / (1 - exp(-x)) has a *hole*: no value at 0, and only rounding error beside it.
// halo::integrate bridges that with a straight line.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>

namespace halo::detail {

template <size_t count>
bool has_nan(const std::array<double, count>& rates) {
  return std::ranges::any_of(rates, [](double rate) { return std::isnan(rate); });
}

/// The rates at a state whose variable `own` is within `reach` of 0. If there is no hole, `reach` becomes 0.
template <size_t count>
[[gnu::noinline]] std::optional<std::array<double, count>> bridge_hole(auto& rates_at,
                                                                       const std::array<double, count>& state,
                                                                       size_t own, double& reach) {
  using State = std::array<double, count>;
  const auto at = [&](double value) -> State {
    State moved = state;
    moved[own] = value;
    return rates_at(static_cast<const State&>(moved));
  };
  const State at_zero = at(0);
  if (!has_nan(at_zero)) {
    reach = 0;
    return std::nullopt;
  }
  const State below = at(-reach), above = at(reach);
  State rates = rates_at(state);
  for (size_t row = 0; row < count; ++row) {
    if (!std::isnan(at_zero[row])) continue;
    rates[row] = ((above[row] + below[row]) + (above[row] - below[row]) * (state[own] / reach)) / 2;
  }
  return has_nan(rates) ? std::nullopt : std::optional(rates);
}

}  // namespace halo::detail
