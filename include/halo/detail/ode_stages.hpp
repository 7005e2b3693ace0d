// The two methods of halo::integrate. The explicit one is for plain numbers and for lanes.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstddef>
#include <tuple>
#include <utility>

#include "halo/lanes.hpp"

namespace halo::detail {

namespace on = halo::lanes;

template <class Real>
Real least(const Real& first, const auto&... rest) {
  if constexpr (sizeof...(rest) == 0) {
    return first;
  } else {
    return on::min(first, least(rest...));
  }
}
template <class Real>
Real greatest(const Real& first, const auto&... rest) {
  if constexpr (sizeof...(rest) == 0) {
    return first;
  } else {
    return on::max(first, greatest(rest...));
  }
}
template <class Real, size_t count>
Real greatest_of(const std::array<Real, count>& sizes) {
  return std::apply([](const auto&... each) { return greatest(Real(0), each...); }, sizes);
}

/// It constructs each element in place, since on lanes an assignment is masked.
template <size_t count>
auto array_of(const auto& value_of) {
  return [&]<size_t... i>(std::index_sequence<i...>) {
    return std::array<decltype(value_of(size_t{0})), count>{value_of(i)...};
  }
  (std::make_index_sequence<count>());
}

/// The copy out of this stalls the processor, so what runs for each sample uses `array_of`. That would be
/// slow to compile for all.
template <size_t count>
std::array<double, count> state_of(const auto& value_of) {
  std::array<double, count> state{};
  for (size_t i = 0; i < count; ++i) state[i] = value_of(i);
  return state;
}

/// An explicit sub-step is unstable if it is so many times as long as the fastest decay takes.
inline constexpr double stable_limit = 3.25;

/// One sub-step of fifth order: Dormand and Prince, Journal of Computational and Applied Mathematics 6(1),
/// 1980. Each stage is a change of the state, and the rates there. They are at 0.2, 0.3, 0.8, 8/9, 1 and 1 of
/// `h`, and one more at 0.5. So no gap between those that count is longer than 0.3.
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
        middle(rates_after(array_of<count>(
            [&](size_t i) -> Real { return 0.5 * change[i] + 0.125 * h * (a[i] - at_end[i]); }))),
        error(array_of<count>([&](size_t i) -> Real {
          const Real embedded = 71.0 / 57600 * a[i] - 71.0 / 16695 * c[i] + 71.0 / 1920 * d[i] -
                                17253.0 / 339200 * e[i] + 22.0 / 525 * f[i] - 1.0 / 40 * at_end[i];
          const Real simpson = 1.0 / 6 * h * (a[i] + 4 * middle[i] + at_end[i]);
          return on::abs(h * embedded) + 0.5 * on::abs(simpson - change[i]);
        })) {}

  struct Judgement {
    State shares;    ///< each variable's error, over what is tolerated
    Real stiffness;  ///< `h` times the fastest rate at which the last stages respond to a change
  };

  /// Any one estimate of the error passes through 0 for some equations, however wrong the sub-step is. So
  /// there are three:
  ///
  /// - The method's own, which hardly sees a kink or a jump.
  /// - The difference from Simpson's rule, which does.
  /// - The difference between the two stages at the end, if they show the sub-step to be unstable (Hairer and
  ///   Wanner, Solving Ordinary Differential Equations II, IV.2). The others then mean nothing.
  Judgement judge(const State& tolerated, const Real& h) const {
    const State unit = array_of<count>([&](size_t i) -> Real { return 1 / tolerated[i]; });
    const State response = over(h, [&](size_t i) { return on::abs(at_end[i] - f[i]) * unit[i]; });
    const State cause =
        array_of<count>([&](size_t i) -> Real { return on::abs(change[i] - to_f[i]) * unit[i]; });
    const Real stiffness = greatest_of(response) / (greatest_of(cause) + 0x1p-30);
    return {array_of<count>([&](size_t i) -> Real {
              return error[i] * unit[i] + on::where(stiffness > stable_limit, response[i], 0.0);
            }),
            stiffness};
  }

  static State over(const Real& h, const auto& rate_of) {
    return array_of<count>([&](size_t i) -> Real { return h * rate_of(i); });
  }

  State to_b, b, to_c, c, to_d, d, to_e, e, to_f, f, change, at_end, middle, error;
};

template <size_t count>
struct OdeTrial {
  std::array<double, count> change, error;
};

/// One sub-step of third order: Rodas3, of Sandu et al., Atmospheric Environment 31(20), 1997. It is stable
/// however fast a decay is. `f1` has the rates at the start, and `factors` are of 2 / h less the Jacobian.
template <size_t count>
OdeTrial<count> implicit_trial(const std::array<double, count>& f1, double h, const auto& factors,
                               const auto& rates_after) {
  using State = std::array<double, count>;
  const State k1 = factors.solve(f1);
  const State k2 = factors.solve(state_of<count>([&](size_t i) { return f1[i] + 4 * k1[i] / h; }));
  const State f3 = rates_after(state_of<count>([&](size_t i) { return 2 * k1[i]; }));
  const State k3 = factors.solve(state_of<count>([&](size_t i) { return f3[i] + (k1[i] - k2[i]) / h; }));
  const State rough = state_of<count>([&](size_t i) { return 2 * k1[i] + k3[i]; });
  const State f4 = rates_after(rough);
  const State k4 =
      factors.solve(state_of<count>([&](size_t i) { return f4[i] + (k1[i] - k2[i] - 8.0 / 3 * k3[i]) / h; }));
  const State change = state_of<count>([&](size_t i) { return rough[i] + k4[i]; });
  // The estimate k4 is usually a third of k3, but may vanish by chance.
  return {change, state_of<count>([&](size_t i) { return std::max(std::abs(k4[i]), std::abs(k3[i]) / 4); })};
}

/// By what factor a sub-step should be longer than one whose error was `excess` times what is tolerated.
template <class Real>
Real growth_after(const Real& excess) {
  return 0.9 / on::sqrt(on::sqrt(on::clamp(excess, 1e-3, 1e4)));
}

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
