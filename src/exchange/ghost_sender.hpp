// Finds the agents that other nodes can see, and encodes them.
//
// There is one table for each block, peer and kind. A ghost keeps its row for as long as it stays in
// sight, and the row remembers the agent's place in the block. Agents keep their places too, so last
// step's border is matched to this step's by one comparison of ids each, with no search.
#pragma once

#include "exchange/codec_choice.hpp"
#include "step/transition.hpp"

namespace halo {

/// Each thread has one. The tables are the blocks'.
class GhostSender {
 public:
  GhostSender(const Domain& domain, Simd simd) : domain_(domain), simd_(simd) {}

  /// Appends the sections for a block that has just been stepped to `state`, and returns how many ghosts they
  /// stand for. They are raw unless there is a `trial`, to which the deltas' bytes are added.
  uint64_t encode(Block& block, const Transition::Peer& peer, uint64_t state, DeltaTrial* trial, Bytes& out);
  /// Drops the block's tables that were not sent for `state`.
  static void forget_others(Block& block, uint64_t state);

 private:
  void update_rows(const AgentTable& agents, const Box& box, std::span<const Box> in_sight,
                   Block::SentGhosts& table);

  const Domain& domain_;
  Simd simd_;
  Bytes rows_, visible_;
};

}  // namespace halo
