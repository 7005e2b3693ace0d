// Brings a state within reach of the nodes that are to restore it, when links are broken.
//
// Any of those nodes may need any shard. So a shard is *within reach* if one of its replicas has a sound link
// to each of them. Any other shard is first copied to a member that has such links, and reaches a replica
// too. The coordinator reaches every member, so there is one unless its disk takes nothing. A node that
// damages what it sends is out of reach too, unless it is one of those that restore.
#pragma once

#include "cluster/coordinator/epochs/launch.hpp"
#include "cluster/coordinator/facts/link_graph.hpp"

namespace halo {

class Relay {
 public:
  Relay(const Services& services, const Membership& membership, ReplicaIndex& replica_index, LinkGraph& links,
        std::function<void()> changed)
      : services_(services),
        membership_(membership),
        replica_index_(replica_index),
        links_(links),
        changed_(std::move(changed)) {}

  void shun(std::set<std::string> damaging_nodes) { damaging_nodes_ = std::move(damaging_nodes); }
  /// Whether every replica is within reach, as is usual.
  bool reaches_all() { return !links_.is_any_broken() && damaging_nodes_.empty(); }
  /// Takes the replicas that are out of reach off the shards, and returns whether each still has one.
  bool narrow(Manifest& state, const WorkerSet& worker_set);
  /// Copies some of the shards that are out of reach, unless it is doing so or has just failed.
  void copy_some(const Manifest& state, const WorkerSet& worker_set);
  /// Whether copying has failed for so long that another state should be tried.
  bool is_hopeless() const;
  void reset();

 private:
  MemberSet out_of_reach(const WorkerSet& worker_set);
  bool is_in(const MemberSet& set, const std::string& name) {
    return set[links_.index_of(*membership_.find(name))];
  }
  void take(RepairResult result);

  const Services& services_;
  const Membership& membership_;
  ReplicaIndex& replica_index_;
  LinkGraph& links_;
  std::function<void()> changed_;

  std::set<std::string> damaging_nodes_;
  CheckpointStore::JobPtr copying_;
  Duration copying_since_{};
  size_t failures_ = 0;
  std::optional<Duration> failing_since_;
  Duration not_before_{};
};

}  // namespace halo
