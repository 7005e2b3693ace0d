// The sub-steps of halo::integrate.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <optional>
#include <utility>
#include <vector>

#include "halo/detail/ode_bounds.hpp"
#include "halo/detail/ode_factors.hpp"
#include "halo/detail/ode_holes.hpp"
#include "halo/detail/ode_ranges.hpp"
#include "halo/detail/ode_slopes.hpp"
#include "halo/detail/ode_spikes.hpp"
#include "halo/detail/ode_stages.hpp"
#include "halo/detail/ode_traces.hpp"
#include "halo/halo.hpp"

namespace halo::detail {

/// Sub-steps of two methods, from one state. Each also estimates its error.
/// A rule inlines all that it calls, so without `noinline` a model would take minutes to compile.
template <size_t count, class Rates>
class OdeSteps {
 public:
  using State = std::array<double, count>;
  using Trial = OdeTrial<count>;

  /// `follows_traces` lets the tolerances of ratios and faint balances fall below the absolute one.
  OdeSteps(State& state, double duration, Rates& rates, Tolerance tolerance, bool follows_traces)
      : y_(state),
        follows_traces_(follows_traces),
        duration_(duration),
        rates_(rates),
        tolerance_(tolerance) {
    holes_ = each([&](size_t i) { return hole_for(i); });
    meets_ratio({});
    fit_tolerances(duration, false);
  }

  /// Before a sub-step. One that is very short may be passing a jump, which needs the whole tolerance.
  [[gnu::noinline]] void fit_tolerances(double h, bool seems_stuck) {
    absolute_.fill(tolerance_.absolute);
    rests_ = {}, length_ = h;
    for (size_t i = 0; i < count; ++i) {
      if (follows_traces_ && seems_stuck && std::abs(y_[i]) <= tolerance_.absolute) {
        const double balance = faint_balance(halo::copysign(tolerance_.absolute, y_[i] + 0.0),
                                             [&](double value) { return rates_with(i, value)[i]; });
        if (balance != 0) absolute_[i] = tolerance_.relative * std::max(std::abs(balance), std::abs(y_[i]));
        has_found_balance_ |= balance != 0;
      }
      if (!ratios_.has(i)) continue;
      const double size = ratios_.size(i, y_);
      rests_[i] = size < ratios_.least_size();
      holes_[i] = 0, has_found_ratio_ = true;
      if (h > 0x1p-56 * duration_)
        absolute_[i] =
            std::min(absolute_[i], 0x1p-12 * tolerance_.relative * std::max(size, ratios_.least_size()));
    }
  }

  bool has_found_balance() const { return has_found_balance_; }
  bool has_found_traces() const { return has_found_balance_ || has_found_ratio_; }

  /// Whether the trial leads into a ratio, and so must be taken again with that one's tolerance.
  bool meets_ratio(const Trial& trial) {
    return follows_traces_ && ratios_.find(y_, after(trial.change), 64 * tolerance_.absolute, rates_);
  }

  Trial explicit_step(double h) {
    const ExplicitStages<double, count> stages(slope(), h,
                                               [&](const State& change) { return rates_after(change); });
    const State aims = array_of<count>([&](size_t i) { return tolerated_over(i, stages.change[i]); });
    const auto judged = stages.judge(aims, h);
    // An unstable sub-step can leave a balance that is narrower than the tolerance, so it is never taken.
    const bool is_unsound = judged.stiffness > stable_limit && greatest_of(judged.shares) <= 1;
    stiff_trials_ += is_unsound ? enough_stiff_trials : judged.stiffness > 2 ? 1 : 0;
    return {stages.change, each([&](size_t i) { return (is_unsound ? 2 : judged.shares[i]) * aims[i]; })};
  }

