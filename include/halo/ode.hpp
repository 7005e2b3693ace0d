// Ordinary differential equations inside an agent, such as a signalling pathway. docs/cells.md has an
// example.
//
// A call keeps nothing for the next, so its result depends only on its arguments. See
// journal/equations-in-a-cell.md.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <stdexcept>
#include <utility>
#include <vector>

#include "halo/halo.hpp"

namespace halo {

/// The error that one sub-step may add to a variable: `absolute` plus `relative` times its size.
struct Tolerance {
  double relative = 1e-5;
  double absolute = 1e-9;
};

namespace detail {

/// Sub-steps of two methods, from one state. Each also estimates its error.
template <size_t count, class Rates>
class OdeSteps {
 public:
  using State = std::array<double, count>;
  struct Trial {
    State change, error;
  };

  OdeSteps(State& state, Rates& rates, Tolerance tolerance)
      : y_(state), rates_(rates), tolerance_(tolerance) {}

  /// Of fifth order: Dormand and Prince, Journal of Computational and Applied Mathematics 6(1), 1980.
  Trial explicit_step(double h) {
    std::array<State, 7> slopes{slope()};
    const auto sum_of = [&](auto... weights) {
      return each([&](size_t i) {
        double sum = 0;
        size_t stage = 0;
        ((sum += weights * slopes[stage++][i]), ...);
        return h * sum;
      });
    };
    slopes[1] = rates_after(sum_of(1.0 / 5));
    slopes[2] = rates_after(sum_of(3.0 / 40, 9.0 / 40));
    slopes[3] = rates_after(sum_of(44.0 / 45, -56.0 / 15, 32.0 / 9));
    slopes[4] = rates_after(sum_of(19372.0 / 6561, -25360.0 / 2187, 64448.0 / 6561, -212.0 / 729));
    slopes[5] = rates_after(sum_of(9017.0 / 3168, -355.0 / 33, 46732.0 / 5247, 49.0 / 176, -5103.0 / 18656));
    const State change = sum_of(35.0 / 384, 0.0, 500.0 / 1113, 125.0 / 192, -2187.0 / 6784, 11.0 / 84);
    slopes[6] = rates_after(change);
    State error =
        sum_of(71.0 / 57600, 0.0, -71.0 / 16695, 71.0 / 1920, -17253.0 / 339200, 22.0 / 525, -1.0 / 40);
    // The estimate holds for smooth rates. A jump or a pole between the stages makes their third divided
    // difference several times their spread, which is then all that is known of the error. The cap only keeps
    // the next try from being far too short.
    for (size_t i = 0; i < count; ++i) {
      const double a = slopes[0][i], b = slopes[2][i], c = slopes[3][i],
                   d = slopes[6][i];  // at 0, 0.3, 0.8, 1
      const double spread = std::max({a, b, c, d}) - std::min({a, b, c, d});
      const double third = (b - a) / 0.105 - (c - a) / 0.08 + (d - a) / 0.14;
      const double first_turn = std::abs(slopes[1][i] - a);  // beside a pole, this stage spoils the others
      if (!(std::max(std::abs(third), first_turn) > 1.5 * spread)) continue;
      const double cap = 8 * tolerated(std::abs(y_[i]) + std::abs(change[i]));
      error[i] = std::max(std::abs(error[i]), std::min(h * (spread + first_turn), cap));
    }
    return {change, error};
  }

  /// Of third order: Rodas3, of Sandu et al., Atmospheric Environment 31(20), 1997. It is stable however fast
  /// a decay is.
  Trial implicit_step(double h) {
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
    if (excess(trial) <= 1) doubt_balances(trial, factors, h);
    return trial;
  }

  /// A first sub-step in which no variable changes by more than its size, but not far below the `longest`.
  double first_length(double longest) {
    double length = longest;
    for (size_t i = 0; i < count; ++i) {
      if (std::abs(length * slope()[i]) > std::abs(y_[i])) length = std::abs(y_[i] / slope()[i]);
    }
    return std::max(length, longest / 1024);
  }

  /// The worst error, over what is tolerated. It is infinite if any number is not finite.
  double excess(const Trial& trial) const {
    const State end = after(trial.change);
    double worst = 0;
    for (size_t i = 0; i < count; ++i) {
      if (!std::isfinite(end[i] + trial.error[i])) return std::numeric_limits<double>::infinity();
      worst =
          std::max(worst, std::abs(trial.error[i]) / tolerated(std::max(std::abs(y_[i]), std::abs(end[i]))));
    }
    return worst;
  }

