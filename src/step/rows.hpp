// The two forms in which one agent leaves its block. In both, the wire layout is the memory layout.
//
//   ghost    id, position (three uint32 if fixed point, else binary64), visible fields
//   migrant  id, position (binary64), the whole record
//
// Rows are padded with zeros to a multiple of eight bytes.
#pragma once

#include <algorithm>
#include <vector>

#include "agents/chunk.hpp"
#include "agents/model.hpp"
#include "base/bytes.hpp"

namespace halo {

/// Calls `work` with a function that copies `bytes` from its second argument to its first, with no branch
/// if they are few.
template <class Work>
void with_copier(size_t bytes, const Work& work) {
  const auto by_ends = [&]<size_t size>() {
    work([tail = bytes - size](std::byte* to, const std::byte* from) {
      std::memcpy(to, from, size);
      std::memcpy(to + tail, from + tail, size);
    });
  };
  if (bytes == 0) return work([](std::byte*, const std::byte*) {});
  if (bytes < 4) {
    return work([middle = bytes / 2, last = bytes - 1](std::byte* to, const std::byte* from) {
      to[0] = from[0], to[middle] = from[middle], to[last] = from[last];
    });
  }
  if (bytes > 64)
    return work([bytes](std::byte* to, const std::byte* from) { std::memcpy(to, from, bytes); });
  if (bytes <= 8) return by_ends.template operator()<4>();
  if (bytes <= 16) return by_ends.template operator()<8>();
  if (bytes <= 32) return by_ends.template operator()<16>();
  by_ends.template operator()<32>();
}

inline void copy_small(std::byte* to, const std::byte* from, size_t bytes) {
  with_copier(bytes, [&](auto copy) { copy(to, from); });
}

/// Stores a struct's fields one by one. If it were put together on the stack first, copying it would wait for
/// all earlier stores, and so for their cache misses.
void store_fields(std::byte* to, const auto&... fields) {
  (store(std::exchange(to, to + sizeof fields), fields), ...);
}

/// Keeps the room that this step needed, but not what some earlier burst did.
inline void empty_out(Bytes& rows) {
  if (rows.capacity() > 4 * rows.size() + 4096) rows = {};
  rows.clear();
}

/// For the tables that every block has, whose spare room would add up to as much as the state.
inline void release(Bytes& rows) {
  constexpr size_t most_kept_bytes = size_t{32} << 10;
  if (rows.capacity() > most_kept_bytes) rows = {};
  empty_out(rows);
}

void for_each_row(ByteView rows, size_t row_bytes, const auto& visit) {
  if (rows.size() % row_bytes != 0) throw Corrupt("a table ends in the middle of a row");
  for (size_t at = 0; at < rows.size(); at += row_bytes) visit(rows.data() + at);
}

/// Whether a link word of that layout can lead to an agent of `kind`.
inline bool links_to(const detail::SlotLayout& layout, uint32_t kind) {
  return std::ranges::any_of(
      layout.links, [&](const detail::LinkWord& word) { return std::ranges::count(word.kinds, kind) != 0; });
}

/// The sizes and places of one kind's fields.
class RowFormat {
 public:
  RowFormat(const Model& model, uint32_t kind)
      : record_bytes(model.world.kinds[kind].bytes),
        visible_bytes(model.world.kinds[kind].visible_bytes),
        migrant_bytes(round_up(record_at + record_bytes, 8)),
        visible_at(sizeof(Id) + (model.domain.resolution() != 0 ? sizeof(Fixed) : sizeof(Vec3))),
        ghost_bytes(round_up(visible_at + visible_bytes, 8)),
        has_ghosts(!model.unseen_kinds.contains(kind)),
        is_link_target(std::ranges::any_of(model.world.slot_layouts,
                                           [&](const auto& layout) { return links_to(layout, kind); })),
        resolution_(model.domain.resolution()),
        per_unit_(resolution_ != 0 ? 1 / resolution_ : 0) {}

  static constexpr size_t record_at = sizeof(Id) + sizeof(Vec3);
  size_t record_bytes, visible_bytes, migrant_bytes, visible_at, ghost_bytes;
  bool has_ghosts, is_link_target;

  void write_ghost(std::byte* row, Id id, const Vec3& at, const std::byte* visible) const {
    store(row + ghost_bytes - 8, uint64_t{0});
    store_fields(row, id.high, id.low);
    const auto units = [&](double x) { return static_cast<uint32_t>(x * per_unit_); };
    if (resolution_ == 0) {
      store_fields(row + sizeof(Id), at.x, at.y, at.z);
    } else {
      store_fields(row + sizeof(Id), units(at.x), units(at.y), units(at.z));
    }
    copy_small(row + visible_at, visible, visible_bytes);
  }

  Vec3 ghost_position(const std::byte* row) const {
    if (resolution_ == 0) return load<Vec3>(row + sizeof(Id));
    const auto fixed = load<Fixed>(row + sizeof(Id));
    return {fixed.x * resolution_, fixed.y * resolution_, fixed.z * resolution_};
  }

  void write_migrant(std::byte* row, Id id, const Vec3& at, const void* record) const {
    store(row + migrant_bytes - 8, uint64_t{0});
    store_fields(row, id.high, id.low, at.x, at.y, at.z);
    copy_small(row + record_at, static_cast<const std::byte*>(record), record_bytes);
  }

  static Vec3 migrant_position(const std::byte* row) { return load<Vec3>(row + sizeof(Id)); }

 private:
  using Fixed = Vector<uint32_t>;

  double resolution_, per_unit_;
};

inline std::vector<RowFormat> row_formats(const Model& model) {
  std::vector<RowFormat> formats;
  for (uint32_t kind = 0; kind < model.world.kinds.size(); ++kind) formats.emplace_back(model, kind);
  return formats;
}

}  // namespace halo
