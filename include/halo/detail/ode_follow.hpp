// How halo::integrate chooses the method and the length of each sub-step.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "halo/detail/ode_steps.hpp"

namespace halo::detail {

/// Returns whether it gets to the end.
template <size_t count, class Rates>
bool follow(OdeSteps<count, Rates>& steps, double duration) {
  constexpr size_t explicit_tries = 40 + 2 * count, most_tries = 100'000;
  const double longest = 0.1001 * duration;  // so that rounding leaves no eleventh
  double done = 0, wanted = steps.first_length(longest), to_zero = longest;
  [[maybe_unused]] int kinks_left = 256;
  for (size_t tries = 0, landings = 0, refusals = 0, balanced_tries = 0; done < duration; ++tries) {
    const double left = duration - done, h = std::min({wanted, std::exchange(to_zero, longest), left});
    balanced_tries += steps.has_found_balance() ? 1 : 0;
    if (tries == most_tries || balanced_tries == most_tries / 10 || h == 0) return false;
    steps.fit_tolerances(h, tries >= 1024);
    const bool is_explicit = tries - std::min(landings, 4 * explicit_tries) < explicit_tries &&
                             !steps.has_overshot() && !steps.is_stiff();
    const auto trial = is_explicit ? steps.explicit_step(h) : steps.implicit_step(h);
    const double excess = steps.excess(trial);
    if (!is_explicit && ((excess > 1 && ++refusals % 16 == 0) || tries % 256 == 0)) steps.doubt_smoothness();
    if (excess <= 1) {
      double shorter = steps.time_to_zero(trial, h);
      if (shorter == h) shorter = steps.time_to_turn(trial, h, is_explicit);
      if constexpr (HasRanges<Rates, std::array<double, count>>) {
        // The error's estimate can miss a kink. But rates that are nearly always rough must not hold it up.
        if (shorter == h && kinks_left > 0) {
          shorter = h * steps.ranges_along(trial).share_to_kink();
          kinks_left -= shorter < h ? 1 : 0;
        }
      }
      if (shorter < h) {
        to_zero = shorter;
      } else if (steps.meets_ratio(trial)) {
        continue;
      } else if (steps.overshoots(trial, h)) {
        wanted = h / 4;
        continue;
      } else {
        steps.accept(trial);
        done = h == left ? duration : done + h;
      }
      if (shorter < wanted) {  // this says nothing of stiffness, or of the next sub-step's length
        ++landings;
        continue;
      }
    }
    wanted = std::min(longest, h * 0.9 / std::sqrt(std::sqrt(std::clamp(excess, 1e-3, 1e4))));
  }
  return true;
}

}  // namespace halo::detail
