// What is done to a block between two steps, when it holds a whole state.
#pragma once

#include <vector>

#include "agents/compression/compressed_chunk.hpp"
#include "step/outbox.hpp"

namespace halo {

/// Of the step that made a state.
struct StepTraits {
  bool had_far_moves = false;  ///< or could have had
  bool moved_cuts = false;
  bool only_loaded = false;  ///< it is the first state of an epoch, and no step made it
};

/// Takes in the migrants, agent messages and deposits that have come for `state`, and counts the block in
/// `tally`.
void merge_arrivals(const StepRules& rules, Block& block, uint64_t state, StepTraits step, BlockGrids& grids,
                    Tally& tally);

/// Appends a merged block's part of `region`, as chunks.
void capture(const StepRules& rules, Block& block, const Box& region, const VoxelStore& voxels,
             uint64_t state, BlockGrids& grids, std::vector<CompressedChunk>& chunks);

/// Whether the block is to be captured only to learn what a save would cost. Blocks take turns, and that adds
/// about a thousandth to the work.
inline bool is_sampled(const Block& block, uint64_t state) {
  return (block.serial * 1265 + state) % 2048 == 1024;
}

/// What a step of a merged block would cost now, judged by its steps since the last call.
BlockLoad report_load(Block& block, const Box& region);

/// In the units of work_of(), and never 0.
inline double work_of(const Block& block) {
  return 1 + work_of(static_cast<double>(block.agents()), static_cast<double>(block.voxels.owned_count()));
}

}  // namespace halo