  /// Rates often change abruptly near 0, where no stage may fall. So a variable changes its sign only from 0
  /// itself. If one leaps over 0 in this trial, this gives a shorter sub-step that may land there; otherwise
  /// `h`.
  double time_to_zero(const Trial& trial, double h) {
    const State end = after(trial.change), rates = slope();
    double least = h;
    for (size_t i = 0; i < count; ++i) {
      if (!is_past_zero(i, end[i]) || std::abs(end[i]) <= tolerance_.absolute) continue;
      const double way = y_[i] - halo::copysign(tolerance_.absolute / 1024, end[i]);
      const double by_slope = -way / rates[i], by_chord = h * (way / (y_[i] - end[i]));
      const double aim = y_[i] == 0 ? h / 4 : by_slope > 0 && by_slope < h ? by_slope : by_chord;
      least = std::min({least, aim, 0.99 * h});
    }
    return least;
  }

  /// Whether a rate is far larger somewhere on the trial's way than it seems from afar. A narrow pole, as in
  /// (1 - x) / (K + 1 - x), adds only about K to the estimate of the error, but no solution gets past it.
  bool passes_pole(const Trial& trial, double h) {
    Stretch whole{.width = 1, .rates = {slope()}};
    for (size_t at = 1; at <= gaps; ++at) sample(trial.change, whole, at);
    Search search{.change = trial.change, .highest = whole.highest()};
    search.faintest = each([&](size_t i) {
      return 0x1p-30 * tolerated(std::abs(y_[i])) / h + 0x1p-50 * (search.highest[i] + gross_rates_[i]);
    });
    const bool passes = has_pole(whole, search);
    has_met_pole_ |= passes;
    return passes;
  }

  void accept(const Trial& trial) {
    const State end = after(trial.change);
    for (size_t i = 0; i < count; ++i) {
      const bool lands = is_past_zero(i, end[i]);
      carried_[i] = lands ? 0 : (carried_[i] + trial.change[i]) - (end[i] - y_[i]);
      y_[i] = lands ? 0 : end[i];
    }
    has_slope_ = false;
  }

 private:
  using Matrix = std::array<State, count>;

  /// Gaussian elimination with partial pivoting. A singular matrix gives numbers that are not finite.
  struct Factors {
    Matrix rows;
    std::array<size_t, count> pivots{};

    /// Returns false if something grows faster than the sub-step can follow. The determinant shows an odd
    /// number of such modes. A variable is one if it outgrows the sub-step both alone and with the others'
    /// feedback.
    bool eliminate_unless_growing() {
      const State diagonal = each([&](size_t i) { return rows[i][i]; });
      if (!eliminate()) return false;
      for (size_t i = 0; i < count; ++i) {
        if (diagonal[i] < 0 && solve(each([&](size_t j) { return i == j ? 1.0 : 0.0; }))[i] < 0) return false;
      }
      return true;
    }

    /// Returns whether the determinant is positive.
    bool eliminate() {
      bool is_positive = true;
      for (size_t column = 0; column < count; ++column) {
        size_t& pivot = pivots[column] = column;
        for (size_t row = column + 1; row < count; ++row) {
          if (std::abs(rows[row][column]) > std::abs(rows[pivot][column])) pivot = row;
        }
        std::swap(rows[column], rows[pivot]);
        is_positive ^= (pivot != column) != (rows[column][column] < 0);
        for (size_t row = column + 1; row < count; ++row) {
          const double factor = rows[row][column] /= rows[column][column];
          for (size_t i = column + 1; i < count; ++i) rows[row][i] -= factor * rows[column][i];
        }
      }
      return is_positive;
    }

    State solve(State x) const {
      for (size_t row = 0; row < count; ++row) {
        std::swap(x[row], x[pivots[row]]);
        for (size_t i = 0; i < row; ++i) x[row] -= rows[row][i] * x[i];
      }
      for (size_t row = count; row-- > 0;) {
        for (size_t i = row + 1; i < count; ++i) x[row] -= rows[row][i] * x[i];
        x[row] /= rows[row][row];
      }
      return x;
    }
  };

  /// A stiff variable's error is taken to be small, since the Jacobian has its rate balanced close by. If
  /// twice that distance does not get beyond the balance, there may be none, and the error is raised.
  void doubt_balances(Trial& trial, const Factors& factors, double h) const {
    const auto imbalance_at = [&](const State& shift) {
      const State rates = rates_after(each([&](size_t i) { return trial.change[i] + shift[i]; }));
      return each([&](size_t i) { return rates[i] - (trial.change[i] + 2 * shift[i]) / h; });
    };
    const State imbalance = imbalance_at({}), way = factors.solve(imbalance);
    const State held = each([&](size_t i) {
      const double size = std::abs(y_[i]), distance = std::abs(way[i]);
      return distance > 0x1p-44 * size && h * std::abs(imbalance[i]) > std::max(tolerated(size), 8 * distance)
                 ? way[i]
                 : 0;
    });
    if (held == State{}) return;
    const State way_back = factors.solve(imbalance_at(each([&](size_t i) { return 2 * way[i]; })));
    for (size_t i = 0; i < count; ++i) {
      if (held[i] * way_back[i] > 0)
        trial.error[i] = 8 * tolerated(std::abs(y_[i]) + std::abs(trial.change[i]));
    }
  }

