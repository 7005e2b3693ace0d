// The way up a multigrid cycle, for one level of one tile: interpolation, and then Jacobi sweeps.
#pragma once

#include "solver/stencil.hpp"

namespace halo {

/// A level's cells, and those of the next coarser one. Indices may run past periodic walls.
struct LevelPair {
  const Level& level;
  Mesh fine, coarse;

  int32_t parent(size_t axis, int32_t index) const {
    const int32_t wrapped = fine.wrap(axis, index);
    const int32_t turns = coarse.periodic[axis] ? (index - wrapped) / fine.cells[axis] : 0;
    return turns * coarse.cells[axis] + wrapped / level.ratio[axis];
  }

  /// The coarse cells that the fine ones are interpolated from.
  VoxelRange sources(const VoxelRange& range) const {
    if (range.count() == 0) return {};
    VoxelRange parents;
    for (size_t axis = 0; axis < 3; ++axis) {
      parents.low[axis] = parent(axis, range.low[axis]);
      parents.high[axis] = parent(axis, range.high[axis] - 1) + 1;
    }
    return coarse.around(parents, 1);
  }
};

struct SmoothingJob {
  LevelPair levels;
  const LevelConstants& constants;  ///< with a margin of sweeps_per_level round `range`
  const LevelArrays& equations;     ///< with one less
  size_t tile;
  const VoxelArray* coarse;  ///< the next level's correction; null on the last level
  VoxelRange range;
  VoxelArray& correction;
};

/// Sets the correction in the job's range. `scratch` has an array for each thread, of any finite values.
void smooth(const SmoothingJob& job, const Processors& processors, std::vector<Array<double>>& scratch);

}  // namespace halo
