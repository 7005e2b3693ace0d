#include "exchange/far_tally.hpp"

#include <algorithm>

namespace halo {
namespace {

struct Count {
  NodeIndex node;
  uint32_t senders;
};

}  // namespace

size_t FarTally::rank_of(NodeIndex node) const {
  const auto found = std::ranges::lower_bound(members_, node);
  if (found == members_.end() || *found != node) throw Corrupt("a tally names a node that does not exist");
  return found - members_.begin();
}

void FarTally::close(std::vector<NodeIndex> members, const std::vector<NodeIndex>& sent_to) {
  members_ = std::move(members);
  const size_t rank = rank_of(self_);
  for (size_t child = rank * fan_out + 1; child < members_.size() && parent_of(child) == rank; ++child)
    children_.push_back(members_[child]);
  for (const NodeIndex node : sent_to) counts_[node] = 1;
}

void FarTally::receive(Bytes frame) {
  const NodeIndex sender = peek_frame(frame).sender;
  if (!frames_.emplace(sender, std::move(frame)).second) throw Corrupt("a node sent twice in one tally");
}

size_t FarTally::advance(Links& links) {
  if (members_.empty()) return 0;
  const size_t rank = rank_of(self_);
  size_t bytes = 0;
  if (!passed_up_ && waiting_for().empty()) {
    passed_up_ = true;
    for (const NodeIndex child : children_) add_counts(frames_[child]);
    if (rank == 0) return pass_down(links);
    Bytes frame = new_frame();
    for (const auto& [node, senders] : std::exchange(counts_, {})) put(frame, Count{node, senders});
    bytes += links.send(members_[parent_of(rank)], Round::tally_up, step_, std::move(frame));
  }
  if (passed_up_ && !expected_ && waiting_for().empty()) {
    add_counts(frames_[members_[parent_of(rank)]]);
    bytes += pass_down(links);
  }
  return bytes;
}

std::vector<NodeIndex> FarTally::waiting_for() const {
  if (members_.empty() || expected_) return {};
  std::vector<NodeIndex> nodes = passed_up_ ? std::vector{members_[parent_of(rank_of(self_))]} : children_;
  std::erase_if(nodes, [&](NodeIndex node) { return frames_.contains(node); });
  return nodes;
}

void FarTally::add_counts(ByteView frame) {
  for (Reader in(after_header(frame)); in.left() != 0;) {
    const auto count = in.get<Count>();
    counts_[members_[rank_of(count.node)]] += count.senders;
  }
}

size_t FarTally::pass_down(Links& links) {
  expected_ = counts_[self_];
  const size_t rank = rank_of(self_);
  std::map<NodeIndex, Bytes> frames;
  for (const NodeIndex child : children_) frames[child] = new_frame();
  for (const auto& [node, count] : counts_) {
    size_t branch = rank_of(node);
    while (branch > rank && parent_of(branch) != rank) branch = parent_of(branch);
    if (branch > rank) put(frames[members_[branch]], Count{node, count});
  }
  size_t bytes = 0;
  for (auto& [child, frame] : frames) bytes += links.send(child, Round::tally_down, step_, std::move(frame));
  return bytes;
}

}  // namespace halo
