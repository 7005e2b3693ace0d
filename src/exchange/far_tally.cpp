#include "exchange/far_tally.hpp"

#include <algorithm>

namespace halo {
namespace {

struct Count {
  NodeIndex node;
  uint32_t frames;
};

}  // namespace

FarTally::FarTally(NodeIndex self, uint32_t nodes, uint64_t step, const std::vector<NodeIndex>& sent_to)
    : self_(self), nodes_(nodes), step_(step) {
  for (NodeIndex child = self * fan_out + 1; child < nodes && parent_of(child) == self; ++child) {
    children_.push_back(child);
  }
  for (const NodeIndex node : sent_to) counts_[node] = 1;
}

size_t FarTally::advance(Links& links) {
  size_t bytes = 0;
  if (!passed_up_ && waiting_for(links).empty()) {
    passed_up_ = true;
    add_counts(links.take(Round::tally_up, step_));
    if (self_ == 0) return pass_down(links);
    Bytes frame = new_frame();
    for (const auto& [node, frames] : std::exchange(counts_, {})) put(frame, Count{node, frames});
    bytes += links.send(parent_of(self_), Round::tally_up, step_, std::move(frame));
  }
  if (passed_up_ && !expected_ && waiting_for(links).empty()) {
    add_counts(links.take(Round::tally_down, step_));
    bytes += pass_down(links);
  }
  return bytes;
}

std::vector<NodeIndex> FarTally::waiting_for(Links& links) const {
  if (expected_) return {};
  std::vector<NodeIndex> nodes = passed_up_ ? std::vector{parent_of(self_)} : children_;
  const Links::Arrived& arrived = links.arrived(passed_up_ ? Round::tally_down : Round::tally_up, step_);
  std::erase_if(nodes, [&](NodeIndex node) { return arrived.contains(node); });
  return nodes;
}

void FarTally::add_counts(const Links::Arrived& frames) {
  for (const auto& [sender, frame] : frames) {
    for (Reader in(ByteView(frame).subspan(sizeof(FrameHeader))); in.left() != 0;) {
      const auto count = in.get<Count>();
      if (count.node >= nodes_) throw Corrupt("a tally names a node that does not exist");
      counts_[count.node] += count.frames;
    }
  }
}

size_t FarTally::pass_down(Links& links) {
  expected_ = counts_[self_];
  std::map<NodeIndex, Bytes> frames;
  for (const NodeIndex child : children_) frames[child] = new_frame();
  for (const auto& [node, count] : counts_) {
    NodeIndex branch = node;
    while (branch > self_ && parent_of(branch) != self_) branch = parent_of(branch);
    if (branch > self_) put(frames[branch], Count{node, count});
  }
  size_t bytes = 0;
  for (auto& [child, frame] : frames) bytes += links.send(child, Round::tally_down, step_, std::move(frame));
  return bytes;
}

}  // namespace halo
