#include "solver/values.hpp"

#include <cmath>
#include <stdexcept>

#include "grid/extent.hpp"
#include "grid/reading.hpp"

namespace halo {
const VoxelArray& Values::Entry::array_near(Voxel voxel) const {
  size_t tile = 0;
  while (tile + 1 < arrays->size() && !contains(grown(partition->own[tile], Partition::agent_margin), voxel))
    ++tile;
  return (*arrays)[tile];
}

double Values::concentration(uint32_t grid, const Vec3& position) const {
  const Entry& entry = grids_[grid];
  if (entry.means) return mean_at(entry, position);
  const Spot spot(entry.partition->shape.rule, position);
  const VoxelArray& array = entry.array_near(spot.voxel);
  return read_concentration(spot, array.at(spot.voxel), array.strides());
}

Vec3 Values::gradient(uint32_t grid, const Vec3& position) const {
  const Entry& entry = grids_[grid];
  const GridRule& rule = entry.partition->shape.rule;
  const Spot spot(rule, position);
  const VoxelArray& array = entry.array_near(spot.voxel);
  return read_gradient(spot, array.at(spot.voxel), array.strides(), rule.spacing);
}

double Values::mean_at(const Entry& entry, const Vec3& position) const {
  const GridShape& shape = entry.partition->shape;
  const double* mean = nullptr;
  if (model_->domain.box().contains(position)) {
    for (const VoxelArray& array : *entry.arrays) {
      shape.mesh.for_each_copy(Spot(shape.rule, position).voxel, array.range(),
                               [&](Voxel voxel) { mean = array.at(voxel); });
    }
  }
  if (mean == nullptr) throw std::out_of_range("a meter names a place where its agent has not just been");
  return *mean;
}

void Values::note(uint32_t grid, const Vec3& position, double amount, double uptake,
                  DepositTable& table) const {
  const Entry& entry = grids_[grid];
  if (entry.substance != nullptr) {
    entry.substance->check_rates(amount, uptake);
  } else {
    check_deposit(amount, uptake);
  }
  const Voxel voxel = Spot(entry.partition->shape.rule, position).voxel;
  table.add(grid, voxel, amount, uptake, entry.partition->shares(voxel));
}

std::vector<Bytes> Values::parcels(const Box& region) const {
  const World& world = model_->world;
  std::vector<Bytes> parcels;
  for (uint32_t grid = 0; grid < grids_.size(); ++grid) {
    if (!has(grid)) continue;
    std::vector<VoxelRange> parts;
    split_for_parcels(voxels_in(world, grid, region), parts);
    for (const VoxelRange& range : parts) {
      const TileArrays& arrays = *grids_[grid].arrays;
      const auto array = std::ranges::find_if(arrays, [&](const VoxelArray& held) {
        return intersection(held.range(), range).count() == range.count();
      });
      HALO_CHECK(array != arrays.end());
      Bytes values;
      array->write(range, values);
      parcels.push_back(
          pack(world, {.box = region,
                       .kinds = std::vector<AgentColumns>(world.kinds.size()),
                       .grids = {{grid, range, reinterpret_cast<const double*>(values.data())}}}));
    }
  }
  return parcels;
}

}  // namespace halo
