// Keeps a block's agents in about the order in which the search goes through them: row by row, and slab by
// slab. Each pass over a large block then needs only a few slabs in the cache at a time.
#pragma once

#include "step/block.hpp"

namespace halo {

/// Sorts the agents, and corrects what the block remembers of their places.
void sort_by_place(Block::Kind& kind);

}  // namespace halo
