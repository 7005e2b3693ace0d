// What is done to a block between two steps, when it holds a whole state.
#pragma once

#include <vector>

#include "step/outbox.hpp"
#include "step/sorting.hpp"

namespace halo {

/// Of the step that made a state.
struct StepTraits {
  const SortedKinds& sorted;
  bool shows_late = false;          ///< the block shows the state only now, and not as it stepped
  bool renews = false;              ///< see Transition::Target
  bool replaced_neighbour = false;  ///< whose pages any block may be given from now on
  bool is_at_home = false;          ///< this thread has the home of the block's own
};

/// The node's rules, and the rest one thread's.
struct MergeTools {
  const StepRules& rules;
  SlotStore::Access& access;
  Search& search;
  Sorter& sorter;
  BlockGrids& grids;
};

/// Takes in the migrants, ghosts, agent messages and deposits that have come for `state`, sorts the kinds
/// that are due, and counts the block in `tally`.
void merge_arrivals(const MergeTools& tools, Block& block, uint64_t state, const StepTraits& step,
                    Tally& tally);

/// What a step of a merged block would cost now, judged by its steps since the last call.
BlockLoad report_load(const SlotStore::Access& access, Block& block, const Box& region, uint64_t state);

/// In the units of work_of(), and never 0.
inline double work_of(const Block& block) {
  return 1 + work_of(static_cast<double>(block.agents()), static_cast<double>(block.voxels.owned_count()));
}

}  // namespace halo
