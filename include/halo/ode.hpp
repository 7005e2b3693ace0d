// Ordinary differential equations inside an agent, such as a signalling pathway. docs/cells.md has an
// example.
//
// A call keeps nothing for the next, so its result depends only on its arguments. See
// journal/equations-in-a-cell.md and journal/bounds-of-equations.md.
#pragma once

#include <array>
#include <cmath>
#include <stdexcept>

#include "halo/detail/ode_bounds.hpp"
#include "halo/detail/ode_follow.hpp"
#include "halo/detail/ode_settings.hpp"

namespace halo {
namespace detail {

/// `begin` puts `state` at the start of each attempt.
template <size_t count, class Rates>
void integrate_from(const auto& begin, std::array<double, count>& state, double duration, Rates& rates,
                    Tolerance tolerance, bool smooth) {
  if (!(duration >= 0 && std::isfinite(duration) && tolerance.relative > 0 && tolerance.absolute > 0))
    throw std::invalid_argument("integrate needs a duration of 0 or more, and tolerances above 0");
  // Not all traces can be followed, and the tolerance does not ask for that.
  for (const bool follows_traces : {true, false}) {
    state = begin();
    OdeSteps<count, Rates> steps(state, duration, rates, tolerance, follows_traces);
    if (follow(steps, duration, smooth)) return;
    if (!steps.has_found_traces()) break;
  }
  throw std::range_error(
      "integrate cannot follow the equations: a rate is NaN or jumps to and fro, or a variable grows "
      "without bound; if a rate changes steeply within the tolerance, lower that");
}

}  // namespace detail

/// Advances `state` by `duration`. `rates` takes such an array, returns how fast each number changes, and
/// does nothing else. It takes as many sub-steps as the tolerance needs, and at least ten. Beyond the first
/// few dozen they are implicit, so the equations may be stiff.
template <size_t count, class Rates>
void integrate(std::array<double, count>& state, double duration, Rates rates, Tolerance tolerance = {}) {
  detail::integrate_from([start = state] { return start; }, state, duration, rates, tolerance, false);
}

/// The same, with a std::array of Bounds, one for each variable. No variable passes its bounds, and `rates`
/// is never asked beyond them. A variable stays on a bound for as long as its rate leads outwards.
template <size_t count, class Rates, size_t bounded>
void integrate(std::array<double, count>& state, double duration, Rates rates,
               const std::array<Bounds, bounded>& bounds, Tolerance tolerance = {}) {
  static_assert(bounded == count, "integrate needs one Bounds for each variable; halo::Bounds{} has no ends");
  detail::BoundedRates<count, Rates> within(rates, bounds, duration, tolerance);
  std::array<double, count> places{};
  detail::integrate_from([&] { return within.places_of(state); }, places, duration, within, tolerance,
                         within.is_smooth());
  state = within.values_at(places);
}

}  // namespace halo
