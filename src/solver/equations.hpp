// A substance's backward-Euler equations on this node's tiles: what the model, the agents and the reactions
// put in each voxel's, and the sums by which a solution is judged.
#pragma once

#include <vector>

#include "grid/deposit_table.hpp"
#include "solver/multigrid.hpp"
#include "solver/totals.hpp"

namespace halo {

class Equations {
 public:
  /// Writes the equations to the multigrid's finest level. Throws ModelFailure if the model's functions do.
  Equations(const SubstanceRule& rule, const Partition& partition, Multigrid& multigrid,
            Processors processors);

  /// The rates of one advance: clear them, and then set each voxel's total once.
  void clear_rates();
  void set_rates(const VoxelDeposit& total);
  /// Before a sub-step. `values` has each grid's. Throws ModelFailure if a reaction is unstable.
  void react(const World& world, uint64_t state, const std::vector<SharedArrays>& values);

  /// `start` is where the sub-step began, and `values` are the latest guess at where it ends.
  void set_residual(const TileArrays& start, const TileArrays& values);
  /// Our part of the totals. `direction` is null in the first cycle.
  Totals measure(const TileArrays& start, const TileArrays& values, const TileArrays& correction,
                 const TileArrays* direction) const;
  /// Turns the last correction into the sub-step's result, in all held voxels.
  void finish(const TileArrays& values, double scale, TileArrays& correction) const;

  uint64_t memory_bytes() const;

 private:
  /// Agents' rates over a voxel's volume. Only rows with agents take memory or time.
  struct Rates {
    VoxelRange range;
    Array<size_t> rows;    ///< where each row is in `values`
    Array<double> values;  ///< a row's production and then its clearance; the first is all zeros

    size_t width() const { return range.high[0] - range.low[0]; }
    size_t row_of(Voxel voxel) const {
      return (voxel[1] - range.low[1]) +
             size_t{1} * (range.high[1] - range.low[1]) * (voxel[2] - range.low[2]);
    }
    const double* production(Voxel first) const {
      return &values[rows[row_of(first)] + first[0] - range.low[0]];
    }
    const double* clearance(Voxel first) const { return production(first) + width(); }
  };
  template <bool varying>
  struct Row;

  void open_faces(size_t tile, Voxel voxel, const VoxelArray& relative);
  template <bool varying>
  void measure_row(const Row<varying>& row, size_t width, const double* values,
                   const RowAndNeighbours& correction, const double* direction, double* columns) const;

  const SubstanceRule& rule_;
  Mesh mesh_;
  std::vector<VoxelRange> tiles_;
  Multigrid& multigrid_;
  Processors processors_;
  std::vector<Rates> rates_;
  // There are no arrays for what a substance does not have.
  TileArrays source_;    ///< the model's, and what flows in from fixed voxels
  TileArrays to_fixed_;  ///< the rate of loss to them
  TileArrays fixed_;     ///< -1 for an ordinary voxel
  TileArrays reacted_;
};

}  // namespace halo
