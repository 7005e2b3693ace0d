// Notices when every node of an epoch is waiting for another. It catches what no other time-out does.
#pragma once

#include "cluster/coordinator/epochs/epoch.hpp"

namespace halo {

class StallWatch {
 public:
  /// `busy` is whether the coordinator itself is holding the epoch up.
  bool is_stalled(const Epoch& epoch, const Membership& membership, Duration now, bool busy) {
    if (now - std::max(last_busy_, epoch.last_progress()) < tick_period) return false;
    const auto is_busy = [](const auto& entry) { return entry.second.latest.busy(); };
    if (busy || std::ranges::any_of(membership.members(), is_busy)) last_busy_ = now;
    return now - std::max(last_busy_, epoch.last_progress()) > longest_stall;
  }

 private:
  static constexpr Duration longest_stall = 30s;

  Duration last_busy_{};
};

}  // namespace halo
