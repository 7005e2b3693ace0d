// The leader's care of etcd: who runs a member, and when the store must be bootstrapped anew.
//
// A member that has ended, for whatever reason, is removed. Another joins as a learner and is promoted
// once it has caught up. When etcd has no quorum to do that with, the next generation is bootstrapped.
// The member of a node that is leaving gets its successor first, and is stopped only once etcd has removed
// it.
#pragma once

#include <map>
#include <optional>

#include "keeper/protocol/peer_tracker.hpp"

namespace halo::keeping {

class EtcdMembers {
 public:
  /// `changed` is called when there may be more to plan.
  EtcdMembers(Context& context, const PeerTracker& peers, Loop::Task changed);

  /// Brings `register_state` up to date, and perhaps begins a change in etcd. Call it only on a register
  /// state that has been agreed. True if the register state was changed, and must be written.
  bool plan(RegisterState& register_state);
  /// Ends the generation, and begins the next if any node can run etcd. Otherwise it is as `plan`.
  bool found(RegisterState& register_state, bool has_stalled = false);

 private:
  enum class Learner : uint8_t { ignored, counted };

  const Health* health_of(const Member& member) const;
  bool ended(const Member& member) const;
  bool may_run(const Member& member) const;
  bool may_run(const Member& member, const Status& status) const;
  /// How long the store may commit nothing.
  Duration patience() const;
  /// How long a member on a silent machine stays in etcd.
  Duration silence_allowed(const RegisterState& register_state) const;
  /// False of a member that joined as a learner and has not yet been seen to commit.
  bool is_known_to_vote(const Member& member) const;
  /// No voter has committed anything for longer than patience().
  bool stalled(const RegisterState& register_state) const;
  bool has_majority(const RegisterState& register_state, Learner learner) const;
  std::vector<Member> volunteers(const RegisterState& register_state, bool with_leaving = false);

  bool tidy(RegisterState& register_state);
  bool is_listed(const RegisterState& register_state, const Member& member) const;
  bool reconfigure(RegisterState& register_state);
  bool add_learner(const RegisterState& register_state, const std::string& endpoint);
  void request(const std::string& endpoint, const Etcd::Change& change, std::optional<Member> learner = {});

  Context& context_;
  const PeerTracker& peers_;
  Loop::Task changed_;
  std::map<uint64_t, Duration> healthy_at_;  ///< by ticket; at first, when the member was first seen
  std::map<Address, int> failed_joins_;      ///< since a member on that node last served
  std::optional<Duration> majority_lost_at_;
  int failed_bootstraps_ = 0;
  bool requesting_ = false;
  Duration next_request_at_{};
  std::optional<Member> added_;  ///< known to etcd, and not yet in the register state
  Lifetime lifetime_;
};

}  // namespace halo::keeping
