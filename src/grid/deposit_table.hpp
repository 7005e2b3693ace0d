// One step's deposits, summed exactly for each voxel. It costs nothing for a voxel that has none.
//
// A sum is kept as two doubles, which hold about 106 bits. The rare error that does not fit is set aside
// and not lost, so the result is that of an ExactTotal, at a few additions for each deposit.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "agents/grid_rule.hpp"

namespace halo {

/// Also the form in which deposits travel.
struct VoxelDeposit {
  uint32_t grid = 0;
  Voxel voxel{};
  double amount = 0, uptake = 0;
};

class DepositTable {
 public:
  /// `shared` says that another node may hold the voxel.
  void add(uint32_t grid, const Voxel& voxel, double amount, double uptake, bool shared);
  void add(const VoxelDeposit& deposit, bool shared) {
    add(deposit.grid, deposit.voxel, deposit.amount, deposit.uptake, shared);
  }
  /// Asks `is_shared` only about each voxel's first deposit.
  void add_all(std::span<const VoxelDeposit> deposits,
               const std::function<bool(const VoxelDeposit&)>& is_shared);
  /// Leaves `other` empty.
  void take_all(DepositTable& other);
  void clear();

  /// Calls visit(deposit) with a few deposits for each shared voxel, which add up to its sums exactly.
  template <class Visit>
  void for_each_shared(Visit visit) const {
    for (const uint32_t index : shared_) for_each_part(index, visit);
  }

  /// The number of voxels with deposits, and the rounded sums of each.
  size_t size() const { return entries_.size(); }
  uint32_t grid_of(size_t index) const { return entries_[index].high.grid; }
  VoxelDeposit total(size_t index) const;

 private:
  /// In two words, which are compared without a branch for each coordinate.
  struct Place {
    uint64_t voxel = 0, grid = 0;
    bool operator==(const Place&) const = default;
  };
  struct Entry {
    Place place;
    VoxelDeposit high;
    double low_amount = 0, low_uptake = 0;
  };

  template <class Visit>
  void for_each_part(uint32_t index, Visit visit) const {
    const Entry& entry = entries_[index];
    visit(entry.high);
    if (entry.low_amount != 0 || entry.low_uptake != 0) {
      visit(VoxelDeposit{entry.high.grid, entry.high.voxel, entry.low_amount, entry.low_uptake});
    }
    const auto [first, end] = leftovers_.equal_range(index);
    for (auto leftover = first; leftover != end; ++leftover) visit(leftover->second);
  }

  static Place place_of(uint32_t grid, const Voxel& voxel);
  uint32_t& slot_for(Place place);
  void grow();
  void add_one(const VoxelDeposit& deposit, const auto& is_shared);

  std::vector<Entry> entries_;
  std::vector<uint32_t> slots_;  ///< open addressing; an entry's index plus one, or 0
  std::vector<uint32_t> shared_;
  std::multimap<uint32_t, VoxelDeposit> leftovers_;  ///< by entry
};

}  // namespace halo
