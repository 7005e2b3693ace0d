// The steward's care of etcd: who runs a member, and when the store must be founded anew.
//
// A member that has ended, for whatever reason, is removed. Another joins as a learner and is promoted
// once it has caught up. When etcd has no quorum to do that with, the next generation is founded.
// The member of a node that is leaving gets its successor first, and is stopped only once etcd has removed
// it.
#pragma once

#include <map>
#include <optional>

#include "keeper/protocol/peers.hpp"

namespace halo::keeping {

class Membership {
 public:
  /// `changed` is called when there may be more to plan.
  Membership(Context& context, const Peers& peers, Loop::Task changed);

  /// Brings `record` up to date, and perhaps begins a change in etcd. Call it only on a record that
  /// has been agreed. True if the record was changed, and must be written.
  bool plan(Record& record);
  /// Ends the generation, and begins the next if any node can run etcd. Otherwise it is as `plan`.
  bool found(Record& record, bool has_stalled = false);

 private:
  enum class Learner : uint8_t { ignored, counted };

  const Health* health_of(const Member& member) const;
  bool ended(const Member& member) const;
  bool may_run(const Member& member) const;
  /// How long the store may commit nothing.
  Duration patience() const;
  /// How long a member on a silent machine stays in etcd.
  Duration silence_allowed(const Record& record) const;
  /// False of a member that joined as a learner and has not yet been seen to commit.
  bool is_known_voter(const Member& member) const;
  /// No voter has committed anything for longer than patience().
  bool stalled(const Record& record) const;
  bool has_majority(const Record& record, Learner learner) const;
  std::vector<Member> volunteers(const Record& record, bool with_leaving = false);

  bool tidy(Record& record);
  bool is_listed(const Record& record, const Member& member) const;
  bool reconfigure(Record& record);
  bool add_learner(const Record& record, const std::string& endpoint);
  void request(const std::string& endpoint, const Etcd::Change& change, std::optional<Member> learner = {});

  Context& context_;
  const Peers& peers_;
  Loop::Task changed_;
  std::map<uint64_t, Duration> healthy_at_;  ///< by ticket; at first, when the member was first seen
  std::map<Address, int> failed_joins_;      ///< since a member on that node last served
  std::optional<Duration> majority_lost_at_;
  int failed_foundings_ = 0;
  bool requesting_ = false;
  Duration next_request_at_{};
  std::optional<Member> added_;  ///< known to etcd, and not yet in the record
  Lifetime lifetime_;
};

}  // namespace halo::keeping
