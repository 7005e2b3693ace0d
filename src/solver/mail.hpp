// The messages of one round: at most one from each node to each node, itself included.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/bytes.hpp"
#include "space/layout.hpp"

namespace halo {

class Mail {
 public:
  /// Every message, sent or received, starts with `header_bytes` that are the transport's.
  Mail(NodeIndex self, size_t header_bytes) : self_(self), header_bytes_(header_bytes) {}

  NodeIndex self() const { return self_; }
  /// This number comes next, so that one from another step is noticed.
  void stamp_with(uint64_t step) { stamp_ = step; }

  /// For a task, before it yields: the message to append to, and a node whose message it will read.
  Bytes& to(NodeIndex node);
  void expect(NodeIndex node);
  /// For a task, after it has yielded.
  Reader& from(NodeIndex node) { return readers_.at(node); }

  /// Ends a round, and gives what is for other nodes. Throws Corrupt if a message was not read to its end.
  std::map<NodeIndex, Bytes> take_outgoing();
  /// The other nodes that were expected, in order.
  std::vector<NodeIndex> awaited() const { return {awaited_.begin(), awaited_.end()}; }
  /// Begins a round. Throws Corrupt unless there is a message of this step from each awaited node.
  void deliver(std::map<NodeIndex, Bytes> messages);

 private:
  NodeIndex self_;
  size_t header_bytes_;
  uint64_t stamp_ = 0;
  std::map<NodeIndex, Bytes> outgoing_, arrived_;
  std::map<NodeIndex, Reader> readers_;
  std::set<NodeIndex> awaited_;
};

}  // namespace halo
