#include "solver/tiling.hpp"

namespace halo {
namespace {

/// Calls take(branch) from the root down, and goes no deeper where it returns true.
void descend(const BoxTree& tree, BoxTree::Index index, const auto& take) {
  if (take(tree[index])) return;
  descend(tree, tree[index].lower, take);
  descend(tree, tree[index].lower + 1, take);
}

NodeIndex first_node(const BoxTree& tree, const BoxTree::Branch& branch) {
  return branch.leaf() ? branch.value : first_node(tree, tree[branch.lower]);
}

int32_t aligned(int32_t voxel, int32_t voxels, int32_t scale) {
  const int32_t cells = (voxels + scale - 1) / scale;
  if (voxel == voxels) return cells;
  return std::min(cells, (voxel / scale + tile_alignment / 2) / tile_alignment * tile_alignment);
}

}  // namespace

Tiling exact_tiling(const World& world, uint32_t grid, const Layout& layout) {
  Tiling tiling;
  descend(layout.tree, BoxTree::root, [&](const BoxTree::Branch& branch) {
    if (branch.leaf()) tiling.push_back({branch.value, voxels_in(world, grid, branch.box)});
    return branch.leaf();
  });
  return tiling;
}

Tiling aligned_tiling(const World& world, uint32_t grid, const Layout& layout, Voxel scale,
                      size_t gather_cells) {
  Tiling tiling;
  descend(layout.tree, BoxTree::root, [&](const BoxTree::Branch& branch) {
    if (!branch.leaf() && gather_cells == 0) return false;
    VoxelRange range = voxels_in(world, grid, branch.box);
    for (size_t axis = 0; axis < 3; ++axis) {
      range.low[axis] = aligned(range.low[axis], world.grids[grid].voxels[axis], scale[axis]);
      range.high[axis] = aligned(range.high[axis], world.grids[grid].voxels[axis], scale[axis]);
    }
    if (!branch.leaf() && range.count() > gather_cells) return false;
    tiling.push_back({first_node(layout.tree, branch), range});
    return true;
  });
  return tiling;
}

std::vector<VoxelRange> ranges_of(const Tiling& tiling, NodeIndex node) {
  std::vector<VoxelRange> ranges;
  for (const Tile& tile : tiling) {
    if (tile.node == node) ranges.push_back(tile.range);
  }
  return ranges;
}

void fit_arrays(TileArrays& arrays, const Mesh& mesh, const Tiling& tiling, NodeIndex node) {
  const std::vector<VoxelRange> ranges = ranges_of(tiling, node);
  arrays.resize(ranges.size());
  for (size_t tile = 0; tile < ranges.size(); ++tile) {
    if (arrays[tile].range() != ranges[tile]) arrays[tile] = VoxelArray(mesh, ranges[tile]);
  }
}

TileArrays arrays_for(const Mesh& mesh, const Tiling& tiling, NodeIndex node) {
  TileArrays arrays;
  fit_arrays(arrays, mesh, tiling, node);
  return arrays;
}

Transfer::Transfer(const Mesh& mesh, const Tiling& owners, const Tiling& holders, NodeIndex self,
                   bool in_place, Precision precision)
    : precision_(precision) {
  std::vector<size_t> own;
  for (size_t owner = 0; owner < owners.size(); ++owner) {
    if (owners[owner].node == self) own.push_back(owner);
  }
  const auto for_each_part = [&](size_t owner, size_t holder, const auto& visit) {
    mesh.for_each_image(owners[owner].range, holders[holder].range, [&](const VoxelRange& part, Voxel shift) {
      if (!in_place || owner != holder || shift != Voxel{}) visit(part, shift);
    });
  };
  for (size_t holder = 0, held_array = 0; holder < holders.size(); ++holder) {
    for (size_t array = 0; array < own.size(); ++array) {
      for_each_part(own[array], holder, [&](VoxelRange part, Voxel shift) {
        for (size_t axis = 0; axis < 3; ++axis) {
          part.low[axis] -= shift[axis];
          part.high[axis] -= shift[axis];
        }
        outgoing_.push_back({holders[holder].node, array, part});
      });
    }
    if (holders[holder].node != self) continue;
    for (size_t owner = 0; owner < owners.size(); ++owner) {
      for_each_part(owner, holder, [&](const VoxelRange& part, Voxel) {
        incoming_.push_back({owners[owner].node, held_array, part});
      });
    }
    ++held_array;
  }
}

void Transfer::send(Mail& mail, const TileArrays& owned) const {
  for (const Part& part : outgoing_) owned[part.array].write(part.range, mail.to(part.peer), precision_);
  for (const Part& part : incoming_) mail.expect(part.peer);
}

void Transfer::receive(Mail& mail, TileArrays& held) const {
  for (const Part& part : incoming_) held[part.array].read(part.range, mail.from(part.peer), precision_);
}

Task Transfer::run(Mail& mail, const TileArrays& owned, TileArrays& held) const {
  send(mail, owned);
  co_yield next_round;
  receive(mail, held);
}

}  // namespace halo
