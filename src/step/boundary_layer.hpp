// A block's boundary layer: copies, as ghosts, of its agents within a radius of its faces. Other blocks read
// only that.
//
// Two states' boundary layers are in use at once. But the last block to read a large zone frees it, so that a
// node holds little more than one boundary layer for each block.
#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "step/rows.hpp"

namespace halo {

/// Cuts a box in three along each axis. Zone x + 3y + 9z, each 0 to 2; the middle one is not boundary layer.
struct Zones {
  static constexpr size_t count = 27;
  using Counts = std::array<uint32_t, count>;
  Box inner;

  Zones(const Domain& domain, const Box& box);

  uint32_t at(Vec3 p) const {
    return third(p.x, inner.low.x, inner.high.x) + 3 * third(p.y, inner.low.y, inner.high.y) +
           9 * third(p.z, inner.low.z, inner.high.z);
  }
  /// The zones within a radius of `reader`, one bit each.
  uint32_t seen_from(const Domain& domain, const Box& box, const Box& reader) const;

 private:
  static uint32_t third(double at, double low, double high) {
    return uint32_t{at >= low} + uint32_t{at >= high};
  }
};

/// The room of large tables that have been read, kept by one thread for those that it writes next. The
/// allocator would take a microsecond for each.
class SpareTables {
 public:
  /// An empty table with room for `bytes`, and not much more.
  Bytes take(size_t bytes);
  void keep(Bytes table);

 private:
  std::vector<Bytes> tables_;  ///< oldest first
  size_t bytes_ = 0;
};

/// Of one state.
class BoundaryLayer {
 public:
  explicit BoundaryLayer(size_t kinds) : kinds_(kinds), tables_(Zones::count * kinds) {}

  ByteView rows(uint32_t zone, uint32_t kind) const { return tables_[zone * kinds_ + kind]; }

  /// Empties it. So many blocks will read each zone.
  void reset(const Zones::Counts& readers);
  /// One of them has made its last use of the zone.
  void release(uint32_t zone, SpareTables& spare);

 private:
  friend class BoundaryLayerWriter;

  size_t kinds_;
  std::vector<Bytes> tables_;
  std::array<std::atomic<uint32_t>, Zones::count> readers_left_{};
};

/// Fills the tables of one kind in a boundary layer.
class BoundaryLayerWriter {
 public:
  /// `sizes` has about how many rows each zone will get, and receives how many it did.
  BoundaryLayerWriter(BoundaryLayer& boundary_layer, uint32_t kind, const RowFormat& format,
                      Zones::Counts& sizes, SpareTables& spare);
  BoundaryLayerWriter(const BoundaryLayerWriter&) = delete;
  ~BoundaryLayerWriter();

  /// Writes the rows of the `chosen` agents. `visible` and `zones` have an item for each of `columns`.
  void add(const AgentColumns& columns, const std::byte* visible, const uint8_t* zones,
           std::span<const uint32_t> chosen) {
    const RowFormat format = format_;  // copies that the stores below cannot alias
    const AgentColumns agents = columns;
    format.with_ghost_writer([&](auto write) {
      for (const size_t agent : chosen) {
        Room& room = rooms_[zones[agent]];
        if (room.next == room.end) [[unlikely]] {
          grow(zones[agent]);
        }
        detail::prefetch(room.next, lead_bytes, 128);
        write(std::exchange(room.next, room.next + format.ghost_bytes), agents,
              visible + agent * format.visible_bytes, agent);
      }
    });
  }

 private:
  static constexpr size_t lead_bytes = 384;

  struct Room {
    std::byte *next = nullptr, *end = nullptr;
  };

  Bytes& table(uint32_t zone) { return boundary_layer_.tables_[zone * boundary_layer_.kinds_ + kind_]; }
  [[gnu::noinline]] void grow(uint32_t zone);

  BoundaryLayer& boundary_layer_;
  uint32_t kind_;
  const RowFormat& format_;
  Zones::Counts& sizes_;
  SpareTables& spare_;
  std::array<Room, Zones::count> rooms_;
};

}  // namespace halo
