// The voxels of one grid that one box holds, as a dense array. One more layer on every side stands for what
// lies beyond a wall, so that neither the stencil nor an agent's reading has a branch.
#pragma once

#include <cstddef>

#include "grid/voxel_store.hpp"

namespace halo {

/// A thread's scratch: it serves one box after another.
class GridPatch {
 public:
  explicit GridPatch(const GridRule& rule) : rule_(rule) {}

  /// `extent` must last until the next call. Set all its held values next, and then call close().
  void cover(const Extent& extent);
  VoxelSpan values() { return {present_.data(), shape_}; }
  void close() { fill_beyond_walls(present_); }

  double concentration(const Vec3& position) const;
  Vec3 gradient(const Vec3& position) const;

  /// What diffuse() needs for this extent; empty if the grid has no source. Throws ModelFailure.
  Array<double> sources(const GridSettings& settings) const;
  /// The next values of the owned voxels. The margin shrinks by one with each sub-step.
  VoxelSpan diffuse(std::span<const double> sources, Simd simd);

 private:
  bool holds_whole(size_t axis) const;
  VoxelRange still_exact(int sub_steps_left) const;
  void fill_beyond_walls(Array<double>& values) const;
  void fill_beyond_wall(Array<double>& values, size_t axis, bool upper) const;

  GridRule rule_;
  const Extent* extent_ = nullptr;
  VoxelLayout shape_;
  Array<double> present_, next_;
  Array<double> between_;  ///< empty with one sub-step
};

}  // namespace halo
