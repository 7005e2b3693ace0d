// Notices that the keepers are about to make a member a voter. Until they have, the cluster survives fewer
// losses than its members suggest, so `halo status` does not show them yet. Whoever restarts machines in turn
// can therefore go on as soon as the last is listed.
#pragma once

#include "cluster/coordinator/facts/membership.hpp"
#include "keeper/protocol/context.hpp"

namespace halo {

class SeatWatch {
 public:
  /// Call it at every tick.
  void advance(const Membership& membership, const std::vector<Address>& voters, Duration now) {
    if (!is_seat_due(membership, voters)) return due_since_.reset();
    if (!due_since_) due_since_ = now;
  }

  /// A broken link may keep a member from its seat for good.
  bool waits(Duration now) const { return due_since_ && now - *due_since_ < longest_wait; }

 private:
  static constexpr Duration longest_wait = 10s;

  static bool is_seat_due(const Membership& membership, const std::vector<Address>& voters) {
    std::set<std::string> seated_machines;
    for (const Address& voter : voters) {
      const Member* member = membership.at(voter);
      if (member && !member->latest.lacks_seat()) seated_machines.insert(member->status().machine());
    }
    const auto is_due = [&](const auto& entry) {
      return entry.second.latest.lacks_seat() && !seated_machines.contains(entry.second.status().machine());
    };
    return seated_machines.size() < keeping::max_voters && std::ranges::any_of(membership.members(), is_due);
  }

  std::optional<Duration> due_since_;
};

}  // namespace halo
