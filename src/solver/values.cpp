#include "solver/values.hpp"

#include <cmath>
#include <stdexcept>

#include "grid/extent.hpp"
#include "grid/reading.hpp"

namespace halo {
size_t Values::Entry::tile_near(Voxel voxel) const {
  size_t tile = 0;
  while (tile + 1 < arrays->size() && !contains(grown(partition->own[tile], Partition::agent_margin), voxel))
    ++tile;
  return tile;
}

std::optional<StandIns> Values::Entry::stand_ins_at(size_t tile, Voxel voxel) const {
  if (!relative) return std::nullopt;
  return stand_ins(partition->shape.mesh, (*arrays)[tile], (*relative)[tile], voxel);
}

double Values::concentration(uint32_t grid, const Vec3& position) const {
  const Entry& entry = grids_[grid];
  if (entry.means) return mean_at(entry, position);
  const Spot spot(entry.partition->shape.rule, position);
  const size_t tile = entry.tile_near(spot.voxel);
  if (const std::optional<StandIns> near = entry.stand_ins_at(tile, spot.voxel))
    return std::max(0.0, read_concentration(spot, &near->values[StandIns::middle], StandIns::strides));
  const VoxelArray& array = (*entry.arrays)[tile];
  return read_concentration(spot, array.at(spot.voxel), array.strides());
}

Vec3 Values::gradient(uint32_t grid, const Vec3& position) const {
  const Entry& entry = grids_[grid];
  const GridRule& rule = entry.partition->shape.rule;
  const Spot spot(rule, position);
  const size_t tile = entry.tile_near(spot.voxel);
  if (const std::optional<StandIns> near = entry.stand_ins_at(tile, spot.voxel))
    return read_gradient(spot, &near->values[StandIns::middle], StandIns::strides, rule.spacing);
  const VoxelArray& array = (*entry.arrays)[tile];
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
                  StripedDeposits& table) const {
  const Entry& entry = grids_[grid];
  if (entry.substance != nullptr) {
    entry.substance->check_rates(amount, uptake);
  } else {
    check_deposit(amount, uptake);
  }
  const Voxel voxel = Spot(entry.partition->shape.rule, position).voxel;
  table.add(grid, voxel, amount, uptake, entry.partition->shares(voxel));
}

std::vector<GridPart> Values::parts_in(const Box& region) const {
  std::vector<GridPart> parts;
  for (uint32_t grid = 0; grid < grids_.size(); ++grid) {
    if (!has(grid)) continue;
    std::vector<VoxelRange> ranges;
    split_for_chunks(voxels_in(model_->world, grid, region), ranges);
    for (const VoxelRange& range : ranges) parts.push_back({grid, range});
  }
  return parts;
}

Bytes Values::chunk_of(GridPart part, const Box& region) const {
  const World& world = model_->world;
  const TileArrays& arrays = *grids_[part.grid].arrays;
  const auto array = std::ranges::find_if(arrays, [&](const VoxelArray& held) {
    return intersection(held.range(), part.range).count() == part.range.count();
  });
  HALO_CHECK(array != arrays.end());
  Bytes values;
  array->write(part.range, values);
  part.values = reinterpret_cast<const double*>(values.data());
  return pack(world, {.box = intersection(box_of(world, part.grid, part.range), region),
                      .kinds = std::vector<AgentColumns>(world.kinds.size()),
                      .grids = {part}});
}

}  // namespace halo
