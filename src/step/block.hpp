// A box of space and this node's agents in it: the unit of scheduling, of cost and of saving.
//
// Agents keep their places in the columns from step to step, and their records are changed in place.
// Other blocks never read the columns. They read the rim: copies, as ghosts, of the agents within a
// radius of the faces, of which there is one set for even states and one for odd.
//
// A block's box never changes. It may reach beyond the node's region, whose faces move through it.
#pragma once

#include <array>
#include <map>
#include <mutex>
#include <vector>

#include "agents/parcel.hpp"
#include "grid/block_grids.hpp"
#include "space/layout.hpp"
#include "step/block_plan.hpp"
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
  /// Appends the agents of another table that lie in `box`, and returns how many they are.
  size_t append_inside(const AgentTable& other, const Box& box);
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
  /// The zones within a radius of `reader`, one bit each.
  uint32_t seen_from(const Domain& domain, const Box& box, const Box& reader) const;

 private:
  static uint32_t third(double at, double low, double high) {
    return uint32_t{at >= low} + uint32_t{at >= high};
  }
};

/// What has come to a block for one state, from other blocks and other nodes.
struct Arrivals {
  struct Kind {
    Bytes migrants;                       ///< the newly born are migrants too
    Bytes loose_ghosts;                   ///< of migrants that have landed near, and so are in no rim
    std::vector<ByteView> remote_ghosts;  ///< tables of other nodes' blocks, where they were received
  };
  std::vector<Kind> kinds;
  Bytes letters;  ///< for agents that may be here
  Array<VoxelDeposit> deposits;
};

struct Block {
  /// One agent's run of `letters`.
  struct Mailbox {
    uint32_t kind = 0, agent = 0;
    uint32_t first = 0, count = 0;
  };
  /// The ghosts of one kind that a peer was last sent, so that the next can go as differences.
  struct SentGhosts {
    uint64_t state = 0;
    Array<uint32_t> agents;  ///< for each row
    Bytes rows;
  };
  /// All that is kept once for each kind.
  struct Kind {
    AgentTable agents;
    std::array<std::array<Bytes, Zones::count>, 2> rim{};
    std::map<NodeIndex, SentGhosts> sent;
    Array<detail::Guesses> guesses;  ///< for each agent, once the kind has been seen to follow links
    size_t unsorted = 0;             ///< arrivals since the agents were last sorted
  };

  Block(const Model& model, const Box& box, uint32_t serial);

  const Box box;
  const Zones zones;
  const uint32_t serial;  ///< no other block of this node has it at the same time
  std::vector<Kind> kinds;
  Bytes letters;
  std::vector<Mailbox> mailboxes;  ///< sorted by kind and agent
  BlockVoxels voxels;

  /// For even states and odd. No block that feeds this one can be two steps ahead of it.
  std::array<Arrivals, 2> arrivals;
  std::mutex arrivals_mutex;  ///< held by those who add to them

  double seconds = 0, work_done = 0;  ///< since the last survey
  Clump census;                       ///< the scheduler's, which reads it while the block is being stepped

  size_t agents() const;
  size_t memory_bytes() const;
  /// The smallest box, faces included, that holds the agents. There must be some.
  Box occupied() const;

  void clear_rim(uint64_t state);
  /// Makes the rim of `state` anew, in the zones that have a bit in `read_zones`.
  void publish_all(uint64_t state, uint32_t read_zones);
};

}  // namespace halo
