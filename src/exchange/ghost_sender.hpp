// Finds the agents that other nodes can see, and encodes them.
//
// There is one table for each block, peer and kind. A ghost keeps its place in the order of the rows for as
// long as it stays in sight, also through sorts. A table's section in a frame is:
//
//   GhostSection, the numbers of the dropped rows (u32, padded to eight bytes), and what GhostCodec makes
//
// A table that a frame does not name has lost all its rows.
#pragma once

#include "exchange/ghost_codec.hpp"
#include "step/transition.hpp"

namespace halo {

/// If the table had no rows, the Box of the sender's block follows.
struct GhostSection {
  uint32_t rows_before = 0, dropped = 0, added = 0;
  uint32_t unused = 0;
};

/// Each thread has one. The tables are the blocks'.
class GhostSender {
 public:
  struct Output {
    GhostCodec& codec;
    Bytes& sections;
  };

  /// `rules` must outlive this.
  explicit GhostSender(const StepRules& rules) : rules_(rules), domain_(rules.model->domain) {}

  /// Appends the sections for a block that has just been stepped to `state`, and returns how many ghosts they
  /// stand for.
  uint64_t encode(const SlotStore::Access& access, Block& block, const Transition::Peer& peer, uint64_t state,
                  const Output& out);
  /// Drops the block's tables that were not sent for `state`.
  static void forget_others(Block& block, uint64_t state);

 private:
  /// Fills dropped_ and slots_.
  GhostSection update_rows(const AgentTable& agents, const SlotColumns& columns,
                           std::span<const Box> in_sight, SentGhosts& table);
  void audit(const AgentTable& agents, const SlotColumns& columns, const Box& region) const;

  const StepRules& rules_;
  const Domain& domain_;
  Array<uint32_t> dropped_, added_;
  Array<Slot> slots_;
};

}  // namespace halo