  [[gnu::noinline]] Trial implicit_step(double h) {
    const State f1 = slope();
    OdeFactors<count> factors{matrix_at(f1, h)};
    // Otherwise the sub-step would damp what grows, or leap over the pole of y' = y * y.
    if (!factors.eliminate_unless_growing()) return {{}, {infinity}};
    Trial trial = implicit_trial(f1, h, factors, [&](const State& change) { return rates_after(change); });
    const State change = trial.change;
    if (excess(trial) > 1) return trial;
    doubt_balances(trial, factors, h);
    for (const Narrow& narrow : narrows_) {
      const size_t own = narrow.variable;
      const State before = trial.change;
      const std::optional<double> way = move_to_balance(narrow, change[own] / h, 0, trial.change);
      // The move takes other variables along, and could throw one over its pole.
      for (size_t i = 0; i < count; ++i)
        trial.error[i] = std::max(trial.error[i], std::abs(trial.change[i] - before[i]));
      if constexpr (has_bounds<Rates>) {
        if (!way && leaves_balance(trial, own, h)) continue;
      }
      if (!way && lands_in_notch(trial, own, h)) continue;
      trial.error[own] = std::max(trial.error[own], std::abs(way.value_or(8 * tolerated(own, size_of(own)))));
    }
    return trial;
  }

  double first_length(double longest) { return first_sub_step(y_, slope(), longest); }

  /// The worst error, over what is tolerated. It is infinite if any number is not finite.
  double excess(const Trial& trial) const {
    double worst = 0;
    for (size_t i = 0; i < count; ++i) {
      if (!std::isfinite(y_[i] + trial.change[i] + trial.error[i])) return infinity;
      worst = std::max(worst, std::abs(trial.error[i]) / tolerated_over(i, trial.change[i]));
    }
    return worst;
  }

  /// Rates often change abruptly near 0, where no stage may fall. So a variable changes its sign only from 0
  /// itself. If one leaps over 0 in this trial, this gives a shorter sub-step that may land there; otherwise
  /// `h`. A variable that leaps over a distant bound gets half the sub-step, until it is near enough for that
  /// bound to become its 0.
  double time_to_zero(const Trial& trial, double h) {
    const State end = after(trial.change), rates = slope();
    double least = h;
    for (size_t i = 0; i < count; ++i) {
      if (!is_past_zero(i, end[i]) || std::abs(end[i]) <= absolute_[i]) continue;
      const double way = y_[i] - halo::copysign(absolute_[i] / 1024, end[i]);
      const double by_slope = -way / rates[i], by_chord = h * (way / (y_[i] - end[i]));
      const double aim = y_[i] == 0 ? h / 4 : by_slope > 0 && by_slope < h ? by_slope : by_chord;
      least = std::min({least, aim, 0.99 * h});
    }
    if constexpr (has_bounds<Rates>) {
      for (size_t i = 0; i < count && least == h; ++i) {
        if (rates_.trespass(i, end[i]) > absolute_[i]) least = h / 2;
      }
    }
    return least;
  }

  /// A bound holds a variable only until its rate turns, whether it rests there or only brushes it. If that
  /// happens within this trial, this gives the time of the turn; otherwise `h`.
  double time_to_turn(const Trial& trial, double h, bool is_explicit) {
    double share = 1;
    if constexpr (has_bounds<Rates>) {
      std::optional<State> last;
      for (size_t i = 0; i < count; ++i) {
        const double change = trial.change[i], reach = std::abs(h * slope_[i]) + std::abs(change);
        const auto depth_after = [&](double way) {
          return is_held_[i] ? infinity : rates_.trespass(i, y_[i] + way);
        };
        if (!rates_.has_room(i) || !(std::max(depth_after(reach), depth_after(-reach)) > 0)) continue;
        if (!last) last = rates_after(trial.change);
        // A stiff variable's rate says little of where it is heading.
        const double trust = is_explicit ? 1 : 1 / (1 + h * std::abs(own_slopes_[i]));
        const Course course(change, trust * (h * slope_[i] - change), trust * (h * (*last)[i] - change));
        share = std::min(share, course.share_to_turn(depth_after, tolerated(i, std::abs(y_[i]))));
      }
    }
    return h * share;
  }

