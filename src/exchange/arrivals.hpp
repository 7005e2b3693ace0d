// Decides when every frame that leads to one state is in. Runs on the loop.
//
// Peers always send. Far senders are counted by the tally, and forwarded letters are owed by whoever
// sent migrants. This node's own forwarding waits for the first two, so it can wait on no cycle.
#pragma once

#include <optional>
#include <vector>

#include "exchange/far_tally.hpp"
#include "exchange/forwarder.hpp"

namespace halo {

class Arrivals {
 public:
  /// Made once this node's frames of the round have been sent. `world` must outlive it.
  Arrivals(const World& world, Round round, uint64_t step, std::vector<NodeIndex> peers,
           std::optional<FarTally> tally, std::optional<Forwarder> forwarder);

  /// Does what the frames so far allow, and returns the bytes that it sent. Throws Corrupt.
  size_t advance(Links& links);

  bool complete(Links& links) const { return round_is_in_ && missing(links).empty(); }
  std::vector<NodeIndex> waiting_for(Links& links) const;

 private:
  std::vector<NodeIndex> missing(Links& links) const;

  const World& world_;
  Round round_;  ///< the one that `senders_` are awaited in
  uint64_t step_;
  std::vector<NodeIndex> senders_;
  std::optional<FarTally> tally_;
  std::optional<Forwarder> forwarder_;
  bool round_is_in_ = false;
};

}  // namespace halo
