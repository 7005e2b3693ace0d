// Moves a large table's rows a part at a time, so that they never take their memory twice.
//
// A block that an addition or one step's migrants have filled may hold all of a node's agents until it is
// cut.
#pragma once

#include <algorithm>

#include "base/bytes.hpp"
#include "base/memory_credit.hpp"

namespace halo {

/// A usual block's table is smaller, and is moved whole.
constexpr size_t slice_bytes = size_t{16} << 20;

/// Calls visit(offset, width) for slices that cut across all `rows`, and together cover their `row_bytes`.
/// Offsets are multiples of 16.
void for_each_slice_across(size_t rows, size_t row_bytes, const auto& visit) {
  const size_t width = std::max<size_t>(slice_bytes / (rows + 1) / 16, 1) * 16;
  for (size_t offset = 0; offset < row_bytes; offset += width)
    visit(offset, std::min(width, row_bytes - offset));
}

/// Calls take(some) with all the rows, in order. If they are many, their memory goes as they are taken, so
/// `rows` is of no further value.
void spend_rows(Bytes& rows, size_t row_bytes, const auto& take) {
  if (rows.size() <= slice_bytes) return take(ByteView(rows));
  const size_t piece_bytes = (slice_bytes / 4 / row_bytes + 1) * row_bytes;
  for (size_t at = 0; at < rows.size(); at += piece_bytes) {
    const ByteView some = ByteView(rows).subspan(at, std::min(piece_bytes, rows.size() - at));
    take(some);
    discard_pages(some.data(), some.size());
  }
}

}  // namespace halo
