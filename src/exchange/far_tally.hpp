// Tells each node how many nodes beyond its peers have sent it a frame in this step.
//
// Each node counts one for every far node that it sent to. Counts are added up a tree, and each node's
// total comes back down. Nothing is sent for a node that gets nothing, so a quiet step costs little.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "exchange/links.hpp"

namespace halo {

class FarTally {
 public:
  FarTally(NodeIndex self, uint32_t nodes, uint64_t step, const std::vector<NodeIndex>& sent_to);

  /// Does what the frames so far allow, and returns the bytes that it sent. Throws Corrupt.
  size_t advance(Links& links);

  /// How many far frames to wait for, once that is known.
  std::optional<uint32_t> expected() const { return expected_; }
  std::vector<NodeIndex> waiting_for(Links& links) const;

 private:
  static constexpr uint32_t fan_out = 32;
  static NodeIndex parent_of(NodeIndex node) { return (node - 1) / fan_out; }

  void add_counts(const Links::Arrived& frames);
  size_t pass_down(Links& links);

  NodeIndex self_;
  uint32_t nodes_;
  uint64_t step_;
  std::vector<NodeIndex> children_;
  std::map<NodeIndex, uint32_t> counts_;
  bool passed_up_ = false;
  std::optional<uint32_t> expected_;
};

}  // namespace halo
