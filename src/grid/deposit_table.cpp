#include "grid/deposit_table.hpp"

#include <algorithm>
#include <bit>
#include <halo/detail/totals.hpp>

#include "agents/exact_total.hpp"

namespace halo {

using detail::add_with_error;

DepositTable::Place DepositTable::place_of(uint32_t grid, const Voxel& voxel) {
  const auto& [x, y, z] = voxel;
  return {static_cast<uint64_t>(z) << 40 | static_cast<uint64_t>(y) << 20 | static_cast<uint64_t>(x), grid};
}

// Tiles of four voxels cubed are hashed whole, so that a block's deposits find their slots in the cache.
[[gnu::always_inline]] inline uint32_t& DepositTable::slot_for(Place place) {
  constexpr uint64_t in_tile = uint64_t{3} << 40 | 3 << 20 | 3;
  constexpr size_t past_tile = 65;
  const uint64_t low = place.voxel & in_tile;
  const uint64_t hash = (place.voxel ^ low ^ place.grid << 60) * 0x9e3779b97f4a7c15;
  size_t at = (hash >> (64 - std::countr_zero(slots_.size()))) ^ ((low | low >> 18 | low >> 36) & 63);
  while (slots_[at] != 0 && entries_[slots_[at] - 1].place != place)
    at = (at + past_tile) & (slots_.size() - 1);
  return slots_[at];
}

void DepositTable::grow() {
  slots_.assign(std::max<size_t>(64, 2 * slots_.size()), 0);
  for (uint32_t index = 0; index < entries_.size(); ++index) slot_for(entries_[index].place) = index + 1;
}

[[gnu::always_inline]] inline void DepositTable::add_one(const VoxelDeposit& deposit, const auto& is_shared) {
  const Place place = place_of(deposit.grid, deposit.voxel);
  uint32_t& slot = slot_for(place);
  if (slot == 0) {
    if (is_shared(deposit)) shared_.push_back(static_cast<uint32_t>(entries_.size()));
    entries_.push_back({place, deposit});
    slot = static_cast<uint32_t>(entries_.size());
    if (4 * entries_.size() >= slots_.size()) grow();
    return;
  }
  const auto left_of = [](double term, double& high, double& low) {
    if (term != 0) term = add_with_error(high, term);
    return term != 0 ? add_with_error(low, term) : 0;
  };
  Entry& entry = entries_[slot - 1];
  const double amount = left_of(deposit.amount, entry.high.amount, entry.low_amount);
  const double uptake = left_of(deposit.uptake, entry.high.uptake, entry.low_uptake);
  if (amount != 0 || uptake != 0)
    leftovers_.emplace(slot - 1, VoxelDeposit{deposit.grid, deposit.voxel, amount, uptake});
}

void DepositTable::add(uint32_t grid, const Voxel& voxel, double amount, double uptake, bool shared) {
  if (slots_.empty()) grow();
  add_one({grid, voxel, amount, uptake}, [shared](const VoxelDeposit&) { return shared; });
}

void DepositTable::add_all(std::span<const VoxelDeposit> deposits,
                           const std::function<bool(const VoxelDeposit&)>& is_shared) {
  if (slots_.empty()) grow();
  for (const VoxelDeposit& deposit : deposits) add_one(deposit, is_shared);
}

void DepositTable::take_all(DepositTable& other) {
  if (entries_.empty()) {
    std::swap(*this, other);
  } else {
    other.for_each_shared([this](const VoxelDeposit& part) { add(part, true); });
    auto shared = other.shared_.begin();
    for (uint32_t index = 0; index < other.entries_.size(); ++index) {
      if (shared != other.shared_.end() && *shared == index) {
        ++shared;
      } else {
        other.for_each_part(index, [this](const VoxelDeposit& part) { add(part, false); });
      }
    }
  }
  other.clear();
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
  if (entries_.empty()) return;
  slots_.assign(std::min(slots_.size(), std::bit_ceil(16 * entries_.size() + 64)), 0);
  entries_.clear();
  shared_.clear();
  leftovers_.clear();
}

}  // namespace halo
