// How much of a node's memory its state may take.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

namespace halo {

/// What is left of `limit_bytes` after the program, its buffers and a copy of the state for a save.
constexpr uint64_t memory_budget(uint64_t limit_bytes) {
  if (limit_bytes == 0) return std::numeric_limits<uint64_t>::max();
  const uint64_t program_bytes = std::min(uint64_t{256} << 20, limit_bytes / 4);
  return (limit_bytes - program_bytes) / 12 * 5;
}

/// Shares of that budget. Past the first a run saves and stops. Past the second a save's copy might no
/// longer fit, and the run ends at once.
constexpr double fullness_to_stop = 1.1;
constexpr double fullness_to_abort = 1.3;

template <class Number>
constexpr double mebibytes(Number bytes) {
  return static_cast<double>(bytes) / (1 << 20);
}

}  // namespace halo
