// Takes a block's part of the frames that a run records.
#pragma once

#include "agents/recorded/rows.hpp"
#include "step/block.hpp"

namespace halo {

/// Adds the block's agents to each frame that is due in `state`, whose arrivals it must have merged.
void record_frames(const RecordPlan& plan, const SlotStore::Access& access, const Block& block,
                   uint64_t state, RecordedRows& rows);

}  // namespace halo
