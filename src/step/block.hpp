// A box of space and this node's agents in it: the unit of scheduling, of cost and of saving.
//
// Agents keep their places in the columns from step to step, and their records are changed in place.
// Other blocks never read the columns. They read the boundary layer (boundary_layer.hpp).
//
// A block's box never changes. It may reach beyond the node's region, whose faces move through it.
#pragma once

#include <array>
#include <map>
#include <mutex>
#include <vector>

#include "agents/chunk.hpp"
#include "grid/block_grids.hpp"
#include "space/layout.hpp"
#include "step/block_plan.hpp"
#include "step/boundary_layer.hpp"
#include "step/ghost_forecast.hpp"
#include "step/link_guesses.hpp"
#include "step/slab_rows.hpp"

namespace halo {

/// Row i of the column goes to places[i].
template <class T>
void permute_rows(Array<T>& column, std::span<const uint32_t> places) {
  thread_local Array<T> before;
  before.clear();
  before.append(column);
  for (size_t row = 0; row < places.size(); ++row) column[places[row]] = before[row];
}

/// The agents of one kind in one block.
class AgentTable {
 public:
  AgentTable(const Model& model, uint32_t kind);

  RowFormat format;
  Array<Id> ids;
  Array<double> x, y, z;
  SlabRows records;

  size_t size() const { return ids.size(); }
  Vec3 position(size_t index) const { return {x[index], y[index], z[index]}; }
  std::byte* record(size_t index) { return records.row(index); }
  /// The agent's place in a dense copy of the visible fields. Null for a kind that has too many for a copy to
  /// be worth its memory.
  std::byte* kept_visible(size_t index) {
    return kept_bytes_ == 0 ? nullptr : visible_.data() + index * kept_bytes_;
  }
  /// The visible fields of agents of one batch. They are written to `room` if no copy is kept.
  const std::byte* visible(size_t first, size_t count, std::byte* room) const {
    if (kept_bytes_ == format.visible_bytes) return visible_.data() + first * kept_bytes_;
    rules_.show(kind_, records.row(first), count, room);
    return room;
  }
  [[gnu::always_inline]] void prefetch_ghost(size_t index) const {
    for (const Array<double>* column : {&x, &y, &z}) detail::prefetch(column->data(), index * sizeof(double));
    detail::prefetch(visible_.data(), index * kept_bytes_ + kept_bytes_ / 2);
  }
  void append_visible(Bytes& out) const;
  /// Without the records.
  AgentColumns columns(size_t first, size_t count) const;
  /// The smallest box, faces included, that holds the agents. There must be some.
  Box bounds() const;

  void append(Id id, Vec3 position, const std::byte* record);
  /// Appends rows of migrants.
  void append_rows(ByteView rows);
  /// Appends the agents of another table that lie in `box`, and returns how many they are.
  size_t append_inside(const AgentTable& other, const Box& box);
  /// Moves the last agent into the hole.
  void remove(size_t index);
  /// Agent i goes to places[i].
  void permute(std::span<const uint32_t> places);
  /// Removes all agents, and frees their memory.
  void clear() {
    resize(0);
    trim();
  }
  void reserve(size_t count);
  /// Until this is called, the room of agents that have been removed is kept for those that may arrive.
  void trim();
  size_t memory_bytes() const;

 private:
  void resize(size_t count);
  void set(size_t index, Id id, Vec3 position, const std::byte* record);

  const detail::Plugin& rules_;
  uint32_t kind_;
  size_t kept_bytes_;  ///< of visible_, for each agent
  Bytes visible_;
};

/// What has come to a block for one state, from other blocks and other nodes.
struct Arrivals {
  struct Kind {
    Bytes migrants;      ///< the newly born are migrants too
    Bytes loose_ghosts;  ///< of migrants that have landed near, and so are in no boundary layer
    std::vector<ByteView> remote_ghosts;  ///< tables of other nodes' blocks, where they were received
  };
  std::vector<Kind> kinds;
  Bytes agent_messages;  ///< for agents that may be here
  Array<VoxelDeposit> deposits;
};

struct Block {
  /// One agent's run of `agent_messages`.
  struct Mailbox {
    uint32_t kind = 0, agent = 0;
    uint32_t first = 0, count = 0;
  };
  /// The ghosts of one kind that a peer was last sent, so that the next can go as differences.
  struct SentGhosts {
    uint64_t state = 0;
    Array<uint32_t> agents;  ///< for each row
    Bytes rows;
    ForecastChoice choice;
    GhostForecast forecast;
  };
  /// All that is kept once for each kind.
  struct Kind {
    AgentTable agents;
    std::map<NodeIndex, SentGhosts> sent;
    Zones::Counts boundary_layer_rows{};  ///< in the last boundary layer that was made
    LinkGuesses links;
    size_t unsorted = 0;  ///< arrivals since the agents were last sorted
  };

  Block(const Model& model, const Box& box, uint32_t serial);

  const Box box;
  const Zones zones;
  const uint32_t serial;  ///< no other block of this node has it at the same time
  std::vector<Kind> kinds;
  std::array<BoundaryLayer, 2> boundary_layers;  ///< of even states and odd
  Bytes agent_messages;
  std::vector<Mailbox> mailboxes;  ///< sorted by kind and agent
  BlockVoxels voxels;

  /// For even states and odd. No block that feeds this one can be two steps ahead of it.
  std::array<Arrivals, 2> arrivals;
  std::mutex arrivals_mutex;    ///< held by those who add to them
  size_t moved_bytes = 0;       ///< of the migrants and loose ghosts that came for its last state
  size_t most_moved_bytes = 0;  ///< for any one state of this epoch
  bool has_stepped = false;     ///< in this epoch
  size_t transit_bytes = 0;     ///< that a step needs for what comes here, beyond the room of the state

  double seconds = 0, work_done = 0, pairs = 0;  ///< since the last load report
  std::array<double, 2> step_seconds{};  ///< of its last two steps; an interruption seldom spoils both
  Clump census;                          ///< the scheduler's, which reads it while the block is being stepped

  size_t agents() const;
  size_t memory_bytes() const;
  /// The smallest box, faces included, that holds the agents. There must be some.
  Box occupied() const;
};

}  // namespace halo
