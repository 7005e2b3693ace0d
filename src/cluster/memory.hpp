// How much of a node's memory its state may take.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

namespace halo {

/// The part of `limit_bytes` that the state may take, as Block::memory_bytes counts it. The rest is for the
/// program and its buffers, for holes between arrays, and for growth before a run can be stopped.
constexpr uint64_t memory_budget(uint64_t limit_bytes) {
  if (limit_bytes == 0) return std::numeric_limits<uint64_t>::max();
  constexpr uint64_t program_bytes = uint64_t{256} << 20;
  // A small node has small buffers too.
  return std::max((limit_bytes - std::min(limit_bytes, program_bytes)) / 3 * 2, limit_bytes / 16 * 5);
}

/// Shares of that budget. Past the first a run saves and stops. Past the second the machine might run out of
/// memory, and the run ends at once.
constexpr double fullness_to_stop = 1.1;
constexpr double fullness_to_abort = 1.3;

/// About what a state comes to as parcels, before they are compressed: from 0.5 to 0.95.
constexpr double parcel_bytes_per_state_byte = 0.75;

template <class Number>
constexpr double mebibytes(Number bytes) {
  return static_cast<double>(bytes) / (1 << 20);
}

}  // namespace halo