  /// Whether the straight line to the trial's end passes a spike, or takes a variable to where its own move
  /// has abruptly turned its rate against it. That may be within the tolerance, but the variable would then
  /// bounce off its balance for ever, or leak through.
  [[gnu::noinline]] bool overshoots(const Trial& trial, double h) {
    const auto part = [&](double share) {
      return array_of<count>([&](size_t i) { return share * trial.change[i]; });
    };
    const State noise = each([&](size_t i) {
      // At a faint balance of a root, the terms that cancel are far larger than the Jacobian shows.
      const double faint = absolute_[i] < tolerance_.absolute ? std::abs(own_slopes_[i] * y_[i]) : 0;
      return 0x1p-32 * tolerated(i, std::abs(y_[i])) / h + noise_[i] + 0x1p-46 * faint;
    });
    // A rate that subtracts large numbers has more rounding error than the Jacobian shows. But no leap
    // matters that could not move its variable by a thousandth of the tolerance, in all the time that it has.
    const State harmless = each([&](size_t i) {
      return 0x1p-10 * tolerated(i, std::abs(y_[i])) * std::max(1 / duration_, relaxation_[i] / 64);
    });
    RatesOnWay way([&](double share) { return rates_after(part(share)); }, slope(), noise, harmless);
    bool is_too_far = way.has_spike() || lands_too_far(trial, noise, harmless);
    const auto are_suspect =
        array_of<count>([&](size_t i) { return has_overshot_ || way.sags(i) || way.is_abrupt(i); });
    const Dip dip = is_too_far ? Dip::none : ranges_along(trial).dip(are_suspect, noise);
    if (dip == Dip::unknown) return true;
    is_too_far |= dip == Dip::found;
    for (size_t i = 0; i < count && !is_too_far; ++i) {
      if (is_held_[i] || !way.is_abrupt(i) || !way.opposes(i, trial.change[i])) continue;
      const State others =
          each([&](size_t j) { return j != i && trial.change[j] * slope_[j] > 0 ? trial.change[j] : 0; });
      is_too_far = rates_after(others)[i] * slope_[i] > 0;
    }
    has_overshot_ |= is_too_far;
    return is_too_far;
  }

  RangesOnWay<count, Rates> ranges_along(const Trial& trial) const {
    return {rates_, y_, after(trial.change), absolute_};
  }

  /// The next Jacobian does not take the rates to be smooth, and nor do later ones while that makes a
  /// difference. Each costs some 40 times the calls.
  void doubt_smoothness() { is_rough_ = true; }
  /// After that, no Jacobian does.
  bool has_overshot() const { return has_overshot_; }
  bool is_stiff() const { return stiff_trials_ >= enough_stiff_trials; }

  void accept(const Trial& trial) {
    const State start = y_, end = after(trial.change);
    y_ = each([&](size_t i) { return is_past_zero(i, end[i]) ? 0 : end[i]; });
    const auto bridged = [&](const State& at) { return rates_at(at); };
    for (size_t i = 0; i < count; ++i) {
      if (std::abs(y_[i]) < std::min(std::abs(start[i]), next_to_hole) && !ratios_.has(i))
        y_[i] = clear_of_hole(rates_, bridged, y_, i, start[i]);
      const bool is_put = y_[i] != end[i] || is_held_[i];
      carried_[i] = is_put ? 0 : (carried_[i] + trial.change[i]) - (end[i] - start[i]);
      if constexpr (has_bounds<Rates>) {
        if (rates_.settle(i, y_[i])) carried_[i] = 0, holes_[i] = hole_for(i);
      }
    }
    has_slope_ = false;
  }

 private:
  using Matrix = std::array<State, count>;
  using Narrow = NarrowVariable<count>;
  static constexpr int enough_stiff_trials = 15;

  /// `accept` puts a variable that ends just past 0 back on it. That can take another one over its pole.
  bool lands_too_far(const Trial& trial, const State& noise, const State& harmless) const {
    const State end = after(trial.change);
    const State back = each([&](size_t i) { return is_past_zero(i, end[i]) ? -end[i] : 0; });
    if (back == State{}) return false;
    const auto landing = [&](double share) {
      return plain_rates_after(each([&](size_t i) { return trial.change[i] + share * back[i]; }));
    };
    const State before = landing(0), landed = landing(1);
    // The noise that is allowed a narrow variable would hide its pole, so it must not lose its balance at
    // all.
    const auto is_upset = [&](const Narrow& narrow) {
      const size_t own = narrow.variable;
      return back[own] == 0 && std::abs(landed[own] - before[own]) > noise[own];
    };
    return std::ranges::any_of(narrows_, is_upset) ||
           RatesOnWay(landing, before, noise, harmless).has_spike();
  }

