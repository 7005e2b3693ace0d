#include "step/id_index.hpp"

namespace halo {

void IdIndex::enter(Id id, uint32_t index) {
  const uint64_t hash = hash_of(id);
  size_t place = home_of(hash);
  while (entries_[place] != empty) place = after(place);
  entries_[place] = tag_of(hash) | index;
  ++used_;
}

void IdIndex::update(const SlotTable& table, const Id* ids) {
  if (is_full_with(table.size() - entered_)) {
    entries_.assign(2 * table.size() + 4, empty);
    index_mask_ = static_cast<uint32_t>(std::bit_ceil(entries_.size()) - 1);
    entered_ = used_ = 0;
  }
  for (; entered_ < table.size(); ++entered_)
    enter(ids[table.slot(entered_)], static_cast<uint32_t>(entered_));
}

void IdIndex::note_refilled(const SlotTable& table, const Id* ids, std::span<const uint32_t> indices) {
  if (is_full_with(indices.size())) return clear();
  for (const uint32_t index : indices) {
    if (index < entered_) enter(ids[table.slot(index)], index);
  }
}

uint32_t IdIndex::find(const SlotTable& table, const Id* ids, Id id) const {
  const uint64_t hash = hash_of(id);
  for (size_t place = home_of(hash); entries_[place] != empty; place = after(place)) {
    const uint32_t index = entries_[place] ^ tag_of(hash);
    // An agent that has left and come back also has a vacant slot.
    if (index <= index_mask_ && table.holds(index) && ids[table.slot(index)] == id) return index;
  }
  return SlotIndices::absent;
}

}  // namespace halo
