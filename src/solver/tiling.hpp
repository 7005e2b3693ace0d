// Which node computes which cells, and the messages that bring cells to the nodes that need copies.
// Every node works out the same plans, so messages carry values and no addresses.
#pragma once

#include <vector>

#include "solver/mail.hpp"
#include "solver/task.hpp"
#include "solver/voxel_array.hpp"

namespace halo {

/// Some cells, which may be none, and a node.
struct Tile {
  NodeIndex node = 0;
  VoxelRange range;

  bool operator==(const Tile&) const = default;
};

/// The tiles of all nodes, in the order of the layout's tree.
using Tiling = std::vector<Tile>;

/// Cuts between tiles are at multiples of this, so that a tile can be coarsened twice by itself, and so that
/// most small moves of a layout's cuts change nothing.
inline constexpr int32_t tile_alignment = 4;

/// A tile for each box of the layout, with the voxels whose centres are in it.
Tiling exact_tiling(const World& world, uint32_t grid, const Layout& layout);

/// The same with each cut moved to the nearest aligned place, for cells of `scale` voxels a side. A branch of
/// the layout's tree with at most `gather_cells` cells is one tile, of its first node.
Tiling aligned_tiling(const World& world, uint32_t grid, const Layout& layout, Voxel scale = {1, 1, 1},
                      size_t gather_cells = 0);

/// The same nodes, with change(range) for each range.
template <class Change>
Tiling with_ranges(Tiling tiling, const Change& change) {
  for (Tile& tile : tiling) tile.range = change(tile.range);
  return tiling;
}

std::vector<VoxelRange> ranges_of(const Tiling& tiling, NodeIndex node);
/// Gives `arrays` one for each of the node's tiles. Those that already fit keep their values.
void fit_arrays(TileArrays& arrays, const Mesh& mesh, const Tiling& tiling, NodeIndex node);
/// The same, with zeros.
TileArrays arrays_for(const Mesh& mesh, const Tiling& tiling, NodeIndex node);

/// One node's part in copying cells from their owners to all that hold them.
class Transfer {
 public:
  Transfer() = default;
  /// `owners` cover the mesh once. `in_place` says that each tile owns and holds in the same array.
  Transfer(const Mesh& mesh, const Tiling& owners, const Tiling& holders, NodeIndex self, bool in_place,
           Precision precision = Precision::full);

  /// Call these in successive rounds.
  void send(Mail& mail, const TileArrays& owned) const;
  void receive(Mail& mail, TileArrays& held) const;
  /// Does both.
  Task run(Mail& mail, const TileArrays& owned, TileArrays& held) const;

 private:
  struct Part {
    NodeIndex peer = 0;
    size_t array = 0;
    VoxelRange range;
  };
  Precision precision_ = Precision::full;
  std::vector<Part> outgoing_, incoming_;  ///< both by holder, then owner, then image
};

}  // namespace halo
