// The two forms in which one agent leaves its block. In both, the wire layout is the memory layout.
//
//   ghost    id, position (three uint32 if fixed point, else binary64), visible fields
//   migrant  id, position (binary64), the whole record
//
// Rows are padded with zeros to a multiple of eight bytes.
#pragma once

#include <vector>

#include "agents/model.hpp"
#include "base/bytes.hpp"

namespace halo {

/// memcpy for a size that is small and the same from call to call, where the call would cost most.
inline void copy_small(std::byte* to, const std::byte* from, size_t bytes) {
  const auto ends = [&]<size_t size>() {
    std::memcpy(to, from, size);
    std::memcpy(to + bytes - size, from + bytes - size, size);
  };
  if (bytes >= 16) {
    for (size_t at = 16; at + 16 < bytes; at += 16) std::memcpy(to + at, from + at, 16);
    ends.operator()<16>();
  } else if (bytes >= 8) {
    ends.operator()<8>();
  } else if (bytes >= 4) {
    ends.operator()<4>();
  } else {
    for (size_t at = 0; at < bytes; ++at) to[at] = from[at];
  }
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
        resolution_(model.domain.resolution()),
        per_unit_(resolution_ != 0 ? 1 / resolution_ : 0) {}

  static constexpr size_t record_at = sizeof(Id) + sizeof(Vec3);
  size_t record_bytes, visible_bytes, migrant_bytes, visible_at, ghost_bytes;

  void write_ghost(std::byte* row, Id id, Vec3 at, const std::byte* visible) const {
    store(row + ghost_bytes - 8, uint64_t{0});
    store(row, id);
    if (resolution_ != 0) {
      store(row + sizeof(Id), Fixed{fix(at.x), fix(at.y), fix(at.z)});
    } else {
      store(row + sizeof(Id), at);
    }
    copy_small(row + visible_at, visible, visible_bytes);
  }

  Vec3 ghost_position(const std::byte* row) const {
    if (resolution_ == 0) return load<Vec3>(row + sizeof(Id));
    const auto fixed = load<Fixed>(row + sizeof(Id));
    return {fixed.x * resolution_, fixed.y * resolution_, fixed.z * resolution_};
  }

  void write_migrant(std::byte* row, Id id, Vec3 at, const void* record) const {
    store(row + migrant_bytes - 8, uint64_t{0});
    store(row, id);
    store(row + sizeof(Id), at);
    std::memcpy(row + record_at, record, record_bytes);
  }

  static Vec3 migrant_position(const std::byte* row) { return load<Vec3>(row + sizeof(Id)); }

 private:
  using Fixed = Vector<uint32_t>;
  uint32_t fix(double coordinate) const { return static_cast<uint32_t>(coordinate * per_unit_); }

  double resolution_, per_unit_;
};

inline std::vector<RowFormat> row_formats(const Model& model) {
  std::vector<RowFormat> formats;
  for (uint32_t kind = 0; kind < model.world.kinds.size(); ++kind) formats.emplace_back(model, kind);
  return formats;
}

}  // namespace halo
