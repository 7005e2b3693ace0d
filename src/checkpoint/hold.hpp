// Keeps a save from being deleted while somebody reads it, although the run goes on.
//
// The reader tells every node, and a node keeps the save for as long as that connection lasts. The kernel
// keeps it alive, so a reader may stand still for any time, and it does not matter which node coordinates. A
// connection that breaks is made again. The nodes also tell the coordinator, which tells those that restart.
#pragma once

#include <map>

#include "checkpoint/calls.hpp"

namespace halo {

class Hold {
 public:
  /// A hold outlasts its connection by this long.
  static constexpr Duration grace = std::chrono::seconds(30);

  /// `network` must be for nothing else, and ends the hold when it is destroyed. A connection on which the
  /// save is read would not do: it breaks when its reader takes nothing in for a while. `placed` is called
  /// once several nodes have the hold, or all have been tried.
  Hold(Loop& loop, Network& network, const ReplicasPtr& nodes, const SaveId& save,
       std::function<void()> placed);

  /// Tells those that are new, since a drain may move the save to them.
  void add(const Replicas& nodes);

 private:
  void tell(const Replica& node);

  Calls calls_;
  std::map<Address, Replica> nodes_;
  checkpoint_wire::Request request_;
  std::function<void()> placed_;
  std::set<std::string> tried_, holding_;
  Lifetime lifetime_;
};

}  // namespace halo
