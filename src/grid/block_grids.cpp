#include "grid/block_grids.hpp"

#include <cmath>

#include "grid/explicit_step.hpp"

namespace halo {
namespace {

VoxelRange voxels_inside(const World& world, const GridRule& rule, const Box& box) {
  const Vec3 before{std::nextafter(box.low.x, 0.0), std::nextafter(box.low.y, 0.0),
                    std::nextafter(box.low.z, 0.0)};
  VoxelRange inside{Spot(rule, before).voxel, Spot(rule, box.high).voxel};
  for (size_t axis = 0; axis < 3; ++axis) {
    if (box.low[axis] > 0) ++inside.low[axis];
    const bool periodic = world.walls[axis] == Wall::periodic && world.size[axis] > 0;
    if (periodic ? box.high[axis] >= world.size[axis] : box.high[axis] > world.size[axis])
      inside.high[axis] = rule.voxels[axis];
  }
  return inside;
}

bool same(const VoxelRange& a, const VoxelRange& b) { return a.low == b.low && a.high == b.high; }

void apply(const VoxelDeposit& total, double& value) {
  value = with_deposits(value, total.amount, total.uptake);
}

}  // namespace

size_t BlockVoxels::owned_count() const {
  size_t count = 0;
  for (const Grid& grid : grids) count += grid.extent.owned.count();
  return count;
}

size_t BlockVoxels::memory_bytes() const {
  size_t bytes = deposits.capacity() * sizeof(VoxelDeposit);
  for (const Grid& grid : grids) bytes += grid.sources ? grid.sources->size() * sizeof(double) : 0;
  return bytes;
}

BlockGrids::BlockGrids(const LocalGrids& grids, Simd simd)
    : grids_(grids), simd_(simd), next_(grids.all().size()) {
  for (const LocalGrids::Grid& grid : grids.all()) patches_.emplace_back(grid.rule);
}

void BlockGrids::take_deposits(std::span<const VoxelDeposit> parts, BlockVoxels& voxels) {
  deposits_.clear();
  for (const VoxelDeposit& part : parts) deposits_.add(part, false);
  voxels.deposits.resize(deposits_.size());
  for (size_t i = 0; i < deposits_.size(); ++i) voxels.deposits[i] = deposits_.total(i);
}

void BlockGrids::fit(const Box& box, BlockVoxels& voxels) const {
  std::vector<BlockVoxels::Grid> old = std::exchange(voxels.grids, {});
  for (const Extent& extent : grids_.extents_of(box)) {
    const size_t slot = voxels.grids.size();
    const VoxelRange inside = voxels_inside(grids_.world(), grids_.all()[slot].rule, box);
    voxels.grids.push_back({extent, intersection(inside, extent.owned)});
    if (!old.empty() && same(old[slot].extent.held, extent.held) &&
        same(old[slot].extent.owned, extent.owned))
      voxels.grids.back().sources = std::move(old[slot].sources);
  }
  voxels.box = box;
}

void BlockGrids::enter(const Box& box, BlockVoxels& voxels, const VoxelStore& store, uint64_t state) {
  if (voxels.box != box) fit(box, voxels);
  voxels_ = &voxels;
  waiting_.clear();
  deposits_.clear();
  for (uint32_t slot = 0; slot < patches_.size(); ++slot) {
    const Extent& extent = voxels.grids[slot].extent;
    patches_[slot].cover(extent);
    store.read(slot, state, extent.held, patches_[slot].values());
  }
  for (const VoxelDeposit& total : voxels.deposits) {
    const uint32_t slot = grids_.slot_of(total.grid);
    if (const auto voxel = voxels.grids[slot].extent.find(total.voxel))
      apply(total, patches_[slot].values()[*voxel]);
  }
  for (GridPatch& patch : patches_) patch.close();
}

void BlockGrids::deposit(uint32_t grid, const Vec3& position, double amount, double uptake) {
  check_deposit(amount, uptake);
  *waiting_.extend(1) = {grid, {position.x, position.y, position.z}, amount, uptake};
  if (waiting_.size() == most_waiting) add_waiting();
}

void BlockGrids::add_waiting() {
  std::array<VoxelDeposit, most_waiting> located;
  for (size_t i = 0; const auto& [grid, position, amount, uptake] : waiting_)
    located[i++] = {grid, Spot(grids_.all()[grids_.slot_of(grid)].rule, position).voxel, amount, uptake};
  deposits_.add_all({located.data(), waiting_.size()}, [&](const VoxelDeposit& deposit) {
    return !contains(voxels_->grids[grids_.slot_of(deposit.grid)].inside, deposit.voxel);
  });
  waiting_.clear();
}

void BlockGrids::capture(std::vector<Bytes>& chunks) {
  const World& world = grids_.world();
  for (uint32_t slot = 0; slot < patches_.size(); ++slot) {
    std::vector<VoxelRange> parts;
    split_for_chunks(voxels_->grids[slot].extent.owned, parts);
    for (const VoxelRange& range : parts) {
      Array<double> values;
      for_each_row(range, [&](Voxel first, size_t width) {
        values.append({&patches_[slot].values()[first], width});
      });
      chunks.push_back(pack(world, {.box = voxels_->box,
                                    .kinds = std::vector<AgentColumns>(world.kinds.size()),
                                    .grids = {{grids_.all()[slot].index, range, values.data()}}}));
    }
  }
}

void BlockGrids::change(uint32_t slot, const Moment& moment, const VoxelSpan& values) const {
  const World& world = grids_.world();
  const auto& [index, rule] = grids_.all()[slot];
  for (const detail::GridChange& change : world.grid_changes) {
    if (change.grid != index || !moment.fires(change.trigger)) continue;
    for_each_voxel(intersection(voxels_changed(world, change), voxels_->grids[slot].extent.owned),
                   [&, &rule = rule](Voxel voxel) {
                     values[voxel] =
                         changed_value(world, change, moment.step, values[voxel], rule.centre(voxel));
                   });
  }
}

std::span<const VoxelDeposit> BlockGrids::finish(const Moment& moment, VoxelStore& store) {
  add_waiting();
  for (uint32_t slot = 0; slot < patches_.size(); ++slot) {
    std::optional<Array<double>>& sources = voxels_->grids[slot].sources;
    if (!sources) sources = patches_[slot].sources(grids_.world().grids[grids_.all()[slot].index]);
    next_[slot] = patches_[slot].diffuse(*sources, simd_);
    change(slot, moment, next_[slot]);
  }
  for (size_t i = 0; i < deposits_.size(); ++i) {
    const VoxelDeposit total = deposits_.total(i);
    const uint32_t slot = grids_.slot_of(total.grid);
    if (contains(voxels_->grids[slot].inside, total.voxel)) apply(total, next_[slot][total.voxel]);
  }
  for (uint32_t slot = 0; slot < patches_.size(); ++slot)
    store.write(slot, moment.step + 1, voxels_->grids[slot].extent.owned, next_[slot].values,
                next_[slot].layout);
  shared_.clear();
  deposits_.for_each_shared([&](const VoxelDeposit& part) { shared_.push_back(part); });
  return shared_;
}

}  // namespace halo
