// A grid with many explicit sub-steps. A tile takes as many as its margin is wide, and then margins are
// exchanged. The bits are those of docs/semantics.md, as for a grid that is stepped with the blocks.
#pragma once

#include "solver/partition.hpp"

namespace halo {

class ExplicitGrid {
 public:
  /// Each voxel more of margin saves rounds, and costs repeated work.
  static constexpr int32_t widest_margin = 8;

  /// Throws ModelFailure if the grid's source does.
  ExplicitGrid(const GridSettings& settings, std::shared_ptr<const Partition> partition,
               Processors processors);

  /// Goes on under a partition that gives us the same tiles.
  void follow(std::shared_ptr<const Partition> partition) { partition_ = std::move(partition); }

  /// Takes at least one round. `result` then has all held voxels, but not those beyond walls.
  Task diffuse(Mail& mail, const TileArrays& start, std::shared_ptr<TileArrays>& result) const;
  uint64_t memory_bytes() const { return memory_bytes_of(sources_); }

 private:
  std::shared_ptr<const Partition> partition_;
  Processors processors_;
  TileArrays sources_;  ///< none if the grid has no source
};

}  // namespace halo
