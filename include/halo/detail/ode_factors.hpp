// The linear equations of halo::integrate's implicit sub-steps.
#pragma once

#include <array>
#include <cmath>
#include <cstddef>
#include <utility>

namespace halo::detail {

/// Gaussian elimination with partial pivoting. A singular matrix gives numbers that are not finite.
template <size_t count>
struct OdeFactors {
  using State = std::array<double, count>;
  using Matrix = std::array<State, count>;

  Matrix rows;
  Matrix given = rows;
  std::array<size_t, count> pivots{};

  /// Returns false if something grows faster than the sub-step can follow. The determinant shows an odd
  /// number of such modes. A variable is one if it outgrows the sub-step both alone and with the others'
  /// feedback.
  bool eliminate_unless_growing() {
    if (!eliminate()) return false;
    for (size_t i = 0; i < count; ++i) {
      State unit{};
      unit[i] = 1;
      if (given[i][i] < 0 && solve(unit)[i] < 0) return false;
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

  /// Which variables the right side moves, itself or through others.
  std::array<bool, count> moved_by(const State& right) const {
    std::array<bool, count> moves{};
    for (bool spreads = true; std::exchange(spreads, false);) {
      for (size_t row = 0; row < count; ++row) {
        for (size_t i = 0; i < count && !moves[row]; ++i)
          spreads |= moves[row] = right[row] != 0 || (moves[i] && given[row][i] != 0);
      }
    }
    return moves;
  }

  /// The others get exactly 0, where pivoting would leave rounding error that may grow.
  [[gnu::noinline]] State solve(State x) const {
    const std::array<bool, count> moves = moved_by(x);
    for (size_t row = 0; row < count; ++row) {
      std::swap(x[row], x[pivots[row]]);
      for (size_t i = 0; i < row; ++i) x[row] -= rows[row][i] * x[i];
    }
    for (size_t row = count; row-- > 0;) {
      for (size_t i = row + 1; i < count; ++i) x[row] -= rows[row][i] * x[i];
      x[row] = moves[row] ? x[row] / rows[row][row] : 0;
    }
    return x;
  }
};

}  // namespace halo::detail
