// Knows where the copies are. Repair and garbage collection are in ../upkeep.
//
// The metadata names shards but no replicas. Those come from the inventories of the nodes that are there, so
// an old or empty disk is believed about nothing, and a copy that comes back is used again.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "cluster/coordinator/facts/membership.hpp"
#include "cluster/coordinator/facts/registry.hpp"

namespace halo {

class ReplicaIndex {
 public:
  ReplicaIndex(const Services& services, const Registry& registry, const Membership& membership);

  /// Every member, as a place for copies.
  ReplicasPtr replicas() const;
  /// Fills in the shard's replicas. Returns whether it has any.
  bool locate(Shard& shard);
  bool locate(Manifest& manifest);
  /// The run's files, with their replicas.
  RunFiles files_of(const RunMetadata& run);
  /// The runs that have a save before their last, and could do without it.
  std::set<uint64_t> runs_with_spare_saves(uint64_t except_run = 0);
  /// The fewest that any of the run's shards has. The copies that a draining member already had count, since
  /// it is not retired until they have been moved.
  CopyCount count(const RunMetadata& run);
  /// On members that are staying.
  CopyCount count(const Shard& shard, bool with_draining = false) const;
  /// The most copies that a shard could have.
  CopyCount room() const;
  /// What a shard of the run must have, given that `room`.
  static Redundancy needed_for(const Shard& shard, const RunMetadata& run, const CopyCount& room);
  /// Whether the member has a copy of the located shard, readable or not, or cannot tell.
  static bool may_have(const Member& member, const Shard& shard);
  /// Whether every shard that the node may have has enough copies elsewhere, by the inventories. A shard that
  /// has no readable copy anywhere is given up, if it can be recomputed.
  bool can_spare(const std::string& node);
  /// The name of a shard that cannot be recomputed, and has no copy but one which the member cannot read, or
  /// "".
  std::string unreadable_last_copy(const Member& member);

  /// If the located shard has no replica, the members whose damaged copies may together give a sound one.
  /// Failing that, one on shared storage, where the folder of a node that has gone may have the shard.
  std::vector<std::string> salvage_sources(const Shard& shard) const;
  /// The shard then has no such sources for a while.
  void note_failed_salvage(const Shard& shard);

  /// Whether the disks could take a save of which one copy is so large.
  /// The replicas of `just_written` may not have told of the room that it takes.
  bool has_room_for(uint64_t bytes, const Redundancy& redundancy, std::span<const Shard> just_written = {});
  /// Whether no disk would take a further copy of the located shard, and some only for lack of room.
  bool lacks_room_for_copy(const Shard& shard, const Redundancy& redundancy) const;
  /// Whether the active run's next save may not fit, and some run's previous save could make way for it.
  /// Not while the run might have to fall back.
  bool previous_saves_are_in_the_way(const RunMetadata& active);
  /// Whether runs that are not active have previous saves, and the disks could not take as much again beside
  /// two saves of which one copy is so large.
  bool earlier_runs_are_in_the_way(uint64_t save_bytes, const Redundancy& redundancy);
  /// Whether some member still lists a shard of an older save that the run no longer keeps.
  bool awaits_deletions(const RunMetadata& run) const;
  /// The same for these saves.
  bool awaits_deletions(const std::set<SaveId>& saves) const;

  /// Words for the operator if no member has the run's model, or some shard of its imported state.
  std::string irreplaceable_loss(const RunMetadata& run);

  /// Believes for a moment in copies that have just been synced, until the inventories show them. Then takes
  /// their replicas off the shards, as the metadata wants them. A replica that has joined since the copies
  /// were `ordered`, or joins again, may have another disk, and is believed only by its inventory.
  void credit(Shard& shard, Duration ordered);
  void credit(std::vector<Shard>& shards, Duration ordered);
  /// For when a roll call has made the inventories fresh.
  void forget_credits();

  /// Rises whenever the replicas of any shard may have changed.
  uint64_t version();
  /// For those who ask about the same shards again and again. `has_copy` is as of the last `version`.
  static std::string key_of(const Shard& shard);
  bool has_copy(const std::string& key);

 private:
  struct Credit {
    std::map<std::string, uint64_t> replicas;  ///< each with its Member::session
    Duration until{};
  };

  void index_copies();
  /// Whether neither the last save nor the start is whole, so that the run's end hangs on its previous save.
  bool needs_previous_save(const RunMetadata& run);

  const Services& services_;
  const Registry& registry_;
  const Membership& membership_;

  std::unordered_map<std::string, std::vector<std::string>>
      copies_;  ///< replicas, by name and index checksum
  uint64_t indexed_version_ = 0;
  std::map<std::string, Credit> credits_;
  std::map<std::string, Duration> unsalvageable_until_;  ///< by name and index checksum
  uint64_t changes_ = 0;                                 ///< of those two
};

}  // namespace halo
