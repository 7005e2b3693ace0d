// Gives each id in a chunk a small number, which can stand for it in the fields of agents.
#pragma once

#include <bit>
#include <halo/id.hpp>

#include "base/array.hpp"

namespace halo::compression {

/// The number of "no id" is 0. The others count from 1, in the order of `ids`.
class IdNumbers {
 public:
  /// Keeps these first, in their order.
  explicit IdNumbers(Array<Id> ids) : ids_(std::move(ids)) {}

  const Array<Id>& ids() const { return ids_; }

  /// Adds the id if it is new.
  uint32_t number_of(Id id) {
    if (!id) return 0;
    if (3 * ids_.size() >= slots_.size()) rebuild();
    uint32_t& slot = slot_of(id);
    if (slot == 0) {
      ids_.push_back(id);
      slot = static_cast<uint32_t>(ids_.size());
    }
    return slot;
  }

 private:
  uint32_t& slot_of(Id id) {
    const uint64_t hash = (id.high * 0x9e3779b97f4a7c15 + id.low) * 0xbf58476d1ce4e5b9;
    size_t at = hash >> shift_;
    while (slots_[at] != 0 && ids_[slots_[at] - 1] != id) at = (at + 1) & (slots_.size() - 1);
    return slots_[at];
  }

  void rebuild() {
    slots_.assign(std::bit_ceil(4 * ids_.size() + 16), 0);
    shift_ = 64 - std::countr_zero(slots_.size());
    for (uint32_t index = 0; index < ids_.size(); ++index) slot_of(ids_[index]) = index + 1;
  }

  Array<Id> ids_;
  Array<uint32_t> slots_;  ///< made only when a number is first asked for
  int shift_ = 0;
};

}  // namespace halo::compression
