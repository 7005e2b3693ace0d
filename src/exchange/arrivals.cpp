#include "exchange/arrivals.hpp"

namespace halo {

Arrivals::Arrivals(const World& world, Round round, uint64_t step, std::vector<NodeIndex> peers,
                   std::optional<FarTally> tally, std::optional<Forwarder> forwarder)
    : world_(world),
      round_(round),
      step_(step),
      senders_(std::move(peers)),
      tally_(std::move(tally)),
      forwarder_(std::move(forwarder)) {}

size_t Arrivals::advance(Links& links) {
  if (round_is_in_) return 0;
  size_t bytes = tally_ ? tally_->advance(links) : 0;
  if (tally_ && !tally_->expected()) return bytes;
  const Links::Arrived& frames = links.arrived(round_, step_);
  const size_t expected = senders_.size() + (tally_ ? *tally_->expected() : 0);
  if (frames.size() < expected || !missing(links).empty()) return bytes;
  if (frames.size() > expected) throw Corrupt("a frame came from a node that was not expected to send one");

  round_is_in_ = true;
  if (forwarder_) {
    senders_ = Forwarder::senders_of_migrants(world_, frames);
    round_ = Round::forward;
    for (auto& [node, frame] : std::move(*forwarder_).finish(frames)) {
      bytes += links.send(node, Round::forward, step_, std::move(frame));
    }
  }
  return bytes;
}

std::vector<NodeIndex> Arrivals::missing(Links& links) const {
  std::vector<NodeIndex> nodes = senders_;
  const Links::Arrived& frames = links.arrived(round_, step_);
  std::erase_if(nodes, [&](NodeIndex node) { return frames.contains(node); });
  return nodes;
}

std::vector<NodeIndex> Arrivals::waiting_for(Links& links) const {
  std::vector<NodeIndex> nodes = missing(links);
  return nodes.empty() && tally_ ? tally_->waiting_for(links) : nodes;
}

}  // namespace halo
