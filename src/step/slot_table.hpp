// The slots of one kind that belong to one owner: a block's agents, its visitors, or a table of ghosts.
//
// A table takes its slots in order, and an *index* is a place in that order. A slot that a link or a kept
// pair may remember holds at most one agent between two sorts, so they find either the same agent or a
// vacancy.
#pragma once

#include <bit>

#include "step/slot_store.hpp"

namespace halo {

using PageBits = std::array<uint64_t, page_slots / 64>;

/// Calls visit(place) for each bit that is set, lowest first.
void for_each_bit(const PageBits& bits, const auto& visit) {
  for (uint32_t word = 0; word < bits.size(); ++word) {
    for (uint64_t rest = bits[word]; rest != 0; rest &= rest - 1)
      visit(64 * word + static_cast<uint32_t>(std::countr_zero(rest)));
  }
}

/// Where the agents of a table go: to all of the `count` indices from `first` on, of that table or another.
struct Placement {
  static constexpr uint32_t nowhere = ~uint32_t{0};

  std::span<const uint32_t> new_indices;  ///< for each old one
  size_t first = 0, count = 0;

  /// Calls visit(old index, new index - first), by rising old index.
  void for_each(const auto& visit) const {
    const auto [indices, base, ignored] = *this;
    for (size_t index = 0; index < indices.size(); ++index) {
      if (indices[index] != nowhere) visit(index, indices[index] - base);
    }
  }
};

class SlotTable {
 public:
  SlotTable(SlotStore& store, uint32_t kind) : store_(store), kind_(kind) {}
  SlotTable(SlotTable&& other) noexcept = default;
  ~SlotTable() { close_up(0); }

  uint32_t kind() const { return kind_; }
  /// With the vacant slots.
  size_t size() const { return size_; }
  size_t agents() const { return agents_; }
  /// Their bits mark the slots that are not vacant.
  std::span<const PageSlots> pages() const { return pages_; }
  Slot slot(size_t index) const { return pages_[index / page_slots].first + index % page_slots; }
  bool holds(size_t index) const {
    return (pages_[index / page_slots].bits[index % page_slots / 64] >> index % 64 & 1) != 0;
  }
  /// Calls visit(index, slot) for each agent.
  void for_each(const auto& visit) const {
    for (uint32_t page = 0; page < pages_.size(); ++page) {
      for_each_bit(pages_[page].bits, [&, first = pages_[page].first](uint32_t at) {
        visit(page * page_slots + at, first + at);
      });
    }
  }

  /// Takes slots for more agents, whose columns the caller fills. Returns the first one's index.
  size_t extend(SlotStore::Access& access, size_t count);
  /// Takes up to `most` vacant slots, lowest first, and appends their indices. Nobody may remember them.
  void refill(size_t most, Array<uint32_t>& indices);
  /// Removes all agents, and keeps the pages for the next. Nobody may remember the slots.
  void rewind();
  /// The caller marks the slot's positions as vacant.
  void remove(size_t index) {
    pages_[index / page_slots].bits[index % page_slots / 64] &= ~(uint64_t{1} << index % 64);
    --agents_;
  }
  /// Moves agents to the first slots, and removes the rest. Nobody else may be reading the table.
  void reorder(const SlotColumns& columns, const Placement& placement);
  /// Exchanges the pages of other homes than this thread's, and keeps their bytes. False if it has none.
  /// Nobody else may be reading the table.
  bool bring_home(SlotStore::Access& access, uint64_t state);
  /// Reorders all agents, in their order.
  void compact(const SlotColumns& columns);

  /// Without the unused part of the last page.
  size_t memory_bytes() const { return size_ * store_.slot_bytes(kind_); }
  size_t page_bytes() const { return page_slots * store_.slot_bytes(kind_); }

 protected:
  /// Copies the columns of the agents of `from`, which may be this.
  void take(const SlotColumns& columns, const SlotTable& from, const Placement& placement);
  /// Says that the agents are now in the first `count` slots, and gives the spare pages back.
  void close_up(size_t count);

 private:
  void mark(size_t first, size_t end);

  SlotStore& store_;
  uint32_t kind_;
  Array<PageSlots> pages_;
  size_t size_ = 0, agents_ = 0;
};

/// Finds the index of a slot in one table.
class SlotIndices {
 public:
  static constexpr uint32_t absent = Placement::nowhere;

  /// The answers stay the same when the table changes.
  void learn(const SlotTable& table);
  uint32_t index_of(Slot slot) const {
    const size_t page = slot / page_slots;
    return page < firsts_.size() ? firsts_[page] | slot % page_slots : absent;
  }

 private:
  Array<uint32_t> firsts_;  ///< for each page of the store
  Array<uint32_t> pages_;   ///< where that is not `absent`
};

}  // namespace halo
