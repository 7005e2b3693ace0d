// Short checksums of each kibibyte of a stored chunk, which follow it in its entry.
//
// Nothing reads them while any copy is sound. Otherwise they tell, window by window, which of two copies is
// right: see splice.hpp.
#pragma once

#include <algorithm>

#include "base/bytes.hpp"

namespace halo {

constexpr size_t sum_window_bytes = 1024;
using WindowSum = uint32_t;

WindowSum window_sum(ByteView window);
void append_window_sums(Bytes& bytes);

/// The length of so many bytes and their sums.
constexpr size_t with_window_sums(size_t bytes) {
  return bytes + (bytes + sum_window_bytes - 1) / sum_window_bytes * sizeof(WindowSum);
}

/// The inverse. Of any other length it gives less than that length, or 0.
constexpr size_t without_window_sums(size_t bytes) {
  constexpr size_t whole = with_window_sums(sum_window_bytes);
  return bytes - std::min(bytes, (bytes + whole - 1) / whole * sizeof(WindowSum));
}

}  // namespace halo
