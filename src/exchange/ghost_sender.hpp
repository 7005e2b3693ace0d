// Finds the agents that other nodes can see, and encodes them.
//
// There is one table for each block, peer and kind. A ghost keeps its place in the order of the rows for as
// long as it stays in sight, also through sorts. A table's section in a frame is:
//
//   GhostSection, the numbers of the dropped rows (u32, padded to eight bytes), and what GhostCodec makes
//
// A table that a frame does not name has lost all its rows. So has one whose section says that it had none.
#pragma once

#include "exchange/ghost_codec.hpp"
#include "step/transition.hpp"

namespace halo {

/// If the table had no rows, the Box of the sender's block follows.
struct GhostSection {
  uint32_t rows_before = 0, dropped = 0, added = 0;
  uint32_t unused = 0;
};

/// The parts of `block` within `sight` of `other` or of its periodic images, faces included.
std::vector<Box> parts_in_sight(const Domain& domain, const Box& block, const Box& other, double sight);

/// Each thread has one. The tables are the blocks'.
///
/// For a block's step, call `aim`, then `look` with each page of its next state, and then `encode` for each
/// peer.
class GhostSender {
 public:
  /// `rules` must outlive this.
  explicit GhostSender(const StepRules& rules);

  /// At the block at `index` of Transition::from.
  void aim(const Transition& transition, uint32_t index);
  /// Instead, for a step whose frames nobody gets.
  void aim_at_nobody() { views_.clear(); }
  /// Finds who of one page is in sight. That is cheap while the page is still in the cache.
  void look(uint32_t kind, size_t page, const SlotColumns& columns);
  void look_at_all(const SlotStore::Access& access, uint64_t state);
  /// Appends the block's sections for `state`, and returns how many ghosts they stand for.
  uint64_t encode(const SlotStore::Access& access, const Transition::Peer& peer, uint64_t state,
                  GhostCodec& codec, Bytes& sections);
  /// Drops the block's tables that were not sent for `state`.
  static void forget_others(Block& block, uint64_t state);

 private:
  /// What one peer can see of one kind in the block.
  struct View {
    const Transition::Peer* peer = nullptr;
    uint32_t kind = 0;
    std::vector<Box> parts;
    size_t first_page = 0;  ///< in seen_
  };

  /// Fills dropped_ and slots_.
  GhostSection update_rows(const AgentTable& agents, const View& view, SentGhosts& table);
  void audit(const AgentTable& agents, const SlotColumns& columns, const Box& region) const;

  const StepRules& rules_;
  const Domain& domain_;
  std::vector<double> sights_;  ///< for each kind: from how far any rule or pair term can see it
  Block* block_ = nullptr;
  std::vector<View> views_;
  Array<PageBits> seen_;
  Array<uint32_t> dropped_, added_;
  Array<Slot> slots_;
};

}  // namespace halo
