// A box of one node's region and the agents in it: the unit of threading, of cost and of saving.
//
// Agents keep their places in the columns from step to step, and their records are changed in place.
// Other blocks never read the columns. They read the rim: copies, as ghosts, of the agents within a
// radius of the faces, of which there is one set for even states and one for odd.
#pragma once

#include <array>
#include <bitset>
#include <vector>

#include "agents/parcel.hpp"
#include "step/rows.hpp"

namespace halo {

/// The agents of one kind in one block.
class AgentTable {
 public:
  explicit AgentTable(const RowFormat& row_format) : format(row_format) {}

  RowFormat format;
  Array<Id> ids;
  Array<double> x, y, z;
  Bytes records;
  Bytes visible;  ///< a dense copy of the records' visible fields

  size_t size() const { return ids.size(); }
  Vec3 position(size_t index) const { return {x[index], y[index], z[index]}; }
  std::byte* record(size_t index) { return records.data() + index * format.record_bytes; }
  std::byte* shown(size_t index) { return visible.data() + index * format.visible_bytes; }
  AgentColumns columns(size_t first, size_t count) const;

  void write_ghost(size_t index, std::byte* row) const {
    format.write_ghost(row, ids[index], position(index), visible.data() + index * format.visible_bytes);
  }

  void append(const Model& model, uint32_t kind, Id id, Vec3 position, const std::byte* record);
  /// Moves the last agent into the hole.
  void remove(size_t index);
  /// Puts agents that are near each other in `box` near each other in the columns.
  void sort_by_place(const Box& box);
  void reserve(size_t count);
  void trim();
  size_t memory_bytes() const;

 private:
  void resize(size_t count);
};

/// Cuts a box in three along each axis. Zone x + 3y + 9z, each 0 to 2; the middle one is not rim.
struct Zones {
  static constexpr size_t count = 27;
  Box inner;

  Zones(const Domain& domain, const Box& box);

  uint32_t at(Vec3 p) const {
    return third(p.x, inner.low.x, inner.high.x) + 3 * third(p.y, inner.low.y, inner.high.y) +
           9 * third(p.z, inner.low.z, inner.high.z);
  }
  /// May be empty.
  Box part(const Box& box, size_t zone) const;

 private:
  static uint32_t third(double at, double low, double high) {
    return uint32_t{at >= low} + uint32_t{at >= high};
  }
};

struct Block {
  /// One agent's run of `letters`.
  struct Mailbox {
    uint32_t kind = 0, agent = 0;
    uint32_t first = 0, count = 0;
  };
  struct Rim {
    const Block* block = nullptr;
    uint32_t zone = 0;
  };
  /// All that is kept once for each kind.
  struct Kind {
    AgentTable agents;
    std::array<std::array<Bytes, Zones::count>, 2> rim{};
    std::vector<ByteView> remote_ghosts;  ///< tables of other nodes' blocks, where they were received
    Bytes loose_ghosts;                   ///< of agents that have just landed near, in another region
    Array<detail::Guesses> guesses;       ///< for each agent, once the kind has been seen to follow links
    size_t unsorted = 0;                  ///< arrivals since the agents were last sorted
    Array<const std::byte*> arrivals;     ///< migrants' rows, until they are taken in
  };

  Block(const Model& model, const Box& box, uint64_t serial);

  Box box;
  Zones zones;
  uint64_t serial = 0;  ///< never used again on this node
  std::vector<Kind> kinds;
  Bytes letters;
  std::vector<Mailbox> mailboxes;  ///< sorted by kind and agent

  bool border = false;                   ///< what happens here can concern another node
  bool ahead = false;                    ///< it holds the state after the region's
  std::vector<Rim> near_rims;            ///< of other blocks, within a radius
  std::bitset<Zones::count> read_zones;  ///< those that are in some block's near_rims
  double seconds = 0;                    ///< spent on it since the last survey

  size_t agents() const;
  size_t memory_bytes() const;
  /// The smallest box, faces included, that holds the agents. There must be some.
  Box occupied() const;

  /// Adds an agent to the rim of `state`, if it is in a zone that is read.
  void publish(uint32_t kind, size_t agent, uint32_t zone, uint64_t state) {
    if (!read_zones[zone]) return;
    const AgentTable& table = kinds[kind].agents;
    table.write_ghost(agent, kinds[kind].rim[state % 2][zone].extend(table.format.ghost_bytes));
  }
  void clear_rim(uint64_t state);
  /// Makes the rim of `state` anew.
  void publish_all(uint64_t state);
};

}  // namespace halo
