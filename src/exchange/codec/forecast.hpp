// Expects some columns of a table of ghosts to go on as they have: along a straight line, or a parabola.
//
// In a tissue that relaxes smoothly, the difference from that has a third of the bits of the difference from
// the last state. Where moves are fresh noise it has more, so the sender chooses for each column.
#pragma once

#include <functional>
#include <vector>

#include "exchange/codec/strip.hpp"

namespace halo::codec {

/// For each column, how many parts of a Trend it has: 0, 1 or 2.
using Degrees = std::vector<uint8_t>;
inline constexpr uint8_t highest_degree = 2;

/// The sender and the receiver of a table each have one, and make the same calls. A new row's trends are
/// zeros, and so is a part that a column gains.
class Forecast {
 public:
  /// Empty until they are set, which is as if all were 0.
  const Degrees& degrees() const { return degrees_; }
  /// Throws Corrupt.
  void set_degrees(const Degrees& degrees);
  /// Call it in each step, after any `set_degrees`.
  void drop_rows(std::span<const uint32_t> dropped, size_t kept);
  Trend trend(size_t column, size_t first_row);

  size_t memory_bytes() const;

 private:
  Degrees degrees_;
  std::vector<uint32_t> first_parts_;  ///< for each column
  std::vector<Array<uint32_t>> parts_;
};

/// The sender's. Now and then it follows a few rows for three steps, and sees which degrees would have been
/// best.
class ForecastChoice {
 public:
  /// Writes how each column of a row changed in this step.
  using ChangesOf = std::function<void(size_t row, std::span<uint32_t> changes)>;

  /// Call it in each step. If it returns true, call `sample`.
  bool is_due() { return steps_++ % steps_between_choices <= highest_degree; }
  /// Returns other degrees than `degrees`, or none.
  Degrees sample(std::span<const uint32_t> dropped, size_t kept, size_t columns, const ChangesOf& changes_of,
                 const Degrees& degrees);

 private:
  static constexpr uint32_t steps_between_choices = 64;

  Degrees choose(size_t columns, Degrees degrees) const;

  uint32_t steps_ = 0;
  Array<uint32_t> rows_;
  Array<uint32_t> changes_;  ///< by step, row and column
};

}  // namespace halo::codec
