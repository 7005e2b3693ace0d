// One step's deposits in a range of voxels, as dense rows along x. Only rows with agents take memory or time.
#pragma once

#include <vector>

#include "solver/striped_deposits.hpp"
#include "solver/voxel_array.hpp"

namespace halo {

class DepositRows {
 public:
  explicit DepositRows(const VoxelRange& range) : range_(range) {}

  /// Replaces the rows by the grid's totals, each multiplied by `factor`.
  void set(const Mesh& mesh, uint32_t grid, const StripedDeposits& deposits, double factor, Workers& workers);

  const VoxelRange& range() const { return range_; }
  // These need a call of set().
  bool has_any_in_row_of(Voxel voxel) const { return rows_[row_of(voxel)].at != 0; }
  const double* amounts(Voxel first) const {
    const Place row = rows_[row_of(first)];
    return &values_[row.stripe][row.at + first[0] - range_.low[0]];
  }
  const double* uptakes(Voxel first) const { return amounts(first) + width(); }
  /// As long as a row.
  const double* zeros() const { return values_[0].data(); }

  uint64_t memory_bytes() const;

 private:
  struct Place {
    size_t stripe = 0, at = 0;
  };

  size_t width() const { return range_.high[0] - range_.low[0]; }
  size_t row_of(Voxel voxel) const {
    return (voxel[1] - range_.low[1]) +
           size_t{1} * (range_.high[1] - range_.low[1]) * (voxel[2] - range_.low[2]);
  }

  VoxelRange range_;
  Array<Place> rows_;
  /// For each stripe of the deposits: a row's amounts and then its uptakes. The first row is all zeros.
  std::vector<Array<double>> values_;
};

}  // namespace halo
