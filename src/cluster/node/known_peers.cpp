#include "cluster/node/known_peers.hpp"

#include <utility>

namespace halo {

void KnownPeers::set_members(const Replicas& members) {
  known_.clear();
  for (const Replica& member : members) known_.insert(member.address);
  for (const Address& peer : std::exchange(members_, known_)) {
    if (members_.contains(peer)) continue;
    network_.disconnect(peer, Lane::bulk);
    close_control(peer);
  }
}

void KnownPeers::hang_up_on(const Address& peer) {
  frames_.disconnect_if([&](const Address& other) { return other == peer; });
  close_control(peer);
}

void KnownPeers::close_control(const Address& peer) {
  if (!carries_heartbeats_(peer)) network_.disconnect(peer, Lane::control);
}

}  // namespace halo
