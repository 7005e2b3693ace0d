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
  struct Trial {
    State change, error;
  };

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
    rests_ = {};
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
    const State end = after(stages.change);
    const State aims =
        array_of<count>([&](size_t i) { return tolerated(i, std::max(std::abs(y_[i]), std::abs(end[i]))); });
    const auto judged = stages.judge(aims, h);
    stiff_trials_ += judged.stiffness > 2 ? 1 : 0;
    return {stages.change, array_of<count>([&](size_t i) { return judged.shares[i] * aims[i]; })};
  }

  /// Of third order: Rodas3, of Sandu et al., Atmospheric Environment 31(20), 1997. It is stable however fast
  /// a decay is.
  [[gnu::noinline]] Trial implicit_step(double h) {
    const State f1 = slope();
    Factors factors{matrix_at(f1, h)};
    // Otherwise the sub-step would damp what grows, or leap over the pole of y' = y * y.
    if (!factors.eliminate_unless_growing()) return {{}, {std::numeric_limits<double>::infinity()}};
    const State k1 = factors.solve(f1);
    const State k2 = factors.solve(each([&](size_t i) { return f1[i] + 4 * k1[i] / h; }));
    const State f3 = rates_after(each([&](size_t i) { return 2 * k1[i]; }));
    const State k3 = factors.solve(each([&](size_t i) { return f3[i] + (k1[i] - k2[i]) / h; }));
    const State rough = each([&](size_t i) { return 2 * k1[i] + k3[i]; });
    const State f4 = rates_after(rough);
    const State k4 =
        factors.solve(each([&](size_t i) { return f4[i] + (k1[i] - k2[i] - 8.0 / 3 * k3[i]) / h; }));
    const State change = each([&](size_t i) { return rough[i] + k4[i]; });
    // The estimate k4 is usually a third of k3, but may vanish by chance.
    Trial trial{change, each([&](size_t i) { return std::max(std::abs(k4[i]), std::abs(k3[i]) / 4); })};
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
        if (!way && leaves_bound(trial, own, h)) continue;
      }
      if constexpr (HasRanges<Rates, State>) {
        if (!way && lands_in_notch(trial, own, h)) continue;
      }
      trial.error[own] = std::max(trial.error[own], std::abs(way.value_or(8 * tolerated(own, size_of(own)))));
    }
    return trial;
  }

  double first_length(double longest) { return first_sub_step(y_, slope(), longest); }

  /// The worst error, over what is tolerated. It is infinite if any number is not finite.
  double excess(const Trial& trial) const {
    const State end = after(trial.change);
    double worst = 0;
    for (size_t i = 0; i < count; ++i) {
      if (!std::isfinite(end[i] + trial.error[i])) return std::numeric_limits<double>::infinity();
      worst = std::max(worst,
                       std::abs(trial.error[i]) / tolerated(i, std::max(std::abs(y_[i]), std::abs(end[i]))));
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

  /// A variable can reach a bound and turn back between two stages, and would then not be held there. If one
  /// turns in this trial, and its first rate could take it to a bound, this gives the time of the turn;
  /// otherwise `h`. A stiff rate can seem to turn where the variable hardly moves, so that is tried first.
  double time_to_turn(const Trial& trial, double h, bool is_explicit) {
    if constexpr (has_bounds<Rates>) {
      const State first = slope();
      std::optional<State> last;
      for (size_t i = 0; i < count; ++i) {
        const double slack = tolerated(i, std::abs(y_[i]));
        if (!(rates_.trespass(i, y_[i] + h * first[i]) > slack)) continue;
        if (!last) last = rates_after(trial.change);
        if (!(first[i] * (*last)[i] < 0)) continue;
        const double turn = h * (first[i] / (first[i] - (*last)[i])), way = first[i] > 0 ? 1 : -1;
        const Trial part = is_explicit ? explicit_step(turn) : implicit_step(turn);
        if (excess(part) > 1 || way * part.change[i] > std::max(way * trial.change[i], 0.0) + slack)
          return turn;
      }
    }
    return h;
  }

  /// Whether the straight line to the trial's end passes a spike, or takes a variable to where its own move
  /// has abruptly turned its rate against it. That may be within the tolerance, but the variable would then
  /// bounce off its balance for ever, or leak through.
  [[gnu::noinline]] bool overshoots(const Trial& trial, double h) {
    const auto part = [&](double share) {
      return array_of<count>([&](size_t i) { return share * trial.change[i]; });
    };
    const State noise =
        each([&](size_t i) { return 0x1p-32 * tolerated(i, std::abs(y_[i])) / h + noise_[i]; });
    // A rate that subtracts large numbers has more rounding error than the Jacobian shows. But no leap
    // matters that could not move its variable by a thousandth of the tolerance, in all the time that it has.
    const State harmless = each([&](size_t i) {
      return 0x1p-10 * tolerated(i, std::abs(y_[i])) * std::max(1 / duration_, relaxation_[i] / 64);
    });
    RatesOnWay way([&](double share) { return rates_after(part(share)); }, slope(), noise, harmless);
    bool is_too_far = way.has_spike() || lands_too_far(trial, noise, harmless);
    if constexpr (HasRanges<Rates, State>)
      is_too_far = is_too_far || ranges_along(trial).passes_dip(has_overshot_, noise);
    for (size_t i = 0; i < count && !is_too_far; ++i) {
      if (!way.is_abrupt(i) || !way.opposes(i, trial.change[i])) continue;
      const State others =
          each([&](size_t j) { return j != i && trial.change[j] * slope_[j] > 0 ? trial.change[j] : 0; });
      is_too_far = rates_after(others)[i] * slope_[i] > 0;
    }
    has_overshot_ |= is_too_far;
    return is_too_far;
  }

  RangesOnWay<count, Rates> ranges_along(const Trial& trial) const {
    return {rates_, y_, after(trial.change)};
  }

  /// The next Jacobian does not take the rates to be smooth, and nor do later ones while that makes a
  /// difference. Each costs some 40 times the calls.
  void doubt_smoothness() { is_rough_ = true; }
  /// After that, no Jacobian does.
  bool has_overshot() const { return has_overshot_; }
  /// Whether explicit sub-steps are kept short by their stability, and not by their error.
  bool is_stiff() const { return stiff_trials_ >= 15; }

  void accept(const Trial& trial) {
    const State end = after(trial.change);
    for (size_t i = 0; i < count; ++i) {
      const bool lands = is_past_zero(i, end[i]);
      carried_[i] = lands ? 0 : (carried_[i] + trial.change[i]) - (end[i] - y_[i]);
      y_[i] = lands ? 0 : end[i];
      if constexpr (has_bounds<Rates>) {
        if (rates_.settle(i, y_[i])) carried_[i] = 0, holes_[i] = hole_for(i);
      }
    }
    has_slope_ = false;
  }

 private:
  using Matrix = std::array<State, count>;
  using Narrow = NarrowVariable<count>;
  using Factors = OdeFactors<count>;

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
  void doubt_balances(Trial& trial, const Factors& factors, double h) const {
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

  /// The copy out of this stalls the processor, so what runs for each sample uses `array_of`. That would be
  /// slow to compile for all.
  static State each(const auto& value_of) {
    State state{};
    for (size_t i = 0; i < count; ++i) state[i] = value_of(i);
    return state;
  }

  double tolerated(size_t i, double size) const { return absolute_[i] + tolerance_.relative * size; }

  double hole_for(size_t i) const { return y_[i] == 0 ? 0 : tolerance_.absolute + 0x1p-30 * std::abs(y_[i]); }

  [[gnu::noinline]] State rates_at(const State& state) const {
    for (size_t i = 0; i < count; ++i) {
      if (!(std::abs(state[i]) < holes_[i])) continue;
      if (const std::optional<State> bridged = bridge_hole(rates_, state, i, holes_[i])) return *bridged;
    }
    const State rates = rates_(state);
    return array_of<count>(
        [&](size_t i) { return rests_[i] ? rates[i] - ratios_.shrinking(i, state, rates) : rates[i]; });
  }

  const State& slope() {
    if (!std::exchange(has_slope_, true)) slope_ = rates_at(y_);
    return slope_;
  }

  /// A variable at 0 is on the side for which it is heading, or else on the positive one.
  bool is_past_zero(size_t i, double value) const {
    const double side = y_[i] != 0 ? y_[i] : slope_[i];
    return (side >= 0 && value < 0) || (side < 0 && value > 0);
  }

  State after(const State& change) const {
    return array_of<count>([&](size_t i) { return y_[i] + (carried_[i] + change[i]); });
  }

  /// A stage may dip below 0 where the solution does not. If a root or a power has no value there, 0 stands
  /// in.
  [[gnu::noinline]] State plain_rates_after(const State& change) const {
    const State stage = after(change), rates = rates_at(stage);
    if (!has_nan(rates)) return rates;
    const State raised = each([&](size_t i) { return y_[i] >= 0 && stage[i] < 0 ? 0 : stage[i]; });
    const State at_zero = rates_at(raised);
    return each([&](size_t i) { return std::isnan(rates[i]) ? at_zero[i] : rates[i]; });
  }

  /// Adds to `change` what gives that variable the `rate`, unless it is within `slack` of that. The others
  /// move too, as its fast reaction would move them. Returns how far it has gone, or nothing if the balance
  /// is not close by.
  std::optional<double> move_to_balance(const Narrow& narrow, double rate, double slack,
                                        State& change) const {
    const size_t own = narrow.variable;
    const double reach = 16 * tolerated(own, std::abs(y_[own]));
    // Behind a pole the rate leads outwards again, and its fall to 0 at a bound would pass for the balance.
    // So that counts only if the variable rests at the bound, and has no balance before it.
    if constexpr (has_bounds<Rates>) {
      const double room = -std::max(rates_.trespass(own, y_[own]), rates_.trespass(own, after(change)[own]));
      const auto way =
          room > 0 ? move_within(std::min(reach, room), narrow, rate, slack, change) : std::nullopt;
      if (way || room > absolute_[own] / 1024) return way;
    }
    return move_within(reach, narrow, rate, slack, change);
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

  /// A variable rests beside its bound, and then its rate turns inwards. The Jacobian still has the steep
  /// slope there, and would hold it for ever. So the trial ends a little inside, if the rate leads on from
  /// there.
  bool leaves_bound(Trial& trial, size_t own, double h) const {
    State change = trial.change;
    change[own] = absolute_[own] / 1024;
    if (!rates_.is_from_bound(own) || y_[own] > change[own]) return false;
    const State rates = plain_rates_after(change);
    if (!(rates[own] > 0)) return false;
    end_at(change, rates, h, trial);
    return true;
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
      const auto smooth = Slopes<count>::if_smooth(size_of(column), y_[column], column, rates, h,
                                                   [&](double value) { return rates_with(column, value); });
      const Slopes<count> found = is_careful ? rough_slopes(rates, column) : smooth;
      const bool is_fast = is_careful && h * found.slopes[column] < -4;
      const bool is_narrow = is_fast && bends_within_tolerance(found, rates, column);
      relaxation_[column] = is_careful && !is_narrow && found.nudge >= tolerated(column, std::abs(y_[column]))
                                ? -found.slopes[column]
                                : 0;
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

  double size_of(size_t i) const { return std::abs(y_[i]) + absolute_[i] / tolerance_.relative; }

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
  State
      carried_{};  ///< what rounding has left out of `y_`, so that the shortest sub-step still moves a clock
  State slope_{};  ///< the rates at `y_`, if `has_slope_`
  State noise_{};  ///< their rounding error, as the last Jacobian shows it
  State relaxation_{};  ///< likewise: how fast each returns to its balance, if its rate is straight there
  std::vector<Narrow> narrows_;  ///< likewise
  mutable State holes_{};  ///< how far from 0 each variable's hole would reach; 0 if it is known to have none
  State absolute_{};       ///< each variable's absolute tolerance
  Ratios<count> ratios_;
  std::array<bool, count> rests_{};  ///< see Ratios::least_size
  bool has_slope_ = false, is_rough_ = false, has_overshot_ = false, has_found_balance_ = false;
  bool follows_traces_, has_found_ratio_ = false;
  int stiff_trials_ = 0;
  double duration_;
  Rates& rates_;
  Tolerance tolerance_;
};

}  // namespace halo::detail
