// A substance's backward-Euler equations on this node's tiles: what the model, the agents and the reactions
// put in each voxel's, and the sums by which a solution is judged.
#pragma once

#include <functional>
#include <vector>

#include "solver/deposit_rows.hpp"
#include "solver/multigrid.hpp"
#include "solver/totals.hpp"

namespace halo {

class Equations {
 public:
  /// Writes the equations to the multigrid's finest level. Throws ModelFailure if the model's functions do.
  Equations(const SubstanceRule& rule, const Partition& partition, Multigrid& multigrid,
            Processors processors);

  /// Gives the fixed voxels their values under a hold, and returns how many are in our tiles. Throws
  /// ModelFailure.
  uint64_t hold(const Holding& holding);
  /// The rates of one advance.
  void set_rates(const StripedDeposits& deposits);
  /// Where reactions would take the most beyond what there is.
  struct Overdraft {
    double amount = 0;  ///< see SubstanceRule::overdraft
    Voxel voxel{};
    double value = 0, loss = 0;
  };
  /// Before a sub-step from `start`. `seen` has each grid's values, as reactions see them. Reactions take at
  /// most what there is. Throws ModelFailure if a law does.
  Overdraft react(const World& world, uint64_t state, const std::vector<SharedArrays>& seen,
                  const TileArrays& start);
  /// What reactions add for each unit of time, within Multigrid::margin of each tile. It is empty if none
  /// does.
  TileArrays& reacted() { return reacted_; }

  /// `start` is where the sub-step began, and `values` are the latest guess at where it ends.
  /// `right`, if given, stands for the gains.
  void set_residual(const TileArrays& start, const TileArrays& values, const TileArrays* right);
  /// In place of that, if the guess has since moved by `length` times `direction`.
  void move_residual(const TileArrays& start, double length, const TileArrays& direction);
  struct Scales {
    double magnifier = 1;      ///< see SubstanceRule::magnifier
    double allowed_error = 0;  ///< see SubstanceRule
    double enclosed = 0;  ///< see Findings. Rounding errors of this size spread to all voxels with no way out
  };
  /// Our part of the totals. `direction` is null in the first cycle.
  Totals measure(const TileArrays& start, const TileArrays& values, const TileArrays& correction,
                 const TileArrays* direction, Scales scales) const;
  /// Turns the last correction into the sub-step's result, in all held voxels.
  void finish(const TileArrays& values, double scale, TileArrays& correction) const;

  /// The voxels of a result whose values are below `level`, and would be without their own sinks.
  struct Traces {
    double level = 0;
    const TileArrays* ways_out = nullptr;  ///< if given, a voxel with a 0 there is none of them
  };
  /// Sets `right` to the residual of `values` in the traces, and to 0 elsewhere.
  void set_residual_of(Traces traces, const TileArrays& start, const TileArrays& values, TileArrays& right);
  /// Gives the traces in our tiles the values that they would have with nothing from their neighbours.
  void isolate(Traces traces, const TileArrays& start, TileArrays& values) const;

  /// One voxel's equation. For a fixed voxel the numbers are 0.
  struct Terms {
    bool is_fixed = false;
    double gain = 0;
    double removal = 0;  ///< the rate of loss, other than to the next voxels
    double diffusive = 0, diagonal = 0;
    std::array<double, 6> links{};  ///< the rates of exchange with the next voxels, at 2 * axis + side
  };
  /// `range` is within Multigrid::margin of the tile.
  void for_each_equation(const TileArrays& start, size_t tile, const VoxelRange& range,
                         const std::function<void(Voxel, const Terms&)>& visit) const;

  /// Whether a voxel of our tiles lets nothing through.
  bool has_wall() const { return has_wall_; }

  uint64_t memory_bytes() const;

 private:
  template <bool varying>
  struct Row;

  void open_faces(size_t tile, Voxel voxel, const auto& relative_at);
  /// Calls visit(tile, voxel, its Row, its place in that), in our tiles and so far round them.
  void for_each_trace(Traces traces, const TileArrays& start, const TileArrays& values, int32_t margin,
                      const auto& visit) const;
  template <bool varying>
  void measure_row(const Row<varying>& row, size_t width, const double* values,
                   const RowAndNeighbours& correction, const double* direction, Scales scales,
                   double* columns) const;

  const SubstanceRule& rule_;
  Mesh mesh_;
  std::vector<VoxelRange> tiles_;
  Multigrid& multigrid_;
  Processors processors_;
  std::vector<DepositRows> rates_;  ///< agents' productions and clearances, over a voxel's volume
  // There are no arrays for what a substance does not have.
  TileArrays source_;    ///< the model's, and what flows in from fixed voxels
  TileArrays to_fixed_;  ///< the rate of loss to them
  TileArrays fixed_;     ///< -1 for an ordinary voxel
  TileArrays reacted_;
  bool has_wall_ = false;
};

}  // namespace halo
