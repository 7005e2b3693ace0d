// Tells each node how many others have sent it far frames in a step, when moves may be of any length.
//
// Each node counts one for every node that it sent to. Counts are added up a tree, and each node's
// total comes back down. Nothing is sent for a node that gets nothing, so a quiet step costs little.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "exchange/links.hpp"

namespace halo {

class FarTally {
 public:
  FarTally(NodeIndex self, uint64_t step) : self_(self), step_(step) {}

  /// Once this node has sent its last far frames. `members` are all the nodes that take the step, in order.
  void close(std::vector<NodeIndex> members, const std::vector<NodeIndex>& sent_to);
  /// At any time. Throws Corrupt.
  void receive(Bytes frame);
  /// Does what the frames so far allow, and returns the bytes that it sent. Throws Corrupt.
  size_t advance(Links& links);

  /// How many nodes to wait for, once that is known.
  std::optional<uint32_t> expected() const { return expected_; }
  std::vector<NodeIndex> waiting_for() const;

 private:
  static constexpr size_t fan_out = 32;
  static size_t parent_of(size_t rank) { return (rank - 1) / fan_out; }

  size_t rank_of(NodeIndex node) const;
  void add_counts(ByteView frame);
  size_t pass_down(Links& links);

  NodeIndex self_;
  uint64_t step_;
  std::vector<NodeIndex> members_, children_;
  std::map<NodeIndex, Bytes> frames_;  ///< by sender
  std::map<NodeIndex, uint32_t> counts_;
  bool passed_up_ = false;
  std::optional<uint32_t> expected_;
};

}  // namespace halo
