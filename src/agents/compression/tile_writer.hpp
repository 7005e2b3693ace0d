// Writes the bits of a table, a tile of rows at a time.
//
// It gives what prediction.hpp defines for one word, but for a vector of rows at once. For that, a tile's
// rows and their relatives are first turned into columns.
#pragma once

#include <halo/detail/abi.hpp>
#include <vector>

#include "agents/compression/bit_stream.hpp"
#include "agents/compression/prediction.hpp"
#include "agents/compression/prefix_code.hpp"

namespace halo::compression {

/// So many rows are coded column by column, while they are in the cache.
inline constexpr size_t tile_rows = 128;

struct ColumnCode {
  size_t index = 0;
  Predictor predictor = Predictor::none;
  uint32_t base = 0;
  PrefixCode code;
};

class TileWriter {
 public:
  /// `columns` are in the order of writing. `to_relatives` has Place::to_relative for each row. It and the
  /// table must outlive this.
  TileWriter(const WordTable& table, const uint32_t* to_relatives, std::span<const ColumnCode> columns,
             detail::Simd most = detail::Simd::avx512);

  /// The tile that begins at `first_row`.
  BitWriter write(size_t first_row, BitWriter out) { return write_(plan_, first_row, out); }

  // The rest is for the kernels.
  struct Column : ColumnCode {
    /// A symbol's code, and its length from bit 10 on. The upper halves are for the symbols from 32 on.
    std::array<uint32_t, 32> codes{};
    uint32_t zero_code = 0;
  };
  /// One column of the current tile.
  struct alignas(64) Words {
    std::array<uint32_t, most_lanes + tile_rows> own;  ///< from `most_lanes` on, after the word above
    std::array<uint32_t, tile_rows> relatives;
  };
  struct Plan {
    const WordTable& table;
    const uint32_t* to_relatives;
    std::vector<Column> columns;
    std::vector<uint8_t> needs_relatives;  ///< for each four columns
    Array<Words> tile;
  };

 private:
  Plan plan_;
  BitWriter (*write_)(Plan&, size_t, BitWriter);
};

}  // namespace halo::compression
