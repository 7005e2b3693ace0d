// Has the copies read that are to stand in for those of a leaving node.
//
// A node lists a copy until it fails to read it, so an inventory may hide damage for a long time. A drained
// node may be wiped at once. So only copies that have been read in full during the drain count for it.
#pragma once

#include "cluster/coordinator/facts/replica_index.hpp"

namespace halo {

class DrainCheck {
 public:
  DrainCheck(const Services& services, const Registry& registry, const Membership& membership,
             ReplicaIndex& replica_index);

  /// Goes on with the reading for each leaving member that `is_ready`, which means that by the inventories
  /// it could go.
  void advance(const std::function<bool(const Member&)>& is_ready);
  /// Whether each shard that the member had when it was first ready has enough copies that have been read.
  bool passed(const Member& member);

 private:
  struct DrainingNode {
    std::map<std::string, std::set<std::string>> read_on;  ///< replicas, by ReplicaIndex::key_of the shard
    CheckpointStore::JobPtr reading;
    Duration not_before{};
  };

  /// The draining node's shards that lack copies which have been read, each with the replicas that are yet to
  /// read.
  std::vector<Shard> unproven(const DrainingNode& draining_node);
  void read(DrainingNode& draining_node);

  const Services& services_;
  const Registry& registry_;
  const Membership& membership_;
  ReplicaIndex& replica_index_;
  std::map<uint64_t, DrainingNode> draining_nodes_;  ///< by Member::session
  Duration next_look_{};
};

}  // namespace halo
