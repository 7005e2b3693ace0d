// Finds an agent of a table by its id, for the delivery of messages.
//
// It lasts from one sort to the next, so a step with a few messages does not have to read every id.
#pragma once

#include "step/slot_table.hpp"

namespace halo {

class IdIndex {
 public:
  /// Enters the agents that the table has got since the last call.
  void update(const SlotTable& table, const Id* ids);
  /// These slots have got other agents.
  void note_refilled(const SlotTable& table, const Id* ids, std::span<const uint32_t> indices);
  /// SlotIndices::absent if the table has no such agent.
  uint32_t find(const SlotTable& table, const Id* ids, Id id) const;
  /// After a sort.
  void clear() { *this = {}; }

  size_t memory_bytes() const { return entries_.capacity() * sizeof(uint32_t); }

 private:
  static constexpr uint32_t empty = ~uint32_t{0};

  // Ids that the engine makes are random, but imported ones may just count up.
  static uint64_t hash_of(Id id) { return (id.high + id.low) * 0x9e3779b97f4a7c15U; }
  size_t home_of(uint64_t hash) const { return (hash >> 32) * entries_.size() >> 32; }
  uint32_t tag_of(uint64_t hash) const { return static_cast<uint32_t>(hash) & ~index_mask_; }
  size_t after(size_t place) const { return place + 1 == entries_.size() ? 0 : place + 1; }
  bool is_full_with(size_t more) const { return 4 * (used_ + more) >= 3 * entries_.size(); }
  void enter(Id id, uint32_t index);

  /// Open addressing. An entry is an index, and the bits above that are from the id's hash.
  Array<uint32_t> entries_;
  uint32_t index_mask_ = 0;
  size_t entered_ = 0;  ///< of the first slots
  size_t used_ = 0;     ///< of the entries
};

}  // namespace halo
