#include "solver/deposit_rows.hpp"

namespace halo {

void DepositRows::set(const Mesh& mesh, uint32_t grid, const StripedDeposits& deposits, double factor,
                      Workers& workers) {
  if (range_.count() == 0) return;
  rows_.assign(range_.count() / width(), {});
  values_.resize(deposits.stripes());
  for (Array<double>& values : values_) values.assign(2 * width(), 0);
  deposits.for_each_total(grid, workers, [&](const VoxelDeposit& total, size_t stripe) {
    Array<double>& values = values_[stripe];
    mesh.for_each_copy(total.voxel, range_, [&](Voxel voxel) {
      Place& row = rows_[row_of(voxel)];
      if (row.at == 0) {
        row = {stripe, values.size()};
        values.resize(row.at + 2 * width(), 0);
      }
      const size_t at = row.at + (voxel[0] - range_.low[0]);
      values[at] = total.amount * factor;
      values[at + width()] = total.uptake * factor;
    });
  });
}

uint64_t DepositRows::memory_bytes() const {
  uint64_t bytes = sizeof(Place) * rows_.size();
  for (const Array<double>& values : values_) bytes += sizeof(double) * values.capacity();
  return bytes;
}

}  // namespace halo
