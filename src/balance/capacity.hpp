// What one node brings to a run.
#pragma once

#include <cstdint>
#include <limits>

namespace halo {

/// The share of its memory beyond which a node is given no more, if others have room.
inline constexpr double comfortable_fill = 0.9;

struct Capacity {
  uint32_t threads = 1;
  /// Of one thread, relative to the others. Only a first guess: what counts later is measured time.
  double speed = 1;
  /// The most that its blocks may hold, as BlockLoad::bytes counts it.
  /// Room for the program and its buffers has been taken off already.
  uint64_t memory_bytes = std::numeric_limits<uint64_t>::max();

  double power() const { return threads * speed; }
};

}  // namespace halo
