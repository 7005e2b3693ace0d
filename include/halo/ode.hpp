// Ordinary differential equations inside an agent, such as a signalling pathway. docs/cells.md has an
// example.
//
// One loop, in detail/ode_follow.hpp, takes all sub-steps, and one test judges the explicit ones. A call
// first goes the short way of detail/ode_smooth.hpp, if a formula or the user's word can show the rates to be
// smooth. If that gives up, the call starts again on the long way, which searches each sub-step and may be
// implicit. It keeps nothing for the next call, so its result depends only on its arguments. See
// journal/equations-in-a-cell.md, journal/bounds-of-equations.md, journal/cheap-equations.md and
// journal/doubt-shortens-a-sub-step.md.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <stdexcept>

#include "halo/detail/ode_bounds.hpp"
#include "halo/detail/ode_follow.hpp"
#include "halo/detail/ode_settings.hpp"
#include "halo/detail/ode_smooth.hpp"

namespace halo {
namespace detail {

/// `begin` puts `state` at the start of each attempt.
template <size_t count, class Rates>
void integrate_from(const auto& begin, std::array<double, count>& state, double duration, Rates& rates,
                    Tolerance tolerance) {
  if (!(duration >= 0 && std::isfinite(duration) && tolerance.relative > 0 && tolerance.absolute > 0))
    throw std::invalid_argument("integrate needs a duration of 0 or more, and tolerances above 0");
  // Not all traces can be followed, and the tolerance does not ask for that.
  for (const bool follows_traces : {true, false}) {
    state = begin();
    OdeSteps<count, Rates> steps(state, duration, rates, tolerance, follows_traces);
    SearchedSteps searched(steps, duration);
    if (duration == 0 || follow(searched, duration)) return;
    if (!steps.has_found_traces()) break;
  }
  throw std::range_error(
      "integrate cannot follow the equations: a rate is NaN or jumps to and fro, or a variable grows "
      "without bound; if a rate changes steeply within the tolerance, lower that");
}

template <size_t count, class Rates, class Limits>
[[gnu::noinline]] void go_long_way(std::array<double, count>& state, double duration, Rates& rates,
                                   const Limits& bounds, Tolerance tolerance) {
  if constexpr (std::is_same_v<Limits, NoBounds>) {
    integrate_from([start = state] { return start; }, state, duration, rates, tolerance);
  } else {
    BoundedRates<count, Rates> within(rates, bounds, duration, tolerance);
    std::array<double, count> places{};
    integrate_from([&] { return within.places_of(state); }, places, duration, within, tolerance);
    state = within.values_at(places);
  }
}

/// Only the number of parameters tells the two forms apart, since to try a generic lambda with intervals
/// could be an error.
template <class Rates, class State>
concept IsFormula = !std::is_invocable_v<Rates&, const State&>;

template <class Number, size_t count, class Rates>
std::array<Number, count> evaluate(Rates& rates, const std::array<Number, count>& state) {
  using State = std::array<Number, count>;
  if constexpr (IsFormula<Rates, State>) {
    State change{};
    rates(state, change);
    return change;
  } else {
    return rates(state);
  }
}

/// Returns whether it has got to the end. Otherwise `state` is as it was.
template <class Real, size_t count, class Rates, class Limits>
ConditionOf<Real> try_short_way(std::array<Real, count>& state, const Real& duration, Rates& rates,
                                const Limits& bounds, Tolerance tolerance) {
  using State = std::array<Real, count>;
  constexpr bool is_formula = IsFormula<Rates, State>;
  if constexpr (!is_formula && std::is_same_v<Limits, NoBounds>) {
    return false;
  } else {
    if (!(tolerance.relative > 0 && tolerance.absolute > 0)) return false;
    if constexpr (!is_formula) {
      if (!std::ranges::all_of(bounds, &Bounds::smooth)) return false;
    }
    const auto rates_at = [&](const auto& at) { return evaluate(rates, at); };
    const auto judge = std::get<is_formula>(std::pair(UsersWord{}, rates_at));
    try {
      SmoothSteps steps(state, rates_at, judge, bounds, tolerance);
      const ConditionOf<Real> is_done = follow(steps, duration);
      only_for(is_done, [&] { state = steps.state(); });
      return is_done;
    } catch (const std::exception&) {  // a long trial may reach a state that the model refuses
      if constexpr (!is_single<Real>) throw;
      return false;
    }
  }
}

template <class Real, size_t count>
std::array<double, count> unwrapped(const std::array<Real, count>& numbers) {
  return array_of<count>([&](size_t i) -> double { return lanes::plain(numbers[i]); });
}
template <class Real, size_t count>
std::array<Real, count> wrapped(const std::array<double, count>& numbers) {
  return array_of<count>([&](size_t i) { return Real(numbers[i]); });
}

/// The rates for plain numbers. `Real` is double, or one lane of it.
template <class Real, size_t count, class Rates>
auto for_long_way(Rates& rates) {
  using State = std::array<double, count>;
  auto at_state = [&rates](const State& at) {
    if constexpr (lanes::OnLanes<Real>) {
      return unwrapped(evaluate(rates, wrapped<Real>(at)));
    } else {
      return evaluate(rates, at);
    }
  };
  if constexpr (IsFormula<Rates, std::array<Real, count>>) {
    auto in_box = [&rates](const State& one, const State& other) __attribute__((noinline)) {
      const auto ranges = evaluate(
          rates, array_of<count>([&](size_t i) { return Interval<Real>::between(one[i], other[i], true); }));
      return array_of<count>([&](size_t i) {
        return Interval<double>(lanes::plain(ranges[i].low), lanes::plain(ranges[i].high),
                                lanes::plain(ranges[i].is_smooth));
      });
    };
    return RatesWithRanges<decltype(at_state), decltype(in_box)>{at_state, in_box};
  } else {
    return at_state;
  }
}

template <class Real, size_t count, class Rates, class Limits>
void go_either_way(std::array<Real, count>& state, const Real& duration, Rates& rates, const Limits& bounds,
                   Tolerance tolerance) {
  static_assert(std::is_same_v<lanes::NumberOf<Real>, double>, "integrate needs a std::array of double");
  const ConditionOf<Real> is_done = try_short_way(state, duration, rates, bounds, tolerance);
  if constexpr (!is_single<Real>) {
    lanes::set_aside(!is_done);
  } else if (!lanes::plain(is_done)) {
    auto plain_rates = for_long_way<Real, count>(rates);
    std::array<double, count> values = unwrapped(state);
    go_long_way(values, lanes::plain(duration), plain_rates, bounds, tolerance);
    state = wrapped<Real>(values);
  }
}

}  // namespace detail

/// Advances `state`, an array of doubles or of their lanes, by `duration`. The equations may be stiff.
/// `rates` says how fast each number changes, and does nothing else. It is a *formula*, `(const auto& state,
/// auto& change)`, which is written as a rule on lanes is. Or it takes only the state and returns an array;
/// that may be any C++, but takes ten searched sub-steps or more.
template <size_t count, class Rates, class Real>
void integrate(std::array<Real, count>& state, const std::type_identity_t<Real>& duration, Rates rates,
               Tolerance tolerance = {}) {
  static_assert(!detail::lanes::OnLanes<Real> || detail::IsFormula<Rates, std::array<Real, count>>,
                "on lanes, rates are a formula: write [&](const auto& y, auto& change) { change[0] = ...; }");
  detail::go_either_way(state, duration, rates, detail::NoBounds{}, tolerance);
}

/// The same, with a std::array of Bounds, one for each variable. No variable passes its bounds, and `rates`
/// is never asked for numbers beyond them. A variable stays on a bound for as long as its rate leads
/// outwards.
template <size_t count, class Rates, size_t bounded, class Real>
void integrate(std::array<Real, count>& state, const std::type_identity_t<Real>& duration, Rates rates,
               const std::array<Bounds, bounded>& bounds, Tolerance tolerance = {}) {
  static_assert(bounded == count, "integrate needs one Bounds for each variable; halo::Bounds{} has no ends");
  detail::go_either_way(state, duration, rates, bounds, tolerance);
}

}  // namespace halo
