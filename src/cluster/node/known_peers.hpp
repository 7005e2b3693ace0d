// The other nodes that a node knows of, and may have connections to. It outlives epochs, as connections do.
//
// A connection to a machine that has lost power looks sound until it is used. If that machine came back and
// got work, the first message to it would be lost, and end the epoch. So connections are closed once their
// peers are out of the epoch, or of the cluster.
#pragma once

#include <functional>
#include <set>

#include "checkpoint/placement.hpp"
#include "cluster/node/frame_router.hpp"
#include "platform/network.hpp"

namespace halo {

class KnownPeers {
 public:
  /// A control connection stays open if it `carries_heartbeats`.
  KnownPeers(Network& network, FrameRouter& frames, std::function<bool(const Address&)> carries_heartbeats)
      : network_(network), frames_(frames), carries_heartbeats_(std::move(carries_heartbeats)) {}

  /// The latest members, and those noted since. If this node becomes the coordinator, it invites them.
  const std::set<Address>& known() const { return known_; }
  void note(const Address& peer) { known_.insert(peer); }
  /// Takes the cluster's members whenever an epoch begins, or its nodes change.
  void set_members(const Replicas& members);

  /// For a node that has left the epoch. Its copies may still be read, so the bulk connection stays.
  void hang_up_on(const Address& peer);

 private:
  void close_control(const Address& peer);

  Network& network_;
  FrameRouter& frames_;
  std::function<bool(const Address&)> carries_heartbeats_;
  std::set<Address> members_, known_;
};

}  // namespace halo
