// Many explicit sub-steps of one tile in few passes through memory, on all threads.
//
// A sub-step of a row needs only the last sub-step of the rows beside it. So a *front* moves through the tile
// with each of a pass's sub-steps one layer behind the last, and what they pass on stays in a core's cache.
// Sub-steps write to two arrays in turn: a value is overwritten only by one that depends on all its readers.
//
// To fit in the cache, a pass is cut into *strips* of rows, which lean back like the front:
//
//   sub-step 3    aaaabbbbbbcccccccc
//            2    aaaaabbbbbbccccccc
//            1    aaaaaabbbbbbcccccc
//
// Each strip of each pass is a task for one thread. Its front follows those of two earlier tasks: the strip
// before it, and a later strip of the pass before. Nothing is computed twice, and there is no barrier.
#pragma once

#include "solver/deposit_rows.hpp"
#include "solver/partition.hpp"

namespace halo {

struct SubSteps {
  const GridShape& shape;
  VoxelRange tile;
  int32_t count = 0;                 ///< the last fills the tile, and each before it one voxel more of margin
  const VoxelArray& start;           ///< with the ghosts beyond walls; may be turns[1]
  std::array<VoxelArray*, 2> turns;  ///< sub-step n, from 0, writes turns[n % 2], with those ghosts
  const VoxelArray* sources = nullptr;  ///< null if the grid has none
  const DepositRows& deposits;          ///< what one sub-step takes of them
  int32_t with_deposits = 0;            ///< how many of the sub-steps, from the first, end with that
};

void take(const SubSteps& steps, const Processors& processors);

}  // namespace halo
