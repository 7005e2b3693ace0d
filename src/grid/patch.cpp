#include "grid/patch.hpp"

#include <cmath>
#include <cstring>

#include "grid/reading.hpp"

namespace halo {
namespace {

constexpr size_t voxels_per_task = 1 << 15;

struct Stencil {
  double kept, along_x, along_y, along_z;
  ptrdiff_t row, plane;

  template <bool has_source>
  void apply(const double* __restrict from, const double* __restrict source, double* __restrict to,
             size_t width) const {
    for (size_t i = 0; i < width; ++i) {
      const double* at = from + i;
      const double twice = 2 * at[0];
      const double x = along_x * ((at[-1] + at[1]) - twice);
      const double y = along_y * ((at[-row] + at[row]) - twice);
      const double z = along_z * ((at[-plane] + at[plane]) - twice);
      double value = kept * at[0] + ((x + y) + z);
      if constexpr (has_source) value += source[i];
      to[i] = std::abs(value) < GridRule::negligible ? 0 : value;
    }
  }
};

}  // namespace

GridPatch::GridPatch(const GridSettings& settings, const GridRule& rule, const Extent& extent)
    : rule_(rule), extent_(extent) {
  const VoxelRange all = grown(extent.held, 1);
  strides_[0] = 1;
  strides_[1] = all.high[0] - all.low[0];
  strides_[2] = strides_[1] * (all.high[1] - all.low[1]);
  origin_ = -index(all.low);
  present_.resize(all.count(), 0);
  next_.resize(all.count(), 0);
  if (rule.sub_steps > 1) between_.resize(all.count(), 0);
  if (!settings.source) return;

  sources_.resize(all.count(), 0);
  for_each_voxel(still_exact(rule.sub_steps - 1), [&](Voxel voxel) {
    Voxel wrapped;
    for (size_t axis = 0; axis < 3; ++axis)
      wrapped[axis] = (voxel[axis] + rule.voxels[axis]) % rule.voxels[axis];
    sources_[index(voxel)] = source_value(settings, rule, wrapped);
  });
}

uint64_t GridPatch::memory_bytes() const {
  return sizeof(double) * (present_.size() + next_.size() + between_.size() + sources_.size());
}

double GridPatch::concentration(const Vec3& position) const {
  const Spot spot(rule_, position);
  return read_concentration(spot, &present_[index(spot.voxel)], strides_);
}

Vec3 GridPatch::gradient(const Vec3& position) const {
  const Spot spot(rule_, position);
  return read_gradient(spot, &present_[index(spot.voxel)], strides_, rule_.spacing);
}

bool GridPatch::holds_whole(size_t axis) const {
  return extent_.held.high[axis] - extent_.held.low[axis] == rule_.voxels[axis];
}

/// The voxels that must be right, for the owned ones to be right after so many more sub-steps.
VoxelRange GridPatch::still_exact(int sub_steps_left) const {
  if (sub_steps_left == 0 || extent_.owned.count() == 0) return extent_.owned;
  VoxelRange range = intersection(grown(extent_.owned, sub_steps_left), extent_.held);
  for (size_t axis = 0; axis < 3; ++axis) {
    if (extent_.period[axis] == 0 || !holds_whole(axis)) continue;
    range.low[axis] = 0;
    range.high[axis] = rule_.voxels[axis];
  }
  return range;
}

void GridPatch::diffuse(Workers& workers, Simd simd) {
  diffused_ = true;
  if (extent_.owned.count() == 0) return;
  const Array<double>* from = &present_;
  for (int left = rule_.sub_steps - 1; left >= 0; --left) {
    Array<double>& to = left % 2 == 0 ? next_ : between_;
    sub_step(still_exact(left), *from, to, workers, simd);
    if (left > 0) fill_beyond_walls(to);
    from = &to;
  }
}

void GridPatch::sub_step(const VoxelRange& range, const Array<double>& from, Array<double>& to,
                         Workers& workers, Simd simd) const {
  // Slabs along z, or along y where that gives more of them, as in a flat world.
  const size_t axis = range.high[2] - range.low[2] >= (range.high[1] - range.low[1]) / 4 ? 2 : 1;
  const auto layers = static_cast<size_t>(range.high[axis] - range.low[axis]);
  const size_t tasks = std::clamp<size_t>(range.count() / voxels_per_task, 1, layers);
  workers.for_each(tasks, [&](size_t task, size_t /*thread*/) {
    VoxelRange slab = range;
    slab.low[axis] = range.low[axis] + static_cast<int32_t>(layers * task / tasks);
    slab.high[axis] = range.low[axis] + static_cast<int32_t>(layers * (task + 1) / tasks);
    detail::with_simd(simd, [&] {
      const Stencil stencil{rule_.kept,       rule_.coupling.x, rule_.coupling.y,
                            rule_.coupling.z, strides_[1],      strides_[2]};
      for_each_row(slab, [&](Voxel first, size_t width) {
        const ptrdiff_t at = index(first);
        if (sources_.empty()) {
          stencil.apply<false>(&from[at], nullptr, &to[at], width);
        } else {
          stencil.apply<true>(&from[at], &sources_[at], &to[at], width);
        }
      });
    });
  });
}

void GridPatch::publish() {
  if (diffused_) present_.swap(next_);
  diffused_ = false;
  fill_beyond_walls(present_);
}

void GridPatch::fill_beyond_walls(Array<double>& values) const {
  for (size_t axis = 0; axis < 3; ++axis) {
    if (extent_.period[axis] != 0 && !holds_whole(axis)) continue;
    if (extent_.held.low[axis] == 0) fill_beyond_wall(values, axis, false);
    if (extent_.held.high[axis] == rule_.voxels[axis]) fill_beyond_wall(values, axis, true);
  }
}

/// Covers the outer layers of the other axes too, so that edges and corners are right after the last axis.
void GridPatch::fill_beyond_wall(Array<double>& values, size_t axis, bool upper) const {
  VoxelRange layer = grown(extent_.held, 1);
  layer.low[axis] = upper ? rule_.voxels[axis] : -1;
  layer.high[axis] = layer.low[axis] + 1;
  const ptrdiff_t inward = (upper ? -1 : 1) * strides_[axis] * std::max(extent_.period[axis], 1);
  const bool fixed = rule_.walls[axis] == GridWall::fixed;
  const double twice_wall = 2 * rule_.wall_value;
  for_each_row(layer, [&](Voxel first, size_t width) {
    double* beyond = &values[index(first)];
    const double* within = beyond + inward;
    for (size_t i = 0; i < width; ++i) beyond[i] = fixed ? twice_wall - within[i] : within[i];
  });
}

void GridPatch::write(const VoxelRange& range, Bytes& out) const {
  std::byte* next = out.extend(range.count() * sizeof(double));
  for_each_row(range, [&](Voxel first, size_t width) {
    std::memcpy(next, &newest(first), width * sizeof(double));
    next += width * sizeof(double);
  });
}

void GridPatch::read(const VoxelRange& range, const std::byte* values) {
  for_each_row(range, [&](Voxel first, size_t width) {
    std::memcpy(&newest(first), values, width * sizeof(double));
    values += width * sizeof(double);
  });
}

}  // namespace halo
