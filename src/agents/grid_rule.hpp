// The numbers that define a grid's step. The engine and the reference share them, and no arithmetic on
// voxels.
#pragma once

#include <array>
#include <cstdint>
#include <halo/world.hpp>

#include "agents/chunk.hpp"

namespace halo {

using Voxel = std::array<int32_t, 3>;

struct GridRule {
  /// After each sub-step a smaller magnitude becomes 0. The edge of a spreading substance would otherwise
  /// be a shell of subnormal numbers, which processors are slow at.
  static constexpr double negligible = 0x1p-900;
  /// The largest share of a voxel's value that an explicit sub-step may take. Two values that exchange all
  /// that they have would swap it for ever. With this share, their difference falls to 0.6 of what it was.
  static constexpr double most_taken = 0.8;

  Voxel voxels{};
  Vec3 spacing;                     ///< a voxel's sides; 0 on a flat axis
  std::array<GridWall, 3> walls{};  ///< no_flux on a flat axis
  double wall_value = 0;
  int sub_steps = 1;
  double sub_step_time = 0;
  double share = 1;  ///< 1 / sub_steps: what each takes of a step's deposits
  Vec3 coupling;     ///< diffusion * sub_step_time / spacing^2; 0 on a flat axis
  double kept = 1;   ///< 1 - decay * sub_step_time

  Vec3 centre(Voxel voxel) const {
    return {(voxel[0] + 0.5) * spacing.x, (voxel[1] + 0.5) * spacing.y, (voxel[2] + 0.5) * spacing.z};
  }
};

/// Chooses the sub-steps if the model has not. Throws BadInput, naming the grid and what to change, if its
/// settings are senseless or unstable.
GridRule grid_rule(const World& world, uint32_t grid);

/// Whether the grid holds a substance's values or its means.
bool belongs_to_substance(const World& world, uint32_t grid);

/// A voxel's first value, and what its source adds in one sub-step. Both throw ModelFailure if the model's
/// function throws or gives what is not finite.
double initial_value(const GridSettings& settings, const GridRule& rule, Voxel voxel);
double source_value(const GridSettings& settings, const GridRule& rule, Voxel voxel);

/// Throws std::out_of_range unless no sum of such deposits can overflow or divide by zero.
void check_deposit(double amount, double uptake);

/// Calls visit(first voxel, width) for each row along x.
template <class Visit>
void for_each_row(const VoxelRange& range, Visit visit) {
  if (range.count() == 0) return;
  const auto width = static_cast<size_t>(range.high[0] - range.low[0]);
  for (int32_t z = range.low[2]; z < range.high[2]; ++z) {
    for (int32_t y = range.low[1]; y < range.high[1]; ++y) visit(Voxel{range.low[0], y, z}, width);
  }
}

template <class Visit>
void for_each_voxel(const VoxelRange& range, Visit visit) {
  for_each_row(range, [&](Voxel voxel, size_t /*width*/) {
    for (; voxel[0] < range.high[0]; ++voxel[0]) visit(voxel);
  });
}

}  // namespace halo
