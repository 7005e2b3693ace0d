#include "grid/patch.hpp"

#include <cmath>
#include <cstring>

#include "grid/explicit_step.hpp"
#include "grid/reading.hpp"

namespace halo {

void GridPatch::cover(const Extent& extent) {
  extent_ = &extent;
  const VoxelRange all = grown(extent.held, 1);
  shape_ = VoxelLayout(all);
  for (Array<double>* values : {&present_, &next_}) values->resize(all.count());
}

Array<double> GridPatch::sources(const GridSettings& settings) const {
  if (!settings.source || extent_->owned.count() == 0) return {};
  Array<double> sources(present_.size(), 0);
  for_each_voxel(extent_->owned,
                 [&](Voxel voxel) { sources[shape_.index(voxel)] = source_value(settings, rule_, voxel); });
  return sources;
}

double GridPatch::concentration(const Vec3& position) const {
  const Spot spot(rule_, position);
  return read_concentration(spot, &present_[shape_.index(spot.voxel)], shape_.strides);
}

Vec3 GridPatch::gradient(const Vec3& position) const {
  const Spot spot(rule_, position);
  return read_gradient(spot, &present_[shape_.index(spot.voxel)], shape_.strides, rule_.spacing);
}

bool GridPatch::holds_whole(size_t axis) const {
  return extent_->held.high[axis] - extent_->held.low[axis] == rule_.voxels[axis];
}

VoxelSpan GridPatch::diffuse(std::span<const double> sources, Simd simd) {
  detail::with_simd(simd, [&] {
    for_each_row(extent_->owned, [&](Voxel first, size_t width) {
      const ptrdiff_t at = shape_.index(first);
      diffuse_row(rule_, &present_[at], shape_.strides, sources.empty() ? nullptr : &sources[at], width,
                  &next_[at]);
    });
  });
  return {next_.data(), shape_};
}

void GridPatch::close() {
  for (size_t axis = 0; axis < 3; ++axis) {
    if (extent_->period[axis] != 0 && !holds_whole(axis)) continue;
    if (extent_->held.low[axis] == 0) fill_beyond_wall(axis, false);
    if (extent_->held.high[axis] == rule_.voxels[axis]) fill_beyond_wall(axis, true);
  }
}

/// Covers the outer layers of the other axes too, so that edges and corners are right after the last axis.
void GridPatch::fill_beyond_wall(size_t axis, bool upper) {
  VoxelRange layer = grown(extent_->held, 1);
  layer.low[axis] = upper ? rule_.voxels[axis] : -1;
  layer.high[axis] = layer.low[axis] + 1;
  const ptrdiff_t inward = (upper ? -1 : 1) * shape_.strides[axis] * std::max(extent_->period[axis], 1);
  const bool fixed = rule_.walls[axis] == GridWall::fixed;
  const double twice_wall = 2 * rule_.wall_value;
  for_each_row(layer, [&](Voxel first, size_t width) {
    double* beyond = &present_[shape_.index(first)];
    const double* within = beyond + inward;
    for (size_t i = 0; i < width; ++i) beyond[i] = fixed ? twice_wall - within[i] : within[i];
  });
}

}  // namespace halo