  /// A stiff variable's error is taken to be small, since the Jacobian has its rate balanced close by. If
  /// twice that distance does not get beyond the balance, there may be none, and the error is raised.
  void doubt_balances(Trial& trial, const OdeFactors<count>& factors, double h) const {
    const auto imbalance_at = [&](const State& shift) {
      const State rates = rates_after(each([&](size_t i) { return trial.change[i] + shift[i]; }));
      return each([&](size_t i) { return rates[i] - (trial.change[i] + 2 * shift[i]) / h; });
    };
    const State imbalance = imbalance_at({}), way = factors.solve(imbalance);
    State held = each([&](size_t i) {
      const double size = std::abs(y_[i]), distance = std::abs(way[i]);
      return distance > 0x1p-44 * size && std::abs(imbalance[i]) > noise_[i] &&
                     h * std::abs(imbalance[i]) > std::max(tolerated(i, size), 8 * distance)
                 ? way[i]
                 : 0;
    });
    for (const Narrow& narrow : narrows_) held[narrow.variable] = 0;  // their balances are searched for
    if (held == State{}) return;
    const State way_back = factors.solve(imbalance_at(each([&](size_t i) { return 2 * way[i]; })));
    for (size_t i = 0; i < count; ++i) {
      if (held[i] * way_back[i] > 0)
        trial.error[i] = 8 * tolerated(i, std::abs(y_[i]) + std::abs(trial.change[i]));
    }
  }

  static State each(const auto& value_of) { return state_of<count>(value_of); }
  double tolerated(size_t i, double size) const { return absolute_[i] + tolerance_.relative * size; }
  /// A held variable's error matters only in that its rate may turn, so a steady one needs few digits.
  double tolerated_over(size_t i, double change) const {
    const double lead = is_held_[i] ? std::abs(change) - 4 * std::abs(length_ * slope_[i] - change) : 0;
    return std::max(tolerated(i, std::max(std::abs(y_[i]), std::abs(y_[i] + change))), 0x1p-10 * lead);
  }
  double size_of(size_t i) const { return std::abs(y_[i]) + absolute_[i] / tolerance_.relative; }
  double hole_for(size_t i) const { return y_[i] == 0 ? 0 : tolerance_.absolute + 0x1p-30 * std::abs(y_[i]); }

  [[gnu::noinline]] State rates_at(const State& state) const {
    for (size_t i = 0; i < count; ++i) {
      if (!(std::abs(state[i]) < holes_[i])) continue;
      if (const std::optional<State> bridged = bridge_hole(rates_, state, i, tolerance_.absolute, holes_[i]))
        return *bridged;
    }
    const State rates = rates_(state);
    return array_of<count>(
        [&](size_t i) { return rests_[i] ? rates[i] - ratios_.shrinking(i, state, rates) : rates[i]; });
  }

  const State& slope() {
    if (std::exchange(has_slope_, true)) return slope_;
    slope_ = rates_at(y_);
    if constexpr (has_bounds<Rates>) {
      for (size_t i = 0; i < count; ++i) is_held_[i] = rates_.presses(i, y_[i], slope_[i]);
    }
    return slope_;
  }

  /// A variable at 0 is on the side for which it is heading, or else on the positive one.
  bool is_past_zero(size_t i, double value) const {
    const double side = y_[i] != 0 ? y_[i] : slope_[i];
    return (side >= 0 && value < 0) || (side < 0 && value > 0);
  }

  State after(const State& change) const {
    return array_of<count>([&](size_t i) { return is_held_[i] ? y_[i] : y_[i] + (carried_[i] + change[i]); });
  }

  /// A stage may dip below 0 where the solution does not. If a root or a power has no value there, 0 stands
  /// in, or else a number next to it.
  [[gnu::noinline]] State plain_rates_after(const State& change) const {
    const State stage = after(change);
    State rates = rates_at(stage);
    for (const double floor : {0.0, next_to_hole}) {
      if (!has_nan(rates)) break;
      const State raised = rates_at(
          each([&](size_t i) { return y_[i] >= 0 && stage[i] <= 0 ? std::min(floor, y_[i]) : stage[i]; }));
      rates = each([&](size_t i) { return std::isnan(rates[i]) ? raised[i] : rates[i]; });
    }
    return rates;
  }

