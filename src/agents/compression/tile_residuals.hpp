// The residuals of some rows of a table, for all its columns.
//
// It gives what prediction.hpp defines for one word, but for eight columns at once. Whatever a prediction
// needs then lies side by side in this row, the one above and the relative's.
#pragma once

#include <vector>

#include "agents/compression/prediction.hpp"

namespace halo::compression {

class TileResiduals {
 public:
  static constexpr size_t lanes = 8;
  /// So many rows are coded column by column, while they are in the cache.
  static constexpr size_t most_rows = 128;

  explicit TileResiduals(size_t columns) : groups_((columns + lanes - 1) / lanes) {}

  /// Columns that are not given a predictor get no residuals.
  void set_predictor(size_t column, Predictor predictor, uint32_t base);
  /// `to_relatives` has Place::to_relative for each row of the table.
  void compute(const WordTable& table, const uint32_t* to_relatives, size_t first_row, size_t end_row);

  /// The column's values for the first row. Those of each further row are `lanes` words on.
  const uint32_t* symbols_of(size_t column) const { return &groups_[column / lanes].symbols[column % lanes]; }
  const uint32_t* bits_of(size_t column) const { return &groups_[column / lanes].bits[column % lanes]; }

 private:
  using Lanes = std::array<uint32_t, lanes>;

  struct alignas(64) Group {
    std::array<uint32_t, most_rows * lanes> symbols, bits;
    std::array<Lanes, predictors> uses{};  ///< for each predictor, all ones in the lanes that have it
    Lanes bases{};
    bool is_coded = false, is_scaled = false;
  };

  static void compute(Group& group, const uint32_t* words, size_t columns, const uint32_t* to_relatives,
                      size_t first_row, size_t end_row);

  std::vector<Group> groups_;
};

}  // namespace halo::compression
