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
  void close();

  double concentration(const Vec3& position) const;
  Vec3 gradient(const Vec3& position) const;

  /// What diffuse() needs for this extent; empty if the grid has no source. Throws ModelFailure.
  Array<double> sources(const GridSettings& settings) const;
  /// The next values of the owned voxels.
  VoxelSpan diffuse(std::span<const double> sources, Simd simd);

 private:
  bool holds_whole(size_t axis) const;
  void fill_beyond_wall(size_t axis, bool upper);

  GridRule rule_;
  const Extent* extent_ = nullptr;
  VoxelLayout shape_;
  Array<double> present_, next_;
};

}  // namespace halo
