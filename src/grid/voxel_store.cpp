#include "grid/voxel_store.hpp"

#include <cmath>

#include "grid/solved.hpp"

namespace halo {
namespace {

/// Calls visit(first voxel, its name in `extent`, width) for each row of `range` that the extent holds.
void for_each_held_row(const Extent& extent, const VoxelRange& range, const auto& visit) {
  struct Run {
    int32_t low, high, shift;
  };
  std::array<std::array<Run, 3>, 3> runs;
  std::array<size_t, 3> counts{};
  for (size_t axis = 0; axis < 3; ++axis) {
    for (const int32_t image : {0, -1, 1}) {
      if (image != 0 && extent.period[axis] == 0) break;
      const int32_t shift = image * extent.period[axis];
      const Run run{std::max(range.low[axis], extent.held.low[axis] - shift),
                    std::min(range.high[axis], extent.held.high[axis] - shift), shift};
      if (run.low < run.high) runs[axis][counts[axis]++] = run;
    }
  }
  for (const Run& z : std::span(runs[2]).first(counts[2])) {
    for (const Run& y : std::span(runs[1]).first(counts[1])) {
      for (const Run& x : std::span(runs[0]).first(counts[0])) {
        for_each_row({{x.low, y.low, z.low}, {x.high, y.high, z.high}}, [&](Voxel first, size_t width) {
          visit(first, Voxel{first[0] + x.shift, first[1] + y.shift, first[2] + z.shift}, width);
        });
      }
    }
  }
}

}  // namespace

LocalGrids::LocalGrids(const World& world) : world_(world), slots_(world.grids.size(), no_slot) {
  for (uint32_t grid = 0; grid < world.grids.size(); ++grid) {
    if (is_solved(world, grid)) continue;
    slots_[grid] = static_cast<uint32_t>(grids_.size());
    const GridRule& rule = grids_.emplace_back(Grid{grid, grid_rule(world, grid)}).rule;
    // A box holds voxels that end up to 2 beyond it.
    reach_ = std::max(reach_, 2 * std::max({rule.spacing.x, rule.spacing.y, rule.spacing.z}));
  }
}

Vec3 LocalGrids::centre_of(const VoxelDeposit& deposit) const {
  const uint32_t slot = slot_of(deposit.grid);
  if (slot == no_slot || !contains({{}, grids_[slot].rule.voxels}, deposit.voxel) ||
      !std::isfinite(deposit.amount) || !std::isfinite(deposit.uptake)) {
    throw Corrupt("a frame holds a deposit that no agent could have made");
  }
  return grids_[slot].rule.centre(deposit.voxel);
}

std::vector<Extent> LocalGrids::extents_of(const Box& box) const {
  std::vector<Extent> extents;
  extents.reserve(grids_.size());
  for (const Grid& grid : grids_) extents.emplace_back(world_, grid.index, grid.rule, box);
  return extents;
}

VoxelStore::VoxelStore(const LocalGrids& grids, const Box& box) : box_(box) {
  if (box.empty()) return;
  for (const Extent& extent : grids.extents_of(box)) {
    Grid& grid = grids_.emplace_back(Grid{extent, VoxelLayout(extent.held)});
    for (Array<double>& values : grid.values) values.resize(extent.held.count());
  }
}

uint64_t VoxelStore::memory_bytes() const {
  uint64_t bytes = 0;
  for (const Grid& grid : grids_) bytes += 2 * sizeof(double) * grid.extent.held.count();
  return bytes;
}

void VoxelStore::read(uint32_t slot, uint64_t state, const VoxelRange& range, const VoxelSpan& to) const {
  const Grid& grid = grids_[slot];
  const double* const values = grid.values[state % 2].data();
  for_each_held_row(grid.extent, range, [&](Voxel first, Voxel held, size_t width) {
    std::copy_n(values + grid.layout.index(held), width, &to[first]);
  });
}

void VoxelStore::write(uint32_t slot, uint64_t state, const VoxelRange& range, const double* values,
                       const VoxelLayout& layout) {
  Grid& grid = grids_[slot];
  double* const to = grid.values[state % 2].data();
  for_each_held_row(grid.extent, range, [&](Voxel first, Voxel held, size_t width) {
    std::copy_n(values + layout.index(first), width, to + grid.layout.index(held));
  });
}

void VoxelStore::renumber(uint64_t state) {
  for (Grid& grid : grids_) std::swap(grid.values[0], grid.values[state % 2]);
}

void VoxelStore::write_margin(std::span<const Extent> owner, std::span<const Extent> holder, uint64_t state,
                              Bytes& out) const {
  for (uint32_t slot = 0; slot < std::min(owner.size(), holder.size()); ++slot) {
    for (const Overlap& overlap : holder[slot].held_of(owner[slot])) {
      auto* values = reinterpret_cast<double*>(out.extend(overlap.owned.count() * sizeof(double)));
      read(slot, state, overlap.owned, {values, VoxelLayout(overlap.owned)});
    }
  }
}

void VoxelStore::read_margin(std::span<const Extent> owner, std::span<const Extent> holder, uint64_t state,
                             ByteView bytes) {
  Reader in(bytes);
  for (uint32_t slot = 0; slot < std::min(owner.size(), holder.size()); ++slot) {
    for (const Overlap& overlap : holder[slot].held_of(owner[slot])) {
      const ByteView values = in.take(overlap.owned.count(), sizeof(double));
      write(slot, state, overlap.owned, reinterpret_cast<const double*>(values.data()),
            VoxelLayout(overlap.owned));
    }
  }
  if (in.left() != 0) throw Corrupt("a frame has more voxels than its sender owns");
}

}  // namespace halo
