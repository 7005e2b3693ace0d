// A grid with several explicit sub-steps. A tile takes as many as its margin is wide, and then margins are
// exchanged. Each ends with its share of the step's deposits, as docs/semantics.md says.
#pragma once

#include "solver/deposit_rows.hpp"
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

  /// `deposits` must be whole after the first round. `result` then has all held voxels, but not those beyond
  /// walls, and lacks the last sub-step's share of the deposits.
  Task diffuse(Mail& mail, const TileArrays& start, const StripedDeposits& deposits,
               std::shared_ptr<TileArrays>& result);
  /// Gives it that, once the step's changes have been made.
  void finish(const StripedDeposits& deposits, TileArrays& result) const;

  uint64_t memory_bytes() const;

 private:
  std::shared_ptr<const Partition> partition_;
  Processors processors_;
  TileArrays sources_;                 ///< none if the grid has no source
  std::vector<DepositRows> deposits_;  ///< for each tile
};

}  // namespace halo
