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

#include "halo/halo.hpp"

namespace halo {

/// The error that one sub-step may add to a variable: `absolute` plus `relative` times its size.
struct Tolerance {
  double relative = 1e-5;
  double absolute = 1e-9;
};

namespace detail {

/// Sub-steps of two methods. Each also estimates its error.
template <size_t count, class Rates>
class OdeSteps {
 public:
  using State = std::array<double, count>;
  struct Trial {
    State end, error;
  };

  OdeSteps(Rates& rates, Tolerance tolerance) : rates_(rates), tolerance_(tolerance) {}

  /// Of fifth order: Dormand and Prince, Journal of Computational and Applied Mathematics 6(1), 1980.
  /// `slope` is the rates at `y`.
  Trial explicit_step(const State& y, const State& slope, double h) const {
    std::array<State, 7> slopes{slope};
    const auto after = [&](const State& start, auto... weights) {
      return each([&](size_t i) {
        double sum = 0;
        size_t stage = 0;
        ((sum += weights * slopes[stage++][i]), ...);
        return start[i] + h * sum;
      });
    };
    slopes[1] = rates_(after(y, 1.0 / 5));
    slopes[2] = rates_(after(y, 3.0 / 40, 9.0 / 40));
    slopes[3] = rates_(after(y, 44.0 / 45, -56.0 / 15, 32.0 / 9));
    slopes[4] = rates_(after(y, 19372.0 / 6561, -25360.0 / 2187, 64448.0 / 6561, -212.0 / 729));
    slopes[5] = rates_(after(y, 9017.0 / 3168, -355.0 / 33, 46732.0 / 5247, 49.0 / 176, -5103.0 / 18656));
    const State end = after(y, 35.0 / 384, 0.0, 500.0 / 1113, 125.0 / 192, -2187.0 / 6784, 11.0 / 84);
    slopes[6] = rates_(end);
    return {end, after(State{}, 71.0 / 57600, 0.0, -71.0 / 16695, 71.0 / 1920, -17253.0 / 339200, 22.0 / 525,
                       -1.0 / 40)};
  }

  /// Of third order: Rodas3, of Sandu et al., Atmospheric Environment 31(20), 1997. It is stable however fast
  /// a decay is.
  Trial implicit_step(const State& y, const State& f1, double h) const {
    Factors factors{matrix_at(y, f1, h)};
    // Otherwise something grows too fast for this sub-step, which would leap over the pole of y' = y * y.
    if (!factors.eliminate()) return {y, {std::numeric_limits<double>::infinity()}};
    const State k1 = factors.solve(f1);
    const State k2 = factors.solve(each([&](size_t i) { return f1[i] + 4 * k1[i] / h; }));
    const State f3 = rates_(each([&](size_t i) { return y[i] + 2 * k1[i]; }));
    const State k3 = factors.solve(each([&](size_t i) { return f3[i] + (k1[i] - k2[i]) / h; }));
    const State rough = each([&](size_t i) { return y[i] + 2 * k1[i] + k3[i]; });
    const State f4 = rates_(rough);
    const State k4 =
        factors.solve(each([&](size_t i) { return f4[i] + (k1[i] - k2[i] - 8.0 / 3 * k3[i]) / h; }));
    return {each([&](size_t i) { return rough[i] + k4[i]; }), k4};
  }

  /// The worst error, over what is tolerated. It is infinite if any number is not finite.
  double excess(const State& y, const Trial& trial) const {
    double worst = 0;
    for (size_t i = 0; i < count; ++i) {
      if (!std::isfinite(trial.end[i] + trial.error[i])) return std::numeric_limits<double>::infinity();
      worst = std::max(
          worst, std::abs(trial.error[i]) / tolerated(std::max(std::abs(y[i]), std::abs(trial.end[i]))));
    }
    return worst;
  }

 private:
  using Matrix = std::array<State, count>;

  /// Gaussian elimination with partial pivoting. A singular matrix gives numbers that are not finite.
  struct Factors {
    Matrix rows;
    std::array<size_t, count> pivots{};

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

  static State each(const auto& value_of) {
    State state{};
    for (size_t i = 0; i < count; ++i) state[i] = value_of(i);
    return state;
  }

  double tolerated(double size) const { return tolerance_.absolute + tolerance_.relative * size; }

  /// 2 / h less the Jacobian, which comes from forward differences.
  Matrix matrix_at(const State& y, const State& rates, double h) const {
    Matrix matrix{};
    for (size_t column = 0; column < count; ++column) {
      State nudged = y;
      nudged[column] += 0x1p-26 * (std::abs(y[column]) + tolerance_.absolute / tolerance_.relative);
      const State changed = rates_(nudged);
      for (size_t row = 0; row < count; ++row)
        matrix[row][column] = (rates[row] - changed[row]) / (nudged[column] - y[column]);
      matrix[column][column] += 2 / h;
    }
    return matrix;
  }

  Rates& rates_;
  Tolerance tolerance_;
};

}  // namespace detail

/// Advances `state` by `duration`. `rates` takes such an array, returns how fast each number changes, and
/// does nothing else. It takes as many sub-steps as the tolerance needs. Beyond the first few dozen they are
/// implicit, so the equations may be stiff.
template <size_t count, class Rates>
void integrate(std::array<double, count>& state, double duration, Rates rates, Tolerance tolerance = {}) {
  constexpr size_t explicit_tries = 30 + 2 * count, most_tries = 100'000;
  if (!(duration >= 0 && std::isfinite(duration) && tolerance.relative > 0 && tolerance.absolute > 0))
    throw std::invalid_argument("integrate needs a duration of 0 or more, and tolerances above 0");
  const detail::OdeSteps<count, Rates> steps(rates, tolerance);
  double done = 0, h = duration;
  for (size_t tries = 0; done < duration; ++tries) {
    if (tries == most_tries || done + h == done) {
      throw std::range_error(
          "integrate cannot follow the equations: a rate is NaN or jumps to and fro, or a variable grows "
          "without bound");
    }
    const bool is_last = h >= duration - done;
    if (is_last) h = duration - done;
    const std::array<double, count> slope = rates(std::as_const(state));
    const auto trial =
        tries < explicit_tries ? steps.explicit_step(state, slope, h) : steps.implicit_step(state, slope, h);
    const double excess = steps.excess(state, trial);
    if (excess <= 1) {
      state = trial.end;
      if (is_last) return;
      done += h;
    }
    h *= 0.9 / std::sqrt(std::sqrt(std::clamp(excess, 1e-3, 1e4)));
  }
}

}  // namespace halo