  /// Adds to `change` what gives that variable the `rate`, unless it is within `slack` of that. The others
  /// move too, as its fast reaction would move them. Returns how far it has gone, or nothing if the balance
  /// is not close by.
  std::optional<double> move_to_balance(const Narrow& narrow, double rate, double slack,
                                        State& change) const {
    const size_t own = narrow.variable;
    const double reach = 16 * tolerated(own, std::abs(y_[own]));
    // Behind a pole the rate leads outwards again. So the search goes as far as a bound only if the variable
    // rests there, and has no balance before it.
    if constexpr (has_bounds<Rates>) {
      const double room = -std::max(rates_.trespass(own, y_[own]), rates_.trespass(own, after(change)[own]));
      const auto way =
          room > 0 ? move_within(std::min(reach, room), narrow, rate, slack, change) : std::nullopt;
      if (way || room > absolute_[own] / 1024) return way;
    }
    // A notch with level sides shows only on a way that is not far longer than it.
    const std::optional<double> way = move_within(reach, narrow, rate, slack, change);
    const double near = 16 * narrow.column.nudge;
    const bool may_be_notch = near < reach && near > 0x1p-42 * std::abs(y_[own]);
    return way || !may_be_notch ? way : move_within(near, narrow, rate, slack, change);
  }

  [[gnu::noinline]] std::optional<double> move_within(double reach, const Narrow& narrow, double rate,
                                                      double slack, State& change) const {
    const size_t own = narrow.variable;
    const State& slopes = narrow.column.slopes;
    constexpr double here = 0.4;  // of the way that is searched, so that no halving falls on it
    const auto moved = [&](const State& from, double share) {
      return each([&](size_t i) { return from[i] + (share - here) * reach * (slopes[i] / slopes[own]); });
    };
    const auto surplus_at = [&](double share) {
      return std::array{plain_rates_after(moved(change, share))[own] - rate};
    };
    if (std::abs(surplus_at(here)[0]) <= slack) return 0;
    // Once the drive has turned, the only balance is behind the pole.
    for (const double end : {0.0, 1.0}) {
      if ((surplus_at(end)[0] > 0) != (plain_rates_after(moved({}, end))[own] > slope_[own]))
        return std::nullopt;
    }
    const std::array noise{0x1p-51 * std::abs(rate) + std::numeric_limits<double>::min()};
    const std::optional<double> share = RatesOnWay(surplus_at, surplus_at(0), noise).fall_through_zero(slack);
    if (!share) return std::nullopt;
    change = moved(change, *share);
    return (*share - here) * reach;
  }

  /// A variable rests beside its bound, and then its balance goes. The Jacobian still has the steep slope
  /// there, and would hold it for ever. So the trial ends a little inside, or on the bound, if the rate leads
  /// on that way.
  bool leaves_balance(Trial& trial, size_t own, double h) const {
    const double inside = absolute_[own] / 1024;
    if (!rates_.is_from_bound(own) || y_[own] > inside) return false;
    for (const double move : {inside, -(y_[own] + carried_[own])}) {
      State change = trial.change;
      change[own] = move;
      const State rates = plain_rates_after(change);
      if (!(move > 0 ? rates[own] > 0 : rates[own] <= 0)) continue;
      end_at(change, rates, h, trial);
      return true;
    }
    return false;
  }

  /// At the tip of a notch the rate only touches 0, which is no balance. So the trial ends on the tip.
  bool lands_in_notch(Trial& trial, size_t own, double h) const {
    State change = trial.change;
    change[own] = halo::copysign(0x1p-40 * y_[own], slope_[own]);
    const std::optional<double> tip = ranges_along({change, {}}).standstill(own);
    if (!tip) return false;
    change[own] = (*tip - y_[own]) - carried_[own];
    end_at(change, plain_rates_after(change), h, trial);
    return true;
  }

  /// Whatever the `rates` at that end would not give counts as error.
  static void end_at(const State& change, const State& rates, double h, Trial& trial) {
    for (size_t i = 0; i < count; ++i)
      trial.error[i] = std::max(trial.error[i], std::abs(h * rates[i] - trial.change[i]));
    trial.change = change;
  }

  /// As they would be if they went on straight from each narrow balance.
  State rates_after(const State& change) const {
    return narrows_.empty() ? plain_rates_after(change) : straightened_rates_after(change);
  }
  [[gnu::noinline]] State straightened_rates_after(State change) const {
    State back{};
    for (const Narrow& narrow : narrows_) {
      const double slack = -narrow.column.slopes[narrow.variable] * narrow.column.nudge / 4;
      const double way = move_to_balance(narrow, slope_[narrow.variable], slack, change).value_or(0);
      for (size_t i = 0; i < count; ++i) back[i] -= way * narrow.column.slopes[i];
    }
    const State rates = plain_rates_after(change);
    return each([&](size_t i) { return rates[i] + back[i]; });
  }

