// The loop of halo::integrate, and how its long way chooses the method of each sub-step.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "halo/detail/ode_smooth.hpp"
#include "halo/detail/ode_steps.hpp"

namespace halo::detail {

/// Tries sub-steps until they get to the end, which it returns, or until `steps` gives up. `try_step` calls
/// its second argument if it takes the sub-step, and returns the length that it wants next. No sub-step is
/// longer than the share `longest_share` of the duration.
template <class Real, class Steps>
ConditionOf<Real> follow(Steps& steps, const Real& duration) {
  const Real longest = Steps::longest_share * duration;
  Real done = 0, wanted = steps.first_length(longest);
  ConditionOf<Real> is_done = false, goes_on = (duration >= 0) & (duration < infinity);
  int tries = 0;
  const auto try_once = [&] {
    const Real left = duration - done, h = on::min(wanted, left);
    wanted =
        on::min(longest, steps.try_step(h, [&] { done += h, is_done = (h == left) | (done >= duration); }));
    goes_on = (!is_done) & steps.goes_on(++tries, wanted, duration - done);
  };
  while (only_for(goes_on, try_once)) {
  }
  return is_done;
}

/// The long way: each sub-step is searched, and ends at the first event.
template <size_t count, class Rates>
class SearchedSteps {
 public:
  static constexpr double longest_share = 0.1001;  // so that rounding leaves no eleventh

  SearchedSteps(OdeSteps<count, Rates>& steps, double duration) : steps_(steps), duration_(duration) {}

  double first_length(double longest) { return wanted_ = steps_.first_length(longest); }

  double try_step(double h, const auto& on_success) {
    balanced_tries_ += steps_.has_found_balance() ? 1 : 0;
    steps_.fit_tolerances(h, tries_ >= 1024);
    const auto trial = is_explicit_ ? steps_.explicit_step(h) : steps_.implicit_step(h);
    const double excess = steps_.excess(trial);
    if (!is_explicit_ && ((excess > 1 && ++refusals_ % 16 == 0) || tries_ % 256 == 0))
      steps_.doubt_smoothness();
    if (excess <= 1) {
      if (const double shorter = time_to_event(trial, h); shorter < h) {
        ++landings_;
        return shorter;
      }
      if (steps_.meets_ratio(trial)) return h;
      if (steps_.overshoots(trial, h)) return wanted_ = h / 4;
      steps_.accept(trial);
      on_success();
      if (h < wanted_) {  // an event says nothing of stiffness, or of the next sub-step's length
        ++landings_;
        return wanted_;
      }
    }
    return wanted_ = std::min(longest_share * duration_, h * growth_after(excess));
  }

  /// Sub-steps are explicit until they prove stiff, meet a stop, or get on too slowly.
  bool goes_on(int tries, double wanted, double left) {
    constexpr int free_tries = 40 + 2 * count, most_tries = 100'000;
    tries_ = tries;
    is_explicit_ &= !steps_.is_stiff() && !steps_.has_overshot() &&
                    tries - std::min(landings_, 4 * free_tries) < free_tries + 1024 * (1 - left / duration_);
    return tries < most_tries && balanced_tries_ < most_tries / 10 && wanted > 0;
  }

 private:
  /// It is `h` if no variable meets 0, a bound or a formula's kink before the trial's end.
  double time_to_event(const auto& trial, double h) {
    double time = steps_.time_to_zero(trial, h);
    if (time == h) time = steps_.time_to_turn(trial, h, is_explicit_);
    if constexpr (HasRanges<Rates, std::array<double, count>>) {
      // A pulse may lie between the samples. But rates that are nearly always rough must not hold it up.
      if (time == h && kinks_left_ > 0) {
        time = h * steps_.ranges_along(trial).share_to_kink();
        kinks_left_ -= time < h ? 1 : 0;
      }
    }
    return time;
  }

  OdeSteps<count, Rates>& steps_;
  double duration_, wanted_ = 0;  ///< the length that the error allows
  bool is_explicit_ = true;
  int tries_ = 0, landings_ = 0, refusals_ = 0, balanced_tries_ = 0, kinks_left_ = 256;
};

}  // namespace halo::detail
