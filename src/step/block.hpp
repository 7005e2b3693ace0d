// A box of space and this node's agents in it: the unit of scheduling, of cost and of saving.
//
// Other blocks read its agents in place, and learn their slots from `shown`. A block shows only agents that
// were in its box in the state before. One that is born or comes from elsewhere *arrives* as a row, and for
// that state each other block that can see it holds a copy, which is a *visitor*.
//
// A block's box never changes. It may reach beyond the node's region, whose faces move through it.
#pragma once

#include <array>
#include <map>
#include <mutex>
#include <vector>

#include "grid/block_grids.hpp"
#include "search/scene.hpp"
#include "space/layout.hpp"
#include "step/agent_table.hpp"
#include "step/block_plan.hpp"
#include "step/id_index.hpp"

namespace halo {

struct GhostHistory;

/// The ghosts that one block of another node shows.
struct GhostSource {
  const SearchSource* shown = nullptr;
  uint64_t serial = 0;  ///< no other has it in this epoch

  bool operator==(const GhostSource&) const = default;
};

/// What has come to a block for one state, from other blocks and other nodes.
struct Arrivals {
  struct Kind {
    Bytes migrants;      ///< the newly born are migrants too
    Bytes loose_ghosts;  ///< of migrants that have landed near: they become visitors
  };
  std::vector<Kind> kinds;
  std::vector<GhostSource> ghost_sources;
  Bytes agent_messages;  ///< for agents that may be here
  Array<VoxelDeposit> deposits;
};

/// The agents of one kind and block of which a peer has ghosts.
struct SentGhosts {
  uint64_t state = 0;
  Array<uint32_t> indices;  ///< for each of the peer's rows
  Array<PageBits> members;  ///< the same agents, for each page
  std::shared_ptr<GhostHistory> history;
  size_t memory_bytes = 0;  ///< at both ends, since the peer sends about as many back
};

struct Block {
  /// One agent's run of `agent_messages`.
  struct Mailbox {
    uint32_t kind = 0, index = 0;
    uint32_t first = 0, count = 0;
  };
  /// All that is kept once for each kind.
  struct Kind {
    AgentTable agents;
    SlotTable visitors;
    IdIndex ids;
    std::map<NodeIndex, SentGhosts> sent;
    double unsorted = 0;  ///< about how many agents have arrived out of order since the last sort
  };

  Block(const StepRules& rules, const Box& box, uint32_t serial);

  const Box box;
  const uint32_t serial;  ///< no other block of this node has it at the same time
  std::vector<Kind> kinds;
  SearchSource shown;
  KeptSearch kept;
  std::vector<GhostSource> ghost_sources;    ///< that it reads, by rising serial
  Array<Scene::KindSlot> arrived, visitors;  ///< in its state; no source shows these
  Bytes agent_messages;
  std::vector<Mailbox> mailboxes;  ///< sorted by kind and index
  BlockVoxels voxels;

  /// For even states and odd. No block that feeds this one can be two steps ahead of it.
  std::array<Arrivals, 2> arrivals;
  std::mutex mutex;  ///< held to add to them, and to use `census`

  double seconds = 0, work_done = 0, pairs = 0;  ///< since the last load report
  std::array<double, 2> step_seconds{};  ///< of its last two steps; an interruption seldom spoils both
  Clump census;                          ///< for planning blocks, which goes on while this one is stepped

  /// Only for audits: by an agent's id and a link word's number, the id that the word last led to.
  std::map<std::pair<Id, size_t>, Id> link_targets;

  /// It has taken so many agents of a block that it replaces.
  void inherit_costs(const Block& ancestor, size_t taken);
  /// Frees the agents of a block that has been replaced, and that nobody reads any more.
  void retire();

  size_t agents() const;
  /// Without `kept`, which is given up when memory is short.
  size_t memory_bytes() const;
  /// The smallest box, faces included, that holds the agents. There must be some.
  Box occupied(const SlotStore::Access& access, uint64_t state) const;
};

}  // namespace halo