  /// 2 / h less the Jacobian, which comes from differences.
  Matrix matrix_at(const State& rates, double h) {
    Matrix matrix{};
    noise_ = {};
    narrows_.clear();
    const bool is_careful = std::exchange(is_rough_, false) || has_overshot_;
    for (size_t column = 0; column < count; ++column) {
      if (is_held_[column]) {
        matrix[column][column] = 2 / h, relaxation_[column] = own_slopes_[column] = 0;
        continue;
      }
      const auto smooth = Slopes<count>::if_smooth(size_of(column), y_[column], column, rates, h,
                                                   [&](double value) { return rates_with(column, value); });
      const Slopes<count> found = is_careful ? rough_slopes(rates, column) : smooth;
      const bool is_fast = is_careful && h * found.slopes[column] < -4;
      const bool is_narrow = is_fast && bends_within_tolerance(found, rates, column);
      relaxation_[column] = is_careful && !is_narrow && found.nudge >= tolerated(column, std::abs(y_[column]))
                                ? -found.slopes[column]
                                : 0;
      own_slopes_[column] = found.slopes[column];
      if (is_narrow) narrows_.push_back({column, found});
      for (size_t row = 0; row < count; ++row) {
        matrix[row][column] = -found.slopes[row];
        is_rough_ |= std::abs(found.slopes[row] - smooth.slopes[row]) >
                     (std::abs(found.slopes[row]) + size_of(row) / size_of(column) / duration_) / 64;
        noise_[row] += std::abs(found.slopes[row]) * (is_narrow ? found.nudge / 4 : found.grain);
      }
      matrix[column][column] += 2 / h;
    }
    return matrix;
  }

  /// A short nudge does not show that, since it may be short for the sake of another variable's rate.
  bool bends_within_tolerance(const Slopes<count>& found, const State& rates, size_t own) const {
    const double tolerance = tolerated(own, std::abs(y_[own])), slope = found.slopes[own];
    if (!(found.nudge < tolerance)) return false;
    const auto wide =
        Slopes<count>::over(tolerance, y_[own], rates, [&](double value) { return rates_with(own, value); });
    return !(std::abs(wide.slopes[own] - slope) + wide.bends[own] < std::abs(slope) / 64);
  }

  State rates_with(size_t i, double value) const {
    State nudged = y_;
    nudged[i] = value;
    return rates_at(nudged);
  }

  Slopes<count> rough_slopes(const State& rates, size_t column) const {
    const State negligible = each([&](size_t row) { return size_of(row) / size_of(column) / duration_; });
    Slopes<count> found = Slopes<count>::surest(size_of(column), y_[column], rates, negligible,
                                                [&](double value) { return rates_with(column, value); });
    if (found.grain < 0x1p-36 * size_of(column)) found.grain = 0x1p-53 * std::abs(y_[column]);
    return found;
  }

  State& y_;
  State carried_{};     ///< what rounding has left out of `y_`, so that any sub-step moves a clock
  State slope_{};       ///< the rates at `y_`, if `has_slope_`
  State noise_{};       ///< their rounding error, as the last Jacobian shows it
  State relaxation_{};  ///< likewise: how fast each returns to its balance, if its rate is straight there
  State own_slopes_{};  ///< likewise: its diagonal
  std::vector<Narrow> narrows_;  ///< likewise
  mutable State holes_{};  ///< how far from 0 each variable's hole would reach; 0 if it is known to have none
  State absolute_{};       ///< each variable's absolute tolerance
  Ratios<count> ratios_;
  std::array<bool, count> rests_{};  ///< see Ratios::least_size
  /// On a bound for the whole sub-step. Its change is what the bound takes away, and has an error like any.
  std::array<bool, count> is_held_{};
  bool has_slope_ = false, is_rough_ = false, has_overshot_ = false, has_found_balance_ = false;
  bool follows_traces_, has_found_ratio_ = false;
  int stiff_trials_ = 0;
  double duration_, length_ = 0;
  Rates& rates_;
  Tolerance tolerance_;
};

}  // namespace halo::detail
