// One step's deposits for the solver, in several tables that threads can work on side by side.
// All voxels of a row along x are in the same table, which is called a stripe.
#pragma once

#include <bit>
#include <span>
#include <vector>

#include "base/workers.hpp"
#include "grid/deposit_table.hpp"

namespace halo {

class StripedDeposits {
 public:
  explicit StripedDeposits(size_t threads = 1) : stripes_(std::bit_ceil(threads)) {}

  size_t stripes() const { return stripes_.size(); }

  /// As in DepositTable.
  void add(uint32_t grid, const Voxel& voxel, double amount, double uptake, bool shared) {
    const auto stripe = static_cast<size_t>(voxel[1] / 4 + 3 * (voxel[2] / 4)) & (stripes_.size() - 1);
    stripes_[stripe].add(grid, voxel, amount, uptake, shared);
  }
  void for_each_shared(const auto& visit) const {
    for (const Stripe& stripe : stripes_) stripe.for_each_shared(visit);
  }

  /// Leaves the others empty. They have as many stripes.
  void take_all(std::span<StripedDeposits* const> others, Workers& workers) {
    size_t voxels = 0;
    for (const StripedDeposits* other : others) voxels += other->voxels();
    for_each_stripe(workers, voxels, [&](size_t stripe) {
      for (StripedDeposits* other : others) stripes_[stripe].take_all(other->stripes_[stripe]);
    });
  }

  /// Calls visit(total, stripe) for each voxel of the grid that has deposits. Stripes run side by side.
  void for_each_total(uint32_t grid, Workers& workers, const auto& visit) const {
    for_each_stripe(workers, voxels(), [&](size_t stripe) {
      for (size_t index = 0; index < stripes_[stripe].size(); ++index) {
        if (stripes_[stripe].grid_of(index) == grid) visit(stripes_[stripe].total(index), stripe);
      }
    });
  }

  void clear(Workers& workers) {
    for_each_stripe(workers, voxels(), [&](size_t stripe) { stripes_[stripe].clear(); });
  }

 private:
  static constexpr size_t least_voxels_for_threads = 8192;

  struct alignas(64) Stripe : DepositTable {};

  size_t voxels() const {
    size_t count = 0;
    for (const Stripe& stripe : stripes_) count += stripe.size();
    return count;
  }

  void for_each_stripe(Workers& workers, size_t voxels, const auto& work) const {
    if (voxels >= least_voxels_for_threads)
      return workers.for_each(stripes_.size(), [&](size_t stripe, size_t) { work(stripe); });
    for (size_t stripe = 0; stripe < stripes_.size(); ++stripe) work(stripe);
  }

  std::vector<Stripe> stripes_;
};

}  // namespace halo
