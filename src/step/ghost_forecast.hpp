// Expects some columns of a table of ghosts to go on changing as they last did.
//
// In a tissue that relaxes smoothly, the difference from that forecast has half the bits of the difference
// from the last step. Where moves are fresh noise it has more, so the sender chooses the columns.
#pragma once

#include "base/bytes.hpp"

namespace halo {

/// A bit for each of the first 64 words after a row's id.
using ColumnSet = uint64_t;

/// The sender and the receiver of a table each have one, and make the same calls.
class GhostForecast {
 public:
  /// Turns this step's rows into a forecast of the next step's. A row has none until it has kept its id for
  /// a step, nor has any when the columns change. Throws Corrupt if a row lacks one of them.
  void extrapolate(size_t row_bytes, ColumnSet columns, Bytes& rows);

  size_t memory_bytes() const { return last_.capacity() * sizeof(uint32_t); }

 private:
  ColumnSet columns_ = 0;
  Array<uint32_t> last_;  ///< for each row: a word of its id, and then its columns
};

/// The sender's: judges now and then, by the first rows of three steps, which columns are worth a forecast.
class ForecastChoice {
 public:
  /// Takes a table in each step, with the same table of the step before.
  ColumnSet update(size_t row_bytes, ByteView before, ByteView after);

 private:
  ColumnSet columns_ = 0;
  uint32_t steps_ = 0;
  Bytes older_;
};

}  // namespace halo
