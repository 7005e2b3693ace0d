// What a rule reads of a substance beside a barrier, where a straight line between two voxels' centres would
// mix in what cannot get there. docs/semantics.md defines it.
#pragma once

#include <array>
#include <optional>

#include "solver/voxel_array.hpp"

namespace halo {

/// Stand-ins for a voxel and the 26 round it, which are read like any others.
struct StandIns {
  static constexpr std::array<ptrdiff_t, 3> strides{1, 3, 9};
  static constexpr ptrdiff_t middle = 13;
  std::array<double, 27> values{};
};

/// Nothing, unless the `relative` diffusion changes sharply there.
std::optional<StandIns> stand_ins(const Mesh& mesh, const VoxelArray& values, const VoxelArray& relative,
                                  Voxel own);

}  // namespace halo
