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

void KnownPeers::close_halos_except(const std::set<Address>& kept) {
  std::erase_if(halo_peers_, [&](const Address& peer) {
    if (!kept.contains(peer)) network_.disconnect(peer, Lane::halo);
    return !kept.contains(peer);
  });
}

void KnownPeers::hang_up_on(const Address& peer) {
  if (halo_peers_.erase(peer) != 0) network_.disconnect(peer, Lane::halo);
  close_control(peer);
}

void KnownPeers::close_control(const Address& peer) {
  if (!carries_heartbeats_(peer)) network_.disconnect(peer, Lane::control);
}

}  // namespace halo
