// A rate such as x / (1 - exp(-x)), or Python's 1 / (1 + K / x), has a *hole*: no value at 0. halo::integrate
// leaves no variable there. If there is only rounding error beside it, a straight line bridges that.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <utility>

namespace halo::detail {

template <size_t count>
bool has_nan(const std::array<double, count>& rates) {
  return std::ranges::any_of(rates, [](double rate) { return std::isnan(rate); });
}

inline constexpr double next_to_hole = 0x1p-200;

/// The rates at a state whose variable `own` is within `reach` of 0. If they need no bridge, `reach` becomes
/// 0.
template <size_t count>
[[gnu::noinline]] std::optional<std::array<double, count>> bridge_hole(auto& rates_at,
                                                                       const std::array<double, count>& state,
                                                                       size_t own, double small,
                                                                       double& reach) {
  using State = std::array<double, count>;
  const auto at = [&](double value) -> State {
    State moved = state;
    moved[own] = value;
    return rates_at(static_cast<const State&>(moved));
  };
  const State at_zero = at(0);
  // A line would give a curved rate the wrong sign, so rates that go steadily to their limit are left alone.
  const auto is_sound = [&](double side) {
    const State limit = at(side * next_to_hole), near = at(side * small), far = at(2 * side * small);
    for (size_t row = 0; row < count; ++row) {
      if (!(std::abs(near[row] - limit[row]) <=
            16 * std::abs(far[row] - near[row]) + 0x1p-50 * std::abs(near[row])))
        return false;
    }
    return true;
  };
  if (!has_nan(at_zero) || is_sound(state[own] < 0 ? -1 : 1)) {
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

/// What a variable becomes that has come from `start` to 0, or very near it. If the model has a hole there,
/// it stops short, or is put across if its rate leads on.
template <size_t count>
[[gnu::noinline]] double clear_of_hole(auto& model, const auto& bridged, std::array<double, count> state,
                                       size_t own, double start) {
  const double end = std::exchange(state[own], 0), side = start < 0 ? -1 : 1;
  if (!has_nan<count>(model(std::as_const(state)))) return end;
  state[own] = -side * next_to_hole;
  return side * bridged(state)[own] < 0 ? state[own] : side * std::min(next_to_hole, std::abs(start));
}

}  // namespace halo::detail
