#include "step/agent_table.hpp"

#include <algorithm>
#include <numeric>

#include "step/slices.hpp"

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

using Quad = uint32_t __attribute__((vector_size(16)));

std::array<Quad, 4> transposed_quads(Quad a, Quad b, Quad c, Quad d) {
  const auto low = [](Quad x, Quad y) -> Quad { return __builtin_shufflevector(x, y, 0, 4, 1, 5); };
  const auto high = [](Quad x, Quad y) -> Quad { return __builtin_shufflevector(x, y, 2, 6, 3, 7); };
  return {low(low(a, c), low(b, d)), high(low(a, c), low(b, d)), low(high(a, c), high(b, d)),
          high(high(a, c), high(b, d))};
}

// Both of these read and write their columns in order, and scatter only within `staged`, which is in the
// cache. Gathering one agent straight from a grouped column would touch a cache line for each of its words.

/// Moves `words` of four agents at a time, after the `skipped` ones. The slots after the last agent get
/// `unused`.
void move_words(SlabRows& column, const SlabRows& from, const Placement& placement, uint32_t unused,
                size_t skipped, size_t words) {
  constexpr size_t word_stride = group_slots / 4;
  const size_t quads = (words + 3) / 4, start = skipped * group_slots;
  // Staged rows are for the indices from `first` to `end`, and one more takes the agents that go nowhere.
  const size_t first = placement.first / 4 * 4, last_agent = placement.first + placement.count - 1;
  const size_t end = round_up(last_agent + 1, group_slots);
  Array<Quad> staged((end - first + 1) * quads);
  const auto row_of = [&](size_t index) { return &staged[(std::min(index, end) - first) * quads]; };
  const auto stage = [&](const uint32_t* agents, std::array<Quad*, 4> rows) {
    const auto word = [&](size_t at) {
      return reinterpret_cast<const Quad*>(agents)[std::min(at, words - 1) * word_stride];
    };
    for (size_t quad = 0; quad < quads; ++quad) {
      const auto [a, b, c, d] =
          transposed_quads(word(4 * quad), word(4 * quad + 1), word(4 * quad + 2), word(4 * quad + 3));
      rows[0][quad] = a, rows[1][quad] = b, rows[2][quad] = c, rows[3][quad] = d;
    }
  };
  stage(first_word<uint32_t>(column, first) + start,
        {row_of(first), row_of(first + 1), row_of(first + 2), row_of(end)});
  const auto row_for = [&, indices = placement.new_indices](size_t old) {
    return row_of(old < indices.size() ? indices[old] : end);
  };
  for (size_t old = 0; old < placement.new_indices.size(); old += 4) {
    const std::array rows{row_for(old), row_for(old + 1), row_for(old + 2), row_for(old + 3)};
    if (std::ranges::min(rows) != row_of(end)) stage(first_word<const uint32_t>(from, old) + start, rows);
  }
  std::fill(row_of(last_agent + 1), row_of(end), Quad{} + unused);

  for (size_t index = first; index < end; index += 4) {
    auto* const to = reinterpret_cast<Quad*>(first_word<uint32_t>(column, index) + start);
    const Quad* row = row_of(index);
    for (size_t word = 0; word < words; word += 4, ++row) {
      const auto made = transposed_quads(row[0], row[quads], row[2 * quads], row[3 * quads]);
      for (size_t at = 0; at < 4 && word + at < words; ++at) to[(word + at) * word_stride] = made[at];
    }
  }
}

void move_groups(SlabRows& column, const SlabRows& from, const Placement& placement, uint32_t unused) {
  if (placement.count == 0) return;
  for_each_slice_across(placement.count, column.row_bytes(), [&](size_t offset, size_t bytes) {
    move_words(column, from, placement, unused, offset / sizeof unused, bytes / sizeof unused);
  });
}

void move_rows(SlabRows& column, const SlabRows& from, const Placement& placement) {
  for_each_slice_across(placement.count, column.row_bytes(), [&](size_t offset, size_t bytes) {
    Bytes staged(placement.count * bytes);
    with_copier(bytes, [&](auto copy) {
      placement.for_each(
          [&](size_t index, size_t place) { copy(staged.data() + place * bytes, from.row(index) + offset); });
      for (size_t place = 0; place < placement.count; ++place)
        copy(column.row(placement.first + place) + offset, staged.data() + place * bytes);
    });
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
  hot.shrink_to(round_up(count, group_slots));
  links.shrink_to(round_up(count, group_slots));
}

void AgentTable::PrivateColumns::take(const PrivateColumns& from, const Placement& placement) {
  move_rows(cold, from.cold, placement);
  move_groups(hot, from.hot, placement, 0);
  move_groups(links, from.links, placement, detail::no_link);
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
  while (first < end) {
    const size_t count = std::min<size_t>(end - first, page_slots - index % page_slots);
    plugin_.to_slots(kind(), agents.records + first * format.record_bytes, count,
                     page_columns(columns, index / page_slots), index % page_slots);
    for (const size_t last = first + count; first < last; ++first, ++index) {
      columns.ids[slot(index)] = agents.ids[first];
      columns.set_position(slot(index), agents.position(first));
    }
  }
}

void AgentTable::add_rows(SlotStore::Access& access, uint64_t state, Bytes& rows, bool refills,
                          Array<uint32_t>& indices) {
  indices.clear();
  if (rows.empty()) return;
  spend_rows(rows, format.migrant_bytes,
             [&](ByteView some) { add_some_rows(access, state, some, refills, indices); });
}

void AgentTable::add_some_rows(SlotStore::Access& access, uint64_t state, ByteView rows, bool refills,
                               Array<uint32_t>& indices) {
  const size_t count = rows.size() / format.migrant_bytes, earlier = indices.size();
  if (refills) refill(count, indices);
  const size_t appended = earlier + count - indices.size();
  uint32_t* const first = indices.extend(appended);
  std::iota(first, first + appended, extend(access, appended));
  const SlotColumns columns = access.columns(kind(), state);
  const uint32_t *index = indices.data() + earlier, *ahead = index;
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

void AgentTable::discard_private(size_t first, size_t count) {
  for (SlabRows* column : {&private_.cold, &private_.hot})
    discard_pages(column->row(first), count * column->row_bytes());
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
