// One grid, shared out under one layout, as one node sees it.
#pragma once

#include <memory>
#include <vector>

#include "numerics/multigrid_levels.hpp"
#include "solver/tiling.hpp"

namespace halo {

/// What does not change with the layout.
struct GridShape {
  uint32_t grid = 0;
  GridRule rule;
  FaceRules faces;
  Mesh mesh;
  int32_t margin = 0;          ///< of values, round a tile
  int32_t deposit_margin = 0;  ///< of the deposits that a tile needs
  Voxel meter_margins{};       ///< of a grid of means: how far from a tile they may be read, on each axis
};

/// The ghost beyond a wall, from the voxel within.
inline double beyond_wall(FaceRule face, double within) {
  return face.wall == GridWall::fixed ? 2 * face.value - within : within;
}

/// Nobody changes these, and they may outlive whoever made them.
using SharedArrays = std::shared_ptr<const TileArrays>;

class Partition {
 public:
  /// The agents in a box of the layout are at most this many voxels outside its tile.
  static constexpr int32_t agent_margin = tile_alignment / 2 + 1;

  /// `owners` is from aligned_tiling. If our tiles are as under `last`, its spare arrays are kept.
  Partition(const GridShape& grid, Tiling owners, NodeIndex node, const Partition* last = nullptr);

  GridShape shape;
  NodeIndex self;
  Tiling tiles;
  Tiling held;                   ///< the tiles with their margins
  std::vector<VoxelRange> own;   ///< our tiles
  Transfer margins;              ///< fills `held` from `tiles`, in place
  std::vector<NodeIndex> nodes;  ///< that have a tile, in order

  /// Each other node that may need deposits of ours, and in which voxels. Sorted by node.
  Tiling deposit_takers;
  std::vector<NodeIndex> deposit_peers;  ///< their nodes, in order, which may have deposits for us too
  /// False if no other node can need a deposit in this voxel.
  bool shares(Voxel voxel) const;

  /// Arrays for our part of `held`, with any finite values. Their memory is used again once they are let go,
  /// on whichever thread, since fresh pages cost as much as a cycle of the solver.
  std::shared_ptr<TileArrays> new_arrays() const;
  uint64_t spare_bytes() const;

  /// Sets the ghost cells beyond the walls, as the faces' conditions say.
  void fill_beyond_walls(TileArrays& arrays, Workers& workers) const;

 private:
  struct Spares;

  std::vector<VoxelRange> cores_;
  std::shared_ptr<Spares> spares_;
};

}  // namespace halo
