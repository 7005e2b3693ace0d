// The voxels of one grid that one box holds, as a dense array. One more layer on every side stands for what
// lies beyond a wall, so that neither the stencil nor an agent's reading has a branch.
#pragma once

#include <cstddef>

#include "base/workers.hpp"
#include "grid/extent.hpp"

namespace halo {

class GridPatch {
 public:
  /// Every value starts as 0.
  GridPatch(const GridSettings& settings, const GridRule& rule, const Extent& extent);

  const Extent& extent() const { return extent_; }
  uint64_t memory_bytes() const;

  double concentration(const Vec3& position) const;
  Vec3 gradient(const Vec3& position) const;

  /// Starts the next state, with the owned voxels only. The margin shrinks by one with each sub-step.
  void diffuse(Workers& workers, Simd simd);
  /// Makes the newest values the ones that agents read. All held voxels must have been set.
  void publish();

  /// A held voxel of the state that is being made, or of the present one if none is.
  double& newest(Voxel voxel) { return (diffused_ ? next_ : present_)[index(voxel)]; }
  const double& newest(Voxel voxel) const { return (diffused_ ? next_ : present_)[index(voxel)]; }

  /// Copy the newest values of a range, with x running fastest. `read` takes range.count() values.
  void write(const VoxelRange& range, Bytes& out) const;
  void read(const VoxelRange& range, const std::byte* values);

 private:
  ptrdiff_t index(Voxel voxel) const {
    return origin_ + voxel[0] + voxel[1] * strides_[1] + voxel[2] * strides_[2];
  }
  bool holds_whole(size_t axis) const;
  VoxelRange still_exact(int sub_steps_left) const;
  void sub_step(const VoxelRange& range, const Array<double>& from, Array<double>& to, Workers& workers,
                Simd simd) const;
  void fill_beyond_walls(Array<double>& values) const;
  void fill_beyond_wall(Array<double>& values, size_t axis, bool upper) const;

  GridRule rule_;
  Extent extent_;
  std::array<ptrdiff_t, 3> strides_{};
  ptrdiff_t origin_ = 0;
  Array<double> present_, next_;
  Array<double> between_;  ///< empty with one sub-step
  Array<double> sources_;  ///< empty if the grid has none
  bool diffused_ = false;
};

}  // namespace halo
