// Tells a coordinator whose own link is slow from a network that is slow everywhere.
//
// Heartbeats time only the way to the coordinator, so both look alike to it. While a voter's heartbeats are
// slow, it therefore times probes to the coordinator and to the other voters.
#pragma once

#include "cluster/services.hpp"
#include "cluster/timing.hpp"

namespace halo {

class CoordinatorTimer {
 public:
  explicit CoordinatorTimer(const Services& services) : services_(services) {}

  /// `coordinator` is empty if none is heard.
  void tick(const Address& coordinator, double heartbeats_seconds);
  void answered(const Address& peer, const wire::Probe& answer);
  void describe(wire::Heartbeat& heartbeat) const {
    heartbeat.set_coordinators_round_trip_seconds(seconds_of(blamed_));
  }

 private:
  struct Period {
    Duration began{}, next_probes{};
    // A busy coordinator answers some probes late, and a slow link delays them all. If the longest counted,
    // the role would go round a large cluster for good.
    std::optional<Duration> shortest_to_coordinator = {};
    std::optional<Duration> longest_to_others = {};
  };

  const Services& services_;
  Address coordinator_;
  std::optional<Period> period_;
  Duration blamed_{};  ///< the last period's round trip to the coordinator, if all others were far shorter
};

}  // namespace halo
