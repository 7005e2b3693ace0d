#include "grid/extent.hpp"

#include <cmath>

namespace halo {
namespace {

Vec3 last_point_in(const Box& box) {
  return {std::nextafter(box.high.x, 0.0), std::nextafter(box.high.y, 0.0), std::nextafter(box.high.z, 0.0)};
}

VoxelRange shifted(VoxelRange range, size_t axis, int32_t by) {
  range.low[axis] += by;
  range.high[axis] += by;
  return range;
}

}  // namespace

VoxelRange grown(VoxelRange range, int32_t by) {
  for (size_t axis = 0; axis < 3; ++axis) {
    range.low[axis] -= by;
    range.high[axis] += by;
  }
  return range;
}

Extent::Extent(const World& world, uint32_t grid, const GridRule& rule, const Box& box)
    : owned(voxels_in(world, grid, box)) {
  VoxelRange touched{Spot(rule, box.low).voxel, Spot(rule, last_point_in(box)).voxel};
  for (int32_t& high : touched.high) ++high;
  held = grown(touched, 1);

  const VoxelRange margin = grown(owned, 1);
  for (size_t axis = 0; axis < 3; ++axis) {
    int32_t& low = held.low[axis];
    int32_t& high = held.high[axis];
    const int32_t count = rule.voxels[axis];
    if (owned.count() != 0) {
      low = std::min(low, margin.low[axis]);
      high = std::max(high, margin.high[axis]);
    }
    if (rule.walls[axis] != GridWall::periodic) {
      low = std::max(low, 0);
      high = std::min(high, count);
      continue;
    }
    period[axis] = count;
    if (high - low >= count) {
      low = 0;
      high = count;
    }
  }
}

std::vector<Overlap> Extent::held_of(const Extent& owner) const {
  std::vector<Overlap> overlaps;
  if (owner.owned.count() != 0) overlaps.push_back({owner.owned, owner.owned});
  for (size_t axis = 0; axis < 3; ++axis) {
    std::vector<Overlap> clipped;
    for (const Overlap& overlap : overlaps) {
      for (const int32_t image : {-1, 0, 1}) {
        if (image != 0 && period[axis] == 0) continue;
        const int32_t shift = image * period[axis];
        Overlap part{overlap.owned, shifted(overlap.held, axis, shift)};
        part.held.low[axis] = std::max(part.held.low[axis], held.low[axis]);
        part.held.high[axis] = std::min(part.held.high[axis], held.high[axis]);
        part.owned.low[axis] = part.held.low[axis] - shift;
        part.owned.high[axis] = part.held.high[axis] - shift;
        if (part.held.count() != 0) clipped.push_back(part);
      }
    }
    overlaps = std::move(clipped);
  }
  return overlaps;
}

}  // namespace halo
