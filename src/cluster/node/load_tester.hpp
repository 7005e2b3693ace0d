// Tests whether this node's link carries a given rate, when the coordinator asks: see
// coordinator/suspects/slow_links.hpp.
//
// It exchanges a second's bytes with a peer, as padded probes and their answers, and passes if that takes no
// longer. Each answer lets two more probes go, so a narrow link is never given much more than it has carried.
#pragma once

#include "cluster/services.hpp"
#include "cluster/timing.hpp"

namespace halo {

class LoadTester {
 public:
  LoadTester(const Services& services, std::function<void()> finished)
      : services_(services), finished_(std::move(finished)) {}

  /// Takes what the coordinator has to say to a member.
  void follow(const wire::HeartbeatReply& reply);
  void answered(const wire::Probe& answer);
  void describe(wire::Heartbeat& heartbeat) const;

 private:
  void send(uint64_t probes);
  void finish();

  const Services& services_;
  std::function<void()> finished_;
  wire::LoadTest test_;
  uint64_t unsent_ = 0, unanswered_ = 0;  ///< of its probes
  uint64_t finished_test_ = 0;
  bool has_passed_ = false, has_slow_link_ = false;
  Lifetime lifetime_;
};

}  // namespace halo
