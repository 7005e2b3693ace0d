// The short way of halo::integrate: explicit sub-steps of any length, with no search, for as long as the
// rates are known to be smooth along each. It is one text for plain numbers and for lanes. Each lane has
// sub-steps of its own, and so gets the bits that it would get alone.
#pragma once

#include <array>
#include <cmath>

#include "halo/detail/ode_intervals.hpp"
#include "halo/detail/ode_settings.hpp"
#include "halo/detail/ode_stages.hpp"

namespace halo::detail {

template <class Real>
inline constexpr bool is_single = !lanes::OnLanes<Real> || lanes::is_one_lane<lanes::TargetOf<Real>>;

/// Runs `body` for the lanes for which the condition holds, and returns whether there are any. Unlike a
/// `when`, it lets the body change plain variables, and so it returns false while a rule is traced.
template <class Condition>
bool only_for(const Condition& condition, const auto& body) {
  if constexpr (is_single<Condition>) {
    const bool holds = lanes::plain(condition);
    if (holds) body();
    return holds;
  } else if constexpr (lanes::is_traced<lanes::TargetOf<Condition>>) {
    lanes::set_aside(condition);  // only so that the trace knows what it reads
    body();
    return false;
  } else {
    lanes::Frame& frame = lanes::frame();
    const lanes::Bits outer = frame.active, inner = outer & condition.held.all & frame.live;
    if (inner == 0) return false;
    frame.active = inner;
    body();
    frame.active = outer;
    return true;
  }
}

/// On vectors, this keeps one copy of `work` for all its callers.
template <class Real>
auto apart(const auto& work) {
  if constexpr (requires { lanes::TargetOf<Real>::call_apart(work); }) {
    return lanes::TargetOf<Real>::call_apart(work);
  } else {
    return work();
  }
}

/// `Limits` is a std::array of Bounds, or NoBounds.
struct NoBounds {};

/// `Judge` is the formula as a function of intervals, or this if every bound is `smooth`.
struct UsersWord {};

template <class Real, size_t count, class Limits, class Rates, class Judge>
class SmoothSteps {
 public:
  using State = std::array<Real, count>;
  using Condition = ConditionOf<Real>;

  SmoothSteps(const State& start, const Rates& rates, const Judge& judge, const Limits& bounds,
              Tolerance tolerance)
      : rates_(rates),
        judge_(judge),
        bounds_(bounds),
        tolerance_(tolerance),
        y_(start),
        slope_(rates_after({})) {}

  /// Only a formula can show that there is no pulse. Other rates are sampled well inside any that lasts a
  /// tenth of the duration.
  static constexpr double longest_share = std::is_same_v<Judge, UsersWord> ? 0.2501 : 1;

  static Real first_length(const Real& longest) { return longest; }

  Real try_step(const Real& h, const auto& on_success) {
    const ExplicitStages<Real, count> stages(slope_, h,
                                             [&](const State& change) { return rates_after(change); });
    const State end = after(stages.change);
    Condition is_sound = true;
    const State aims = array_of<count>([&](size_t i) -> Real {
      const Real from = on::abs(y_[i]), to = on::abs(end[i]);
      const Real tolerated = tolerance_.absolute + tolerance_.relative * on::max(from, to);
      // Error alone must not make an amount negative.
      const Condition slips = ((y_[i] < 0) ^ (end[i] < 0)) & (to < 8 * tolerated);
      is_sound = is_sound & (to < infinity) & !slips;
      // A variable that multiplies keeps some digits however faint it is.
      return on::where((from > 0) & (to > 2 * from), on::min(tolerated, 0x1p-14 * to), tolerated);
    });
    const State shares = stages.judge(aims, h).shares;
    for (const Real& share : shares) is_sound = is_sound & (share <= 1);
    const Real excess = greatest_of(shares);
    only_for(is_sound, [&] { is_sound = is_smooth_along(stages, h, excess); });
    only_for(is_sound, [&] {
      y_ = end, slope_ = stages.at_end;
      on_success();
    });
    const Condition is_rough = (!is_sound) & (excess <= 1);
    most_growth_ = on::where(is_rough, 1.5, most_growth_);
    return h * on::where(is_rough, 0.3, on::min(most_growth_, growth_after(excess)));
  }

