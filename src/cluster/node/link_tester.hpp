// Tests this node's links to the other members when the coordinator asks, and tells which are broken.
//
// A link is sound once a padded probe has been answered. The tester goes on probing a peer that has not
// answered, also after the test, so the coordinator learns without another test when the link is mended.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "cluster/services.hpp"
#include "cluster/timing.hpp"

namespace halo {

class LinkTester {
 public:
  /// `finished` is called when a test has its result.
  LinkTester(const Services& services, std::function<void()> finished)
      : services_(services), finished_(std::move(finished)), clock_(services.loop) {}

  /// Does nothing if that test has begun already.
  void begin(const wire::LinkTest& test);
  void answer(const Address& asker, wire::Probe probe) const;
  void answered(const Address& peer);
  void tick();
  void describe(wire::Heartbeat& heartbeat) const;

 private:
  struct Peer {
    std::optional<Duration> first_probed;
    Duration next_probe{};
    bool unreached = false;
  };

  void finish_if_known();

  const Services& services_;
  std::function<void()> finished_;
  AwakeClock clock_;
  uint64_t begun_test_ = 0;
  uint64_t finished_test_ = 0;
  std::map<Address, Peer> unanswered_;
  std::deque<Address> turns_;  ///< the order of the next probes; may list peers that have answered
};

}  // namespace halo
