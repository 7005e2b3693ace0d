#include "step/agent_table.hpp"

#include <algorithm>
#include <numeric>

namespace halo {
namespace {

using detail::group_slots;

constexpr ptrdiff_t slots_ahead = 6;

/// The first word of a slot in a grouped column. The others follow, group_slots apart.
template <class Word, class Rows>
Word* first_word(Rows& column, size_t index) {
  return reinterpret_cast<Word*>(column.row(index - index % group_slots)) + index % group_slots;
}

/// Rules on lanes compute with the unused slots of a group too, so these get harmless values.
void grow_groups(SlabRows& column, size_t count, uint32_t unused) {
  size_t group = column.size();
  column.grow_to(round_up(count, group_slots));
  for (; group < column.size(); group += group_slots)
    std::fill_n(first_word<uint32_t>(column, group), group_slots * column.row_bytes() / sizeof unused,
                unused);
}

void shrink_groups(SlabRows& column, size_t count, uint32_t unused) {
  column.shrink_to(round_up(count, group_slots));
  for (size_t index = count; index < column.size(); ++index) {
    for (size_t word = 0; word < column.row_bytes() / sizeof unused; ++word)
      first_word<uint32_t>(column, index)[word * group_slots] = unused;
  }
}

// Both of these read and write their columns in order, and scatter only within `staged`, which is in the
// cache. Gathering one agent straight from a grouped column would touch a cache line for each of its words.

void move_groups(SlabRows& column, const SlabRows& from, const Placement& placement) {
  const size_t words = column.row_bytes() / sizeof(uint32_t);
  if (words == 0) return;
  Array<uint32_t> staged(placement.count * words);
  placement.for_each([&](size_t index, size_t place) {
    const auto* const source = first_word<const uint32_t>(from, index);
    uint32_t* const row = &staged[place * words];
#pragma GCC unroll 4
    for (size_t word = 0; word < words; ++word) row[word] = source[word * group_slots];
  });
  for (size_t place = 0; place < placement.count; ++place) {
    auto* const to = first_word<uint32_t>(column, placement.first + place);
    const uint32_t* const row = &staged[place * words];
#pragma GCC unroll 4
    for (size_t word = 0; word < words; ++word) to[word * group_slots] = row[word];
  }
}

void move_rows(SlabRows& column, const SlabRows& from, const Placement& placement) {
  const size_t bytes = column.row_bytes();
  Bytes staged(placement.count * bytes);
  with_copier(bytes, [&](auto copy) {
    placement.for_each(
        [&](size_t index, size_t place) { copy(staged.data() + place * bytes, from.row(index)); });
    for (size_t place = 0; place < placement.count; ++place)
      copy(column.row(placement.first + place), staged.data() + place * bytes);
  });
}

}  // namespace

AgentTable::PrivateColumns::PrivateColumns(const detail::SlotLayout& layout)
    : cold(layout.cold_bytes),
      hot(layout.hot_words * sizeof(uint32_t)),
      links(layout.links.size() * sizeof(uint32_t)) {}

void AgentTable::PrivateColumns::grow_to(size_t count) {
  cold.grow_to(count);
  grow_groups(hot, count, 0);
  grow_groups(links, count, detail::no_link);
}

void AgentTable::PrivateColumns::shrink_to(size_t count) {
  cold.shrink_to(count);
  shrink_groups(hot, count, 0);
  shrink_groups(links, count, detail::no_link);
}

void AgentTable::PrivateColumns::take(const PrivateColumns& from, const Placement& placement) {
  move_rows(cold, from.cold, placement);
  move_groups(hot, from.hot, placement);
  move_groups(links, from.links, placement);
}

AgentTable::AgentTable(const StepRules& rules, uint32_t kind)
    : SlotTable(*rules.store, kind),
      format(rules.formats[kind]),
      plugin_(*rules.model->rules),
      layout_(rules.model->world.slot_layouts[kind]),
      private_(layout_) {}

detail::Columns AgentTable::page_columns(const SlotColumns& columns, size_t page) {
  const size_t first = page * page_slots;
  return {columns.visible_at(slot(first)), private_.cold.row(first),
          first_word<uint32_t>(private_.hot, first), first_word<uint32_t>(private_.links, first)};
}

void AgentTable::read_records(const SlotColumns& columns, size_t index, size_t count,
                              std::byte* records) const {
  plugin_.to_records(kind(), const_cast<AgentTable*>(this)->page_columns(columns, index / page_slots),
                     index % page_slots, count, records);
}

size_t AgentTable::extend(SlotStore::Access& access, size_t count) {
  private_.grow_to(size() + count);
  return SlotTable::extend(access, count);
}

void AgentTable::set(const SlotColumns& columns, size_t index, Id id, const Vec3& position,
                     const std::byte* record) {
  columns.ids[slot(index)] = id;
  columns.set_position(slot(index), position);
  plugin_.to_slots(kind(), record, 1, page_columns(columns, index / page_slots), index % page_slots);
}

void AgentTable::append(SlotStore::Access& access, uint64_t state, Id id, Vec3 position,
                        const std::byte* record) {
  const size_t index = extend(access, 1);
  set(access.columns(kind(), state), index, id, position, record);
}

void AgentTable::append(SlotStore::Access& access, uint64_t state, const AgentColumns& agents, size_t first,
                        size_t end) {
  size_t index = extend(access, end - first);
  const SlotColumns columns = access.columns(kind(), state);
  for (size_t at = first; at < end; ++at)
    set(columns, index++, agents.ids[at], agents.position(at), agents.records + at * format.record_bytes);
}

void AgentTable::add_rows(SlotStore::Access& access, uint64_t state, ByteView rows, bool refills,
                          Array<uint32_t>& indices) {
  indices.clear();
  if (rows.empty()) return;
  const size_t count = rows.size() / format.migrant_bytes;
  if (refills) refill(count, indices);
  const size_t appended = count - indices.size();
  uint32_t* const first = indices.extend(appended);
  std::iota(first, first + appended, extend(access, appended));
  const SlotColumns columns = access.columns(kind(), state);
  const uint32_t *index = indices.data(), *ahead = index;
  for_each_row(rows, format.migrant_bytes, [&](const std::byte* row) {
    // Refilled slots are scattered, and have left the cache since the block's step.
    for (; ahead != first && ahead - index < slots_ahead; ++ahead) {
      detail::prefetch(columns.ids + slot(*ahead), 0);
      detail::prefetch(columns.position_at(slot(*ahead)), 0);
      detail::prefetch(columns.visible_at(slot(*ahead)), 0);
      detail::prefetch(private_.cold.row(*ahead), 0);
    }
    set(columns, *index++, load<Id>(row), RowFormat::migrant_position(row), row + RowFormat::record_at);
  });
}

void AgentTable::append_from(SlotStore::Access& access, uint64_t state, const AgentTable& other,
                             const Placement& placement) {
  HALO_CHECK(placement.first == size());
  extend(access, placement.count);
  take(access.columns(kind(), state), other, placement);
  private_.take(other.private_, placement);
}

void AgentTable::reorder(const SlotColumns& columns, const Placement& placement) {
  private_.take(private_, placement);
  private_.shrink_to(placement.count);
  SlotTable::reorder(columns, placement);
}

void AgentTable::clear() {
  close_up(0);
  private_ = PrivateColumns(layout_);
}

size_t AgentTable::memory_bytes() const {
  return SlotTable::memory_bytes() + private_.cold.memory_bytes() + private_.hot.memory_bytes() +
         private_.links.memory_bytes();
}

}  // namespace halo
