// How one state of a node is made from the one before: which blocks step, which hold the result, and which of
// them wait for which, and for which other nodes. Steps in which nothing of that changes share one.
//
// Whatever a step makes is addressed by the layout and the blocks of the state that it makes. Every node
// knows that layout before it takes the step. So space changes hands as agents do, inside an ordinary step.
#pragma once

#include <memory>
#include <vector>

#include "step/block_set.hpp"

namespace halo {

/// None for an empty region.
std::vector<Extent> extents_of(const StepRules& rules, const Box& region);
/// The other nodes whose regions, before or after, are within `reach` of one of `self`'s. It is the same from
/// both ends.
std::vector<NodeIndex> nodes_within(const Domain& domain, std::vector<Box> before,
                                    const std::vector<Box>& after, NodeIndex self, double reach);

struct Transition {
  /// A node whose space, before or after, is within reach of ours. Each sends the other one frame.
  struct Peer {
    NodeIndex node = 0;
    Box region_after;
    std::vector<Extent> extents_before, extents_after;  ///< of its region; none if that is empty
    std::vector<uint32_t> receivers;                    ///< the blocks of `to` that its frame can concern
    std::vector<bool> is_receiver;
    bool is_deaf = false;
  };
  /// A block of `from`.
  struct Source {
    std::vector<uint32_t> feeds;  ///< blocks of `to` that wait for its step
    std::vector<uint32_t> heirs;  ///< new blocks of `to` that take its agents
    std::vector<uint32_t> peers;  ///< places in `peers`
  };
  /// A block of `to`.
  struct Target {
    uint32_t depth = 0;  ///< how many blocks lie between it and the nearest that waits for a frame
    bool is_new = false;
    /// It is new, or gains so much space that its agents get new anchors, the arrivals among them. It then
    /// shows the state only once it has merged it, and the blocks round it wait for that.
    bool is_renewed = false;
    bool loses_neighbour = false;     ///< a block of `from` within its reach is replaced or dropped
    std::vector<uint32_t> ancestors;  ///< of a new one: the blocks of `from` that overlap it
  };

  /// The `deaf` nodes, in order, are peers however far they are, and need no ghosts.
  Transition(const StepRules& rules, std::shared_ptr<const BlockSet> from, std::shared_ptr<const BlockSet> to,
             std::shared_ptr<const Layout> before, std::shared_ptr<const Layout> after,
             std::span<const NodeIndex> deaf = {});

  std::shared_ptr<const BlockSet> from, to;
  std::shared_ptr<const Layout> before, after;
  Box region_before, region_after;
  std::vector<Extent> extents_before, extents_after;

  std::vector<Peer> peers;  ///< by rising node
  std::vector<Source> sources;
  std::vector<uint32_t> successors;  ///< for each block of `from`, its place in `to`, or BlockSet::none
  std::vector<Target> targets;

  bool changes_nothing() const { return from == to && before == after; }
  /// Whether that block of `from` shows the next state as it steps, unless the whole node shows it late.
  bool shows_early(uint32_t index) const {
    return successors[index] != BlockSet::none && !targets[successors[index]].is_renewed;
  }
  /// Null if it is not a peer.
  const Peer* find_peer(NodeIndex node) const;
  /// As the function of that name says, and those in `also`. All are in order.
  std::vector<NodeIndex> nodes_within(const Domain& domain, NodeIndex self, double reach,
                                      std::span<const NodeIndex> also = {}) const;
  /// The nodes that have space before or after, in order.
  std::vector<NodeIndex> members() const;

 private:
  void link_blocks(const StepRules& rules);
  void link_peers(const StepRules& rules, std::span<const NodeIndex> deaf);
  void find_depths();
};

}  // namespace halo
