#include "solver/partition.hpp"

#include <mutex>

#include "grid/extent.hpp"

namespace halo {
namespace {

constexpr size_t most_spares = 2;

/// Whether the two ranges, which may both run past periodic walls, have a cell in common.
bool overlap(const Mesh& mesh, const VoxelRange& a, const VoxelRange& b) {
  for (size_t axis = 0; axis < 3; ++axis) {
    int32_t ahead = b.low[axis] - a.low[axis], behind = -ahead;
    if (mesh.periodic[axis]) {
      ahead = mesh.wrap(axis, ahead);
      behind = mesh.wrap(axis, behind);
    }
    if (!(ahead >= 0 && ahead < a.high[axis] - a.low[axis]) &&
        !(behind >= 0 && behind < b.high[axis] - b.low[axis]))
      return false;
  }
  return true;
}

/// The tile with its margin. That is widened for meters, but only until it has all of a periodic axis.
VoxelRange held_for(const GridShape& shape, const VoxelRange& tile) {
  VoxelRange held;
  for (size_t axis = 0; axis < 3; ++axis) {
    int32_t for_meters = shape.meter_margins[axis];
    if (shape.mesh.periodic[axis])
      for_meters =
          std::min(for_meters, (shape.mesh.cells[axis] - (tile.high[axis] - tile.low[axis]) + 1) / 2);
    const VoxelRange around = shape.mesh.around(tile, std::max(shape.margin, for_meters));
    held.low[axis] = around.low[axis];
    held.high[axis] = around.high[axis];
  }
  return held;
}

void sort_and_unique(std::vector<NodeIndex>& nodes) {
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
}

/// Covers the ghosts of the other axes too, so that edges and corners are right after the last axis.
void fill_beyond_wall(VoxelArray& array, size_t axis, size_t side, FaceRule face, Workers& workers) {
  VoxelRange layer = grown(array.range(), 1);
  for (size_t other = 1; other < 3; ++other) {
    if (array.stride(other) == 0) layer.low[other] = 0, layer.high[other] = 1;
  }
  layer.low[axis] = side == 0 ? -1 : array.range().high[axis];
  layer.high[axis] = layer.low[axis] + 1;
  const ptrdiff_t inward = side == 0 ? array.stride(axis) : -array.stride(axis);
  Processors{workers, Simd::scalar}.for_each_row(layer, [&, face](Voxel first, size_t width) {
    double* beyond = array.at(first);
    const double* within = beyond + inward;
    for (size_t i = 0; i < width; ++i) beyond[i] = beyond_wall(face, within[i]);
  });
}

}  // namespace

struct Partition::Spares {
  std::mutex mutex;
  std::vector<TileArrays> arrays;
};

Partition::Partition(const GridShape& grid, Tiling owners, NodeIndex node, const Partition* last)
    : shape(grid),
      self(node),
      tiles(std::move(owners)),
      held(with_ranges(tiles, [&](const VoxelRange& tile) { return held_for(grid, tile); })),
      own(ranges_of(tiles, self)),
      margins(shape.mesh, tiles, held, self, true),
      spares_(last != nullptr && last->own == own ? last->spares_ : std::make_shared<Spares>()) {
  const Mesh& mesh = shape.mesh;
  for (const Tile& tile : tiles) {
    nodes.push_back(tile.node);
    const auto is_near = [&](const VoxelRange& ours) {
      return overlap(mesh, grown(ours, agent_margin), grown(tile.range, shape.deposit_margin));
    };
    if (tile.node == self || !std::ranges::any_of(own, is_near)) continue;
    deposit_takers.push_back({tile.node, mesh.around(tile.range, shape.deposit_margin)});
    deposit_peers.push_back(tile.node);
  }
  sort_and_unique(nodes);
  sort_and_unique(deposit_peers);
  std::ranges::stable_sort(deposit_takers, {}, &Tile::node);
  for (const VoxelRange& tile : own) cores_.push_back(grown(tile, -shape.deposit_margin));
}

bool Partition::shares(Voxel voxel) const {
  return !deposit_takers.empty() &&
         std::ranges::none_of(cores_, [&](const VoxelRange& core) { return contains(core, voxel); });
}

std::shared_ptr<TileArrays> Partition::new_arrays() const {
  TileArrays arrays;
  {
    const std::scoped_lock lock(spares_->mutex);
    spares_->arrays.reserve(most_spares);  // so that giving back cannot throw
    if (!spares_->arrays.empty()) {
      arrays = std::move(spares_->arrays.back());
      spares_->arrays.pop_back();
    }
  }
  fit_arrays(arrays, shape.mesh, held, self);
  const auto give_back = [weak = std::weak_ptr(spares_)](TileArrays* used) {
    const std::unique_ptr<TileArrays> owner(used);
    const std::shared_ptr<Spares> spares = weak.lock();
    if (!spares) return;
    const std::scoped_lock lock(spares->mutex);
    if (spares->arrays.size() < most_spares) spares->arrays.push_back(std::move(*used));
  };
  return {new TileArrays(std::move(arrays)), give_back};
}

uint64_t Partition::spare_bytes() const {
  const std::scoped_lock lock(spares_->mutex);
  uint64_t bytes = 0;
  for (const TileArrays& arrays : spares_->arrays) bytes += memory_bytes_of(arrays);
  return bytes;
}

void Partition::fill_beyond_walls(TileArrays& arrays, Workers& workers) const {
  for (VoxelArray& array : arrays) {
    for (size_t axis = 0; axis < 3; ++axis) {
      if (shape.mesh.periodic[axis] || array.stride(axis) == 0) continue;
      if (array.range().low[axis] == 0) fill_beyond_wall(array, axis, 0, shape.faces[axis][0], workers);
      if (array.range().high[axis] == shape.mesh.cells[axis])
        fill_beyond_wall(array, axis, 1, shape.faces[axis][1], workers);
    }
  }
}

}  // namespace halo