  /// It gives up early on equations that are stiff or rough. The first few sub-steps may be short for the
  /// sake of a brief transient.
  static Condition goes_on(int tries, const Real& wanted, const Real& left) {
    constexpr int most_tries = 128;
    return wanted * ((most_tries - tries) * (tries < 24 ? 32 : 1)) > left;
  }

  const State& state() const { return y_; }

 private:
  static constexpr bool is_bounded = !std::is_same_v<Limits, NoBounds>;

  /// A trial that passes a bound is refused, whatever the rates there.
  State rates_at(const State& state) const {
    if constexpr (is_bounded) {
      Condition is_within = true;
      for (size_t i = 0; i < count; ++i)
        is_within = is_within & (state[i] >= bounds_[i].lower) & (state[i] <= bounds_[i].upper);
      State rates = array_of<count>([](size_t) { return Real(NAN); });
      only_for(is_within, [&] { rates = rates_(state); });
      return rates;
    } else {
      return rates_(state);
    }
  }

  State after(const State& change) const {
    return array_of<count>([&](size_t i) -> Real { return y_[i] + change[i]; });
  }
  State rates_after(const State& change) const {
    return apart<Real>([&] { return rates_at(after(change)); });
  }

  /// The box holds every stage, and the cubic through both ends, which lies within its four control points.
  Condition is_smooth_along(const ExplicitStages<Real, count>& stages, const Real& h,
                            [[maybe_unused]] const Real& excess) const {
    Condition is_smooth = true;
    const auto box = array_of<count>([&](size_t i) {
      const Real second = 1.0 / 3 * h * slope_[i], third = stages.change[i] - 1.0 / 3 * h * stages.at_end[i];
      const auto of_changes = [&](const auto& pick) {
        return pick(Real(0), second, third, stages.change[i], stages.to_c[i], stages.to_d[i], stages.to_e[i],
                    stages.to_f[i]);
      };
      const Real low = y_[i] + of_changes([](const auto&... all) { return least(all...); });
      const Real high = y_[i] + of_changes([](const auto&... all) { return greatest(all...); });
      // Within 64 times the absolute tolerance, a ratio or a root needs the care of the long way.
      const Real margin = 64 * tolerance_.absolute + (tolerance_.relative + 0x1p-44) * on::abs(y_[i]) +
                          1.0 / 32 * (high - low);
      const Interval<Real> range(low - margin, high + margin, true);
      if constexpr (is_bounded)
        is_smooth = is_smooth & (low >= bounds_[i].lower) & (high <= bounds_[i].upper);
      if constexpr (std::is_same_v<Judge, UsersWord>) {
        // That word allows a pole at a bound. One that the variable leaves is a jump at the first stage,
        // whose error is 3 times its estimate.
        const auto avoids = [&](double bound, const Real& nearest) -> Condition {
          if (std::isinf(bound)) return true;
          return (range - bound).is_clear_of_zero() | ((nearest == y_[i]) & (excess <= 1.0 / 3));
        };
        is_smooth = is_smooth & avoids(bounds_[i].lower, low) & avoids(bounds_[i].upper, high);
      }
      return range;
    });
    if constexpr (!std::is_same_v<Judge, UsersWord>) {
      only_for(is_smooth, [&] {
        for (const Interval<Real>& rate : judge_(box)) is_smooth = is_smooth & rate.is_smooth;
      });
    }
    return is_smooth;
  }

  const Rates& rates_;
  const Judge& judge_;
  const Limits& bounds_;
  Tolerance tolerance_;
  State y_, slope_;
  Real most_growth_ = 5;
};

}  // namespace halo::detail
