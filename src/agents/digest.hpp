// 128 bits that stand for a whole state. Digests of its parts add up, in any order and however it is cut.
#pragma once

#include <cstdint>
#include <string>

#include "agents/chunk.hpp"

namespace halo {

struct Digest {
  uint64_t high = 0, low = 0;

  Digest& operator+=(const Digest& other) {
    low += other.low;
    high += other.high + (low < other.low ? 1 : 0);
    return *this;
  }
  friend bool operator==(const Digest&, const Digest&) = default;

  /// 32 hexadecimal digits.
  std::string hex() const;
};

/// Covers every field of every agent, agent message, voxel and global value. Padding is ignored, and all NaNs
/// are alike.
Digest digest_of(const World& world, const ChunkView& chunk);

}  // namespace halo
