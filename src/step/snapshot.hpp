// Copies a block's state out for a save.
#pragma once

#include <functional>

#include "step/block.hpp"

namespace halo {

using ChunkVisitor = std::function<void(const ChunkView&)>;

/// Shows a merged block's part of `region`, as chunks.
void capture(const StepRules& rules, const SlotStore::Access& access, Block& block, const Box& region,
             const VoxelStore& voxels, uint64_t state, BlockGrids& grids, const ChunkVisitor& visit);

/// Whether the block is to be captured only to learn what a save would cost. Blocks take turns, and that adds
/// about a thousandth to the work.
inline bool is_sampled(const Block& block, uint64_t state) {
  return (block.serial * 1265 + state) % 2048 == 1024;
}

}  // namespace halo
