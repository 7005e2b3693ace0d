// Has copies made again of the shards that have too few. The nodes do the copying: see checkpoint/repair.hpp.
#pragma once

#include "cluster/coordinator/facts/replica_index.hpp"

namespace halo {

/// With fewer, two machines that take the last save with them take the one before it too.
constexpr uint32_t machines_for_other_pairs = 4;

class Repairer {
 public:
  Repairer(const Services& services, Registry& registry, Membership& membership, ReplicaIndex& replica_index);

  /// Whether the model and the history have as many copies as a saved step.
  /// If not, they are copied without the usual delay.
  bool insist_on_blobs(const RunMetadata& run);

  /// Repairs wait while nodes are restoring, and are paced while they step. Those of last copies are never
  /// paced, and that of an import's last copy does not wait.
  enum class Pace : uint8_t { paused, gentle, hurried };
  void advance(Pace pace);

  /// Something that must be kept has found no room, so runs are to give up the save before their last: the
  /// active run only if no other can, and none that might have to fall back on it.
  void make_room() { lacks_room_ = true; }
  /// Why the latest try has failed to give some shard of this member the copies that its run asks for, or "".
  std::string failure_for(const Member& member);
  /// Whether the member has a shard of some run's previous save that is yet to be moved. Each gets one try,
  /// since no drain should wait for ever for what is only good to have.
  bool moves_previous_save_of(const Member& draining_node);

 private:
  struct Shortfall {
    enum class Urgency : uint8_t { last_irreplaceable_copy, last_copy, ordinary, can_wait };

    std::vector<Shard> shards;
    Redundancy redundancy;
    Redundancy needed{1};           ///< without the copies that are only good to have
    std::vector<Shard> other_save;  ///< the state to fall back on, whose pairs of replicas are to be avoided
    Urgency urgency = Urgency::ordinary;
    bool is_salvage = false;      ///< the shards' replicas have only damaged copies
    bool is_of_previous = false;  ///< the shards are of the previous save
  };

  std::pair<std::vector<Shard*>, unsigned> without_metadata_files(RunFiles& files) const;
  std::vector<Shard*> in_one_rack(std::vector<Shard*> shards, const RunFiles& files) const;
  Shortfall shortfall_of_previous(const RunMetadata& run);
  void add_shortfalls(const RunMetadata& run, RunFiles& files, std::vector<Shortfall>& shortfalls);
  std::vector<Shortfall> find_shortfalls();
  bool is_overtaken();
  void repair(Shortfall shortfall);
  ReplicasPtr places_for(const Shortfall& shortfall) const;
  void take(const Shortfall& shortfall, RepairResult result);
  void drop_spare_saves();

  const Services& services_;
  Registry& registry_;
  Membership& membership_;
  ReplicaIndex& replica_index_;

  uint64_t checked_version_ = 0;
  Duration next_check_{};
  bool confirming_ = false;
  bool urgent_ = false;
  bool was_paused_ = false;
  size_t failed_repairs_ = 0;
  /// The nodes that repairs have given each shard, by ReplicaIndex::key_of, while the metadata lists it.
  std::map<std::string, std::set<std::string>> given_to_;
  std::map<std::string, std::string> failures_;  ///< by the same key, while the shard lacks needed copies
  /// The shards of previous saves, by the same key, that have had their try, by the draining node's session.
  std::map<uint64_t, std::set<std::string>> tried_;
  bool lacks_room_ = false;
  CheckpointStore::JobPtr repair_;
  Shortfall::Urgency urgency_{};  ///< of that repair
  Duration repairing_since_{}, next_look_at_urgency_{};
};

}  // namespace halo
