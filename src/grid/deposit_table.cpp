#include "grid/deposit_table.hpp"

#include <algorithm>
#include <bit>

#include "agents/exact_total.hpp"

namespace halo {
namespace {

/// Adds `term` to `sum`, and returns exactly what rounding lost (Knuth's two-sum).
double add_with_error(double& sum, double term) {
  const double before = sum;
  sum += term;
  const double taken = sum - before;
  return (before - (sum - taken)) + (term - taken);
}

}  // namespace

uint32_t& DepositTable::slot_for(const VoxelDeposit& deposit) {
  const auto [x, y, z] = deposit.voxel;
  const uint64_t key = uint64_t{deposit.grid} << 60 ^ static_cast<uint64_t>(z) << 40 ^
                       static_cast<uint64_t>(y) << 20 ^ static_cast<uint64_t>(x);
  size_t at = key * 0x9e3779b97f4a7c15 >> (64 - std::countr_zero(slots_.size()));
  for (; slots_[at] != 0; at = (at + 1) & (slots_.size() - 1)) {
    const VoxelDeposit& there = entries_[slots_[at] - 1].high;
    if (there.voxel[0] == x && there.voxel[1] == y && there.voxel[2] == z && there.grid == deposit.grid)
      break;
  }
  return slots_[at];
}

void DepositTable::grow() {
  slots_.assign(std::max<size_t>(64, 2 * slots_.size()), 0);
  for (uint32_t index = 0; index < entries_.size(); ++index) slot_for(entries_[index].high) = index + 1;
}

void DepositTable::add(const VoxelDeposit& deposit, bool shared) {
  if (2 * entries_.size() >= slots_.size()) grow();
  uint32_t& slot = slot_for(deposit);
  if (slot == 0) {
    if (shared) shared_.push_back(static_cast<uint32_t>(entries_.size()));
    entries_.push_back({deposit});
    slot = static_cast<uint32_t>(entries_.size());
    return;
  }
  Entry& entry = entries_[slot - 1];
  const double amount = add_with_error(entry.low_amount, add_with_error(entry.high.amount, deposit.amount));
  const double uptake = add_with_error(entry.low_uptake, add_with_error(entry.high.uptake, deposit.uptake));
  if (amount != 0 || uptake != 0) {
    leftovers_.emplace(slot - 1, VoxelDeposit{deposit.grid, deposit.voxel, amount, uptake});
  }
}

VoxelDeposit DepositTable::total(size_t index) const {
  const Entry& entry = entries_[index];
  VoxelDeposit total = entry.high;
  const auto [first, end] = leftovers_.equal_range(static_cast<uint32_t>(index));
  const auto sum = [&, first = first, end = end](double VoxelDeposit::*member, double low) {
    if (first == end) return total.*member + low;  // the two are the exact sum, so this rounds it once
    ExactTotal exact;
    exact.add(total.*member);
    exact.add(low);
    for (auto leftover = first; leftover != end; ++leftover) exact.add(leftover->second.*member);
    return exact.rounded();
  };
  total.amount = sum(&VoxelDeposit::amount, entry.low_amount);
  total.uptake = sum(&VoxelDeposit::uptake, entry.low_uptake);
  return total;
}

void DepositTable::clear() {
  slots_.assign(std::min(slots_.size(), std::bit_ceil(8 * entries_.size() + 64)), 0);
  entries_.clear();
  shared_.clear();
  leftovers_.clear();
}

}  // namespace halo
