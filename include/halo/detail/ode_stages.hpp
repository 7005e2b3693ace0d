// The explicit method of halo::integrate, for plain numbers and for lanes.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstddef>
#include <utility>

namespace halo::detail {

/// It constructs each element in place, since on lanes an assignment is masked.
template <size_t count>
auto array_of(const auto& value_of) {
  return [&]<size_t... i>(std::index_sequence<i...>) {
    return std::array<decltype(value_of(size_t{0})), count>{value_of(i)...};
  }
  (std::make_index_sequence<count>());
}

/// One sub-step of fifth order: Dormand and Prince, Journal of Computational and Applied Mathematics 6(1),
/// 1980. Each stage is a change of the state, and the rates there. They are at 0.2, 0.3, 0.8, 8/9, 1 and 1 of
/// `h`.
template <class Real, size_t count>
struct ExplicitStages {
  using State = std::array<Real, count>;

  /// `a` has the rates at the start, and `rates_after` takes a change of the state.
  ExplicitStages(const State& a, const Real& h, const auto& rates_after)
      : to_b(over(h, [&](size_t i) { return 1.0 / 5 * a[i]; })),
        b(rates_after(to_b)),
        to_c(over(h, [&](size_t i) { return 3.0 / 40 * a[i] + 9.0 / 40 * b[i]; })),
        c(rates_after(to_c)),
        to_d(over(h, [&](size_t i) { return 44.0 / 45 * a[i] - 56.0 / 15 * b[i] + 32.0 / 9 * c[i]; })),
        d(rates_after(to_d)),
        to_e(over(h,
                  [&](size_t i) {
                    return 19372.0 / 6561 * a[i] - 25360.0 / 2187 * b[i] + 64448.0 / 6561 * c[i] -
                           212.0 / 729 * d[i];
                  })),
        e(rates_after(to_e)),
        to_f(over(h,
                  [&](size_t i) {
                    return 9017.0 / 3168 * a[i] - 355.0 / 33 * b[i] + 46732.0 / 5247 * c[i] +
                           49.0 / 176 * d[i] - 5103.0 / 18656 * e[i];
                  })),
        f(rates_after(to_f)),
        change(over(h,
                    [&](size_t i) {  // the weight of 0 passes a NaN on
                      return 35.0 / 384 * a[i] + 0.0 * b[i] + 500.0 / 1113 * c[i] + 125.0 / 192 * d[i] -
                             2187.0 / 6784 * e[i] + 11.0 / 84 * f[i];
                    })),
        at_end(rates_after(change)),
        error(over(h, [&](size_t i) {
          return 71.0 / 57600 * a[i] - 71.0 / 16695 * c[i] + 71.0 / 1920 * d[i] - 17253.0 / 339200 * e[i] +
                 22.0 / 525 * f[i] - 1.0 / 40 * at_end[i];
        })) {}

  static State over(const Real& h, const auto& rate_of) {
    return array_of<count>([&](size_t i) -> Real { return h * rate_of(i); });
  }

  State to_b, b, to_c, c, to_d, d, to_e, e, to_f, f, change, at_end, error;
};

/// A first sub-step in which no variable changes by more than its size, but not far below the `longest`.
template <size_t count>
double first_sub_step(const std::array<double, count>& state, const std::array<double, count>& rates,
                      double longest) {
  double length = longest;
  for (size_t i = 0; i < count; ++i) {
    if (std::abs(length * rates[i]) > std::abs(state[i])) length = std::abs(state[i] / rates[i]);
  }
  return std::max(length, longest / 1024);
}

}  // namespace halo::detail
