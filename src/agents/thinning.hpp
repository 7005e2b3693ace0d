// Thins a chunk to an even sample. Whether an agent or a voxel is kept depends only on that agent or voxel,
// so the sample of a state is the same however the state is cut into chunks.
#pragma once

#include <optional>

#include "agents/chunk.hpp"

namespace halo {

/// Every agent has a *rank*, a hash of its id. The agents of lowest rank are a random sample, and it is the
/// same one in every step. `root` is the agent at the root of its tree, or none. The agents of one tree
/// differ only in the bits of `rank_in_tree`, and the root is the first of them.
uint64_t rank_of(Id id, Id root = {});
inline constexpr uint64_t rank_in_tree = (uint64_t{1} << 20) - 1;

/// The agents of one kind in a box, up to a rank.
struct AgentSample {
  uint32_t kind = 0;
  Box box;
  uint64_t last_rank = UINT64_MAX;
  std::optional<uint32_t> root_offset;  ///< in a record, of the Id of the agent's root
  /// Fields, by their index in the schema, that `thin` sets to zero, so that they compress to nothing.
  std::vector<uint32_t> blank_fields;

  /// Calls `visit` with each of these agents' index in `chunk.kinds[kind]`, and its rank.
  void for_each(const World& world, const ChunkView& chunk,
                const std::function<void(size_t index, uint64_t rank)>& visit) const;
};

/// The voxels of one grid at first + n * stride on every axis, for n = 0, 1, ...
struct VoxelSample {
  uint32_t grid = 0;
  std::array<uint32_t, 3> first{}, stride{1, 1, 1};

  /// Calls `visit` with each of these voxels that the chunk has, and with its value in the chunk.
  void for_each(const ChunkView& chunk,
                const std::function<void(std::array<int32_t, 3> voxel, const double& value)>& visit) const;
};

/// A sample that does not fit the world, as one from the network may not, has nothing in it.
struct Thinning {
  std::vector<AgentSample> agents;
  std::vector<VoxelSample> voxels;
  bool has_all_messages = false, has_all_voxels = false;
};

/// Packs what is in any of the samples, once. Returns no bytes if that is nothing.
Bytes thin(const World& world, const ChunkView& chunk, const Thinning& thinning);

}  // namespace halo
