// Solves a substance's equations by Gaussian elimination, where rounding would hide an iteration's error.
//
// A voxel's removal is kept apart from its links, and its pivot is their sum. So nothing is ever subtracted,
// and each value has a small relative error however much the rates differ. The engine and the reference share
// this, as they do ExactTotal, and tests/unit/solver compares it with answers that are found otherwise.
#pragma once

#include <span>
#include <vector>

#include "numerics/substance_rule.hpp"

namespace halo {

/// For a fixed voxel all but `start` are 0.
struct VoxelEquation {
  double gain = 0, removal = 0;
  double start = 0;               ///< a place with no removal gets the mean of these
  std::array<double, 3> links{};  ///< the rate of exchange through the upper face on each axis
};

/// About what a large grid takes, with the equations and the messages that bring them.
inline constexpr size_t elimination_bytes_per_voxel = 900;

/// Throws ModelFailure, for the step that reads `state`, if the equations are too many even to gather.
void require_few_voxels(const SubstanceRule& rule, uint64_t state);

/// Both have x running fastest. A place with no removal must have no gain. If elimination would take more
/// than `most_products`, or too much memory, an incomplete one stands in. Throws ModelFailure if the voxels
/// are too many, or if a number leaves the range of doubles.
std::vector<double> solve_by_elimination(const SubstanceRule& rule, uint64_t state,
                                         std::span<const VoxelEquation> equations,
                                         uint64_t most_products = uint64_t{1} << 36);

}  // namespace halo
