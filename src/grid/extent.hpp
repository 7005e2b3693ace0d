// Which voxels go with one box of a layout. Every node works out the same for any box, so that frames
// carry values and no addresses.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "agents/chunk.hpp"
#include "agents/grid_rule.hpp"

namespace halo {

/// The voxel that holds a position, and how far through it the position is on each axis.
struct Spot {
  Voxel voxel;
  std::array<double, 3> fraction;

  Spot(const GridRule& rule, Vec3 position) {
    for (size_t axis = 0; axis < 3; ++axis) {
      const double place = rule.spacing[axis] == 0
                               ? 0.5
                               : std::min<double>(position[axis] / rule.spacing[axis], rule.voxels[axis]);
      voxel[axis] = std::min(static_cast<int32_t>(place), rule.voxels[axis] - 1);
      fraction[axis] = place - voxel[axis];
    }
  }
};

/// Voxels that one box owns and another holds, as each of the two numbers them.
struct Overlap {
  VoxelRange owned, held;
};

struct Extent {
  Extent(const World& world, uint32_t grid, const GridRule& rule, const Box& box);

  /// Those whose centres are in the box. May be none.
  VoxelRange owned;
  /// The owned ones with a margin of one voxel for each sub-step, and all that an agent in the box reads.
  /// It may run past a periodic wall, but holds no voxel twice: at most it is the whole axis, from 0.
  VoxelRange held;
  /// The number of voxels after which each axis repeats; 0 if it does not.
  Voxel period{};

  /// What `held` calls this voxel, if it has it.
  std::optional<Voxel> find(Voxel voxel) const {
    for (size_t axis = 0; axis < 3; ++axis) {
      if (voxel[axis] < held.low[axis]) voxel[axis] += period[axis];
      if (voxel[axis] >= held.high[axis]) voxel[axis] -= period[axis];
      if (voxel[axis] < held.low[axis] || voxel[axis] >= held.high[axis]) return std::nullopt;
    }
    return voxel;
  }

  /// The voxels of `owner` that this holds.
  std::vector<Overlap> held_of(const Extent& owner) const;
};

VoxelRange grown(VoxelRange range, int32_t by);

inline bool contains(const VoxelRange& range, const Voxel& voxel) {
  for (size_t axis = 0; axis < 3; ++axis) {
    if (voxel[axis] < range.low[axis] || voxel[axis] >= range.high[axis]) return false;
  }
  return true;
}

}  // namespace halo
