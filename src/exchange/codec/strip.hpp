// Codes how up to four neighbouring words changed in each of some rows. Every instruction set gives the same
// bytes.
//
// A *column* is one word of every row. Its *residuals* are its changes since the last state, less their
// forecast, folded so that small ones of either sign are small numbers.
//
//   strip    a byte with a ColumnForm for each column, two bits each; then the columns
//   column   if `dense`, the residuals as numbers. If `sparse`, a u16 count of those that are not 0, then as
//            numbers how many zeros come before each, and then as numbers each less 1
//   numbers  a byte k, and then either of these, lowest bit first, each part filled up to a byte:
//            k >= 64: each number in k - 64 bits
//            k < 32:  an Exp-Golomb code in two parts. First, for each number, as many 0s as it has bits
//            beyond k,
//                     and a 1. Then each number in k bits, or, if it has more, without its highest 1
#pragma once

#include <array>

#include "agents/model.hpp"
#include "base/bytes.hpp"

namespace halo::codec {

inline constexpr size_t strip_columns = 4, strip_bytes = strip_columns * sizeof(uint32_t);
inline constexpr size_t most_strip_rows = 512;
/// Neither encoding nor decoding touches more, even of damaged bytes.
inline constexpr size_t most_coded_strip_bytes = strip_columns * 16 * most_strip_rows;

enum class ColumnForm : uint8_t { zeros, dense, sparse };

/// Of one column, with a word for each row, and zeros up to a multiple of 16. Their sum is the forecast.
struct Trend {
  uint32_t* change = nullptr;        ///< in the last step; null if the column has no forecast
  uint32_t* acceleration = nullptr;  ///< the change of that; may be null by itself
};

struct Strip {
  /// The strip's first byte in slot 0.
  const std::byte* before = nullptr;
  std::byte* now = nullptr;
  size_t slot_bytes = 0;
  size_t bytes = 0;  ///< that the strip covers in each slot
  /// Those that are sent. Decoding clears the words after them.
  size_t columns = 0;
  bool is_cold = false;  ///< no earlier strip has brought its cache lines in
  std::span<const uint32_t> slots;
  std::array<Trend, strip_columns> trends{};
};

/// The bits that are set in any row.
using StripBits = std::array<uint32_t, strip_columns>;

/// Both bring the trends up to date.
struct StripCoder {
  /// Returns the end.
  std::byte* (*encode)(const Strip& strip, std::byte* out) = nullptr;
  /// Writes `strip.now`, and moves `in` on, for which the caller must check the bounds. Throws Corrupt.
  StripBits (*decode)(const Strip& strip, const std::byte*& in) = nullptr;
};

/// The best that this processor can run, up to `most`.
StripCoder strip_coder_for(detail::Simd most);

}  // namespace halo::codec