  /// The rates at even gaps, along a part of the straight line from `y_` to a trial's end.
  static constexpr size_t gaps = 8;
  struct Stretch {
    double from = 0, width = 0;
    std::array<State, gaps + 1> rates{};

    State highest() const {
      return each([&](size_t i) {
        double most = 0;
        for (const State& at : rates) most = std::max(most, std::abs(at[i]));
        return most;
      });
    }

    /// The largest difference of the highest order, over the `faintest` that counts. In half of the stretch
    /// that of a smooth rate is 256 times smaller, and that of a pole twice as large.
    double roughness(const State& faintest) const {
      constexpr std::array<double, gaps + 1> weights{1, -8, 28, -56, 70, -56, 28, -8, 1};
      double worst = 0;
      for (size_t i = 0; i < count; ++i) {
        double sum = 0;
        for (size_t at = 0; at <= gaps; ++at) sum += weights[at] / 256 * rates[at][i];
        worst = std::max(worst, std::abs(sum) / faintest[i]);
      }
      return worst;
    }
  };

  struct Search {
    State change{}, highest{}, faintest{};
    int halvings_left = 256;
  };

  void sample(const State& change, Stretch& stretch, size_t at) const {
    const double share = stretch.from + stretch.width * static_cast<double>(at) / gaps;
    stretch.rates[at] = rates_after(each([&](size_t i) { return share * change[i]; }));
  }

  /// Halves the stretch until it is smooth, the rougher half first.
  bool has_pole(const Stretch& stretch, Search& search) const {
    const State highest = stretch.highest();
    for (size_t i = 0; i < count; ++i) {
      if (highest[i] >= 4 * search.highest[i] + search.faintest[i]) return true;
    }
    const double roughness = stretch.roughness(search.faintest);
    if (roughness * stretch.width <= 1 || search.halvings_left-- <= 0) return false;
    std::vector<Stretch> halves(2);
    for (size_t side = 0; side < 2; ++side) {
      Stretch& half = halves[side];
      half.width = stretch.width / 2;
      half.from = stretch.from + (side == 0 ? 0 : half.width);
      for (size_t at = 0; at <= gaps; at += 2) half.rates[at] = stretch.rates[(side * gaps + at) / 2];
      for (size_t at = 1; at < gaps; at += 2) sample(search.change, half, at);
    }
    if (halves[0].roughness(search.faintest) < halves[1].roughness(search.faintest))
      std::swap(halves[0], halves[1]);
    if (has_pole(halves[0], search)) return true;
    // Only rounding error stays as rough in both.
    const bool is_noise = stretch.width < 1 && 16 * halves[1].roughness(search.faintest) > roughness;
    return !is_noise && has_pole(halves[1], search);
  }

  static State each(const auto& value_of) {
    State state{};
    for (size_t i = 0; i < count; ++i) state[i] = value_of(i);
    return state;
  }

  double tolerated(double size) const { return tolerance_.absolute + tolerance_.relative * size; }

  const State& slope() {
    if (!std::exchange(has_slope_, true)) slope_ = rates_(std::as_const(y_));
    return slope_;
  }

  /// A variable at 0 is on the side for which it is heading.
  bool is_past_zero(size_t i, double value) const {
    const double side = y_[i] != 0 ? y_[i] : slope_[i];
    return (side > 0 && value < 0) || (side < 0 && value > 0);
  }

  State after(const State& change) const {
    return each([&](size_t i) { return y_[i] + (carried_[i] + change[i]); });
  }

  /// A stage may dip below 0 where the solution does not. If a root or a power has no value there, 0 stands
  /// in.
  State rates_after(const State& change) const {
    const State stage = after(change), rates = rates_(stage);
    if (std::ranges::none_of(rates, [](double rate) { return std::isnan(rate); })) return rates;
    const State raised = each([&](size_t i) { return y_[i] >= 0 && stage[i] < 0 ? 0 : stage[i]; });
    const State at_zero = rates_(raised);
    return each([&](size_t i) { return std::isnan(rates[i]) ? at_zero[i] : rates[i]; });
  }

