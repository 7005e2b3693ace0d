// Tells a peer that is slow from one that cannot be reached, sooner than a connection's time-out would.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/services.hpp"
#include "cluster/timing.hpp"

namespace halo {

class LinkWatch {
 public:
  explicit LinkWatch(const Services& services) : services_(services), clock_(services.loop) {}

  /// The node has made a step, so it has heard from all that it waited for.
  void progressed();
  void answered(const Address& peer);

  /// Call it at every tick, with the peers whose frames are missing. Probes them once the wait is long,
  /// and returns one that has not answered for longer still.
  std::optional<Address> check(const std::vector<Address>& awaited);

 private:
  struct Silence {
    Duration since{};
    Duration probed{};
  };

  const Services& services_;
  AwakeClock clock_;
  std::map<Address, Silence> silences_;
};

}  // namespace halo
