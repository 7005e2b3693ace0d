// A chunk is: Header, a KindHeader for each kind, a GridHeader for each part of a grid, then for each
// kind its ids, x, y, z and records, then the agent messages, the voxels and any global values. Each is
// padded to eight bytes.
#pragma once

#include "agents/chunk.hpp"

namespace halo::chunk_layout {

struct Header {
  uint32_t kinds = 0, grid_parts = 0;
  uint32_t agent_messages = 0, agent_message_bytes = 0;
  Box box;
};

struct KindHeader {
  uint32_t count = 0, record_bytes = 0;
};

struct GridHeader {
  uint64_t grid = 0;
  VoxelRange range;
};

/// Of the columns of one kind.
constexpr size_t agent_bytes(size_t count, size_t record_bytes) {
  return round_up(count * (sizeof(Id) + sizeof(Vec3) + record_bytes), 8);
}

}  // namespace halo::chunk_layout