  /// 2 / h less the Jacobian, which comes from differences. A nudge goes back to where the variable has been,
  /// unless 0 is in the way.
  Matrix matrix_at(const State& rates, double h) {
    Matrix matrix{};
    gross_rates_ = {};
    for (size_t column = 0; column < count; ++column) {
      const double value = y_[column], size = std::abs(value) + tolerance_.absolute / tolerance_.relative;
      State nudged = y_;
      const auto rates_with = [&](double nudge) -> State {
        nudged[column] =
            value + halo::copysign(nudge, std::abs(value) > nudge ? -rates[column] : value + 0.0);
        return rates_(std::as_const(nudged));
      };
      State changed = rates_with(0x1p-26 * size);
      // A clock's size says nothing of how fast the rates change with it, so its nudge follows its change.
      // For any other variable, rounding in a fast exchange would swamp so small a nudge.
      if (changed[column] == rates[column] && rates[column] != 0)
        changed = rates_with(0x1p-26 * size *
                             std::sqrt(std::clamp(std::abs(h * rates[column]) / size, 0x1p-32, 1.0)));
      // Beside a narrow pole, a rate bends within the nudge, which must then be shorter.
      double moved = nudged[column] - value;
      while (has_met_pole_ && changed[column] != rates[column] && std::abs(moved) > 0x1p-47 * size) {
        const State nearer = rates_with(std::abs(moved) / 16);
        bool bends = false;
        for (size_t row = 0; row < count; ++row) {
          const double expected = (changed[row] - rates[row]) * ((nudged[column] - value) / moved);
          bends |= std::abs(nearer[row] - rates[row] - expected) >
                   std::abs(expected) / 512 + 0x1p-44 * std::abs(rates[row]);
        }
        if (!bends) break;
        changed = nearer;
        moved = nudged[column] - value;
      }
      // A pole of several variables needs their slopes to agree closely, so the difference is then central.
      nudged[column] = value - moved;
      const bool is_central =
          has_met_pole_ && changed[column] != rates[column] && std::abs(value) > std::abs(moved);
      const State other = is_central ? rates_(std::as_const(nudged)) : rates;
      if (is_central) moved += value - nudged[column];
      for (size_t row = 0; row < count; ++row) {
        matrix[row][column] = (other[row] - changed[row]) / moved;
        if (!has_met_pole_) gross_rates_[row] += std::abs(matrix[row][column] * value);
      }
      matrix[column][column] += 2 / h;
    }
    return matrix;
  }

  State& y_;
  State
      carried_{};  ///< what rounding has left out of `y_`, so that the shortest sub-step still moves a clock
  State slope_{};  ///< the rates at `y_`, if `has_slope_`
  State gross_rates_{};  ///< the size of the terms that cancel in each, as the last Jacobian shows them
  bool has_slope_ = false, has_met_pole_ = false;
  Rates& rates_;
  Tolerance tolerance_;
};

}  // namespace detail

/// Advances `state` by `duration`. `rates` takes such an array, returns how fast each number changes, and
/// does nothing else. It takes as many sub-steps as the tolerance needs, and at least ten. Beyond the first
/// few dozen they are implicit, so the equations may be stiff.
template <size_t count, class Rates>
void integrate(std::array<double, count>& state, double duration, Rates rates, Tolerance tolerance = {}) {
  constexpr size_t explicit_tries = 40 + 2 * count, most_tries = 100'000;
  if (!(duration >= 0 && std::isfinite(duration) && tolerance.relative > 0 && tolerance.absolute > 0))
    throw std::invalid_argument("integrate needs a duration of 0 or more, and tolerances above 0");
  detail::OdeSteps<count, Rates> steps(state, rates, tolerance);
  const double longest = 0.1001 * duration;  // so that rounding leaves no eleventh
  double done = 0, wanted = steps.first_length(longest), to_zero = longest;
  for (size_t tries = 0, landings = 0; done < duration; ++tries) {
    const double left = duration - done, h = std::min({wanted, std::exchange(to_zero, longest), left});
    if (tries == most_tries || h == 0) {
      throw std::range_error(
          "integrate cannot follow the equations: a rate is NaN or jumps to and fro, or a variable grows "
          "without bound; if a rate changes steeply within the tolerance, lower that");
    }
    const auto trial = tries - landings < explicit_tries ? steps.explicit_step(h) : steps.implicit_step(h);
    const double excess = steps.excess(trial);
    if (excess <= 1) {
      const double shorter = steps.time_to_zero(trial, h);
      if (shorter < h) {
        to_zero = shorter;
      } else if (steps.passes_pole(trial, h)) {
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
}

}  // namespace halo
