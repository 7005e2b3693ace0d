// Has every member keep the metadata files of the latest persisted metadata (see metadata_file.hpp).
//
// A commit waits until all members have synced its metadata files, but not for one whose disk fails or is
// seconds behind: that member catches up by itself, as does one that joins. Since this wait always ends, it
// does not prove that a metadata file is on any disk. `is_durable` does, and clients are told of a run or a
// step only then.
//
// It also waits for slow members, with no time limit, while they hold a whole copy of what is to be
// confirmed: if they were the only survivors, that copy would have no metadata file. It cannot wait for a
// member that is lost or whose disk fails. Such a disk gets no further copies that can go elsewhere
// (Replica::last_resort).
#pragma once

#include <map>
#include <set>

#include "cluster/coordinator/facts/replica_index.hpp"
#include "cluster/metadata_file.hpp"

namespace halo {

inline constexpr const char* awaiting_metadata_file =
    "waiting until the run's metadata file is on the disks of two machines, and of those that hold its files";

class MetadataFileReplicator {
 public:
  /// `changed` is called when no member is being waited for any more.
  MetadataFileReplicator(const Services& services, const Membership& membership, ReplicaIndex& replica_index,
                         uint64_t cluster_id, std::function<void()> changed);

  /// See Registry::Replicate.
  void replicate(const Metadata& metadata, std::function<void()> done);
  /// The member is new, or its list of metadata files is.
  void note(const Member& member);
  /// Call it after every change, and at every tick.
  void advance();

  /// The whole table, as far as the metadata and the members have told of it.
  const NodeTable& nodes() const { return nodes_; }
  /// If the list has no news but rows that the metadata has dropped, takes those in. Returns whether.
  bool take_old_rows(const MetadataFile& list);

  /// Whether a metadata file with `head` has anything that the latest persisted metadata lacks.
  bool is_news(const MetadataFileHead& head) const;

  /// Whether a metadata file with the run's last saved step has been synced on two machines, and on every
  /// member that must be waited for.
  bool is_durable(const RunMetadata& run) const;
  /// Whether two members could hold the step's metadata file in fewer durable places than its event says. The
  /// step is then committed with RunMetadata::awaits_disks, and is not durable until a second commit has
  /// ended that. So a later coordinator knows which steps it can tell of while disks are away.
  bool may_fall_short_of(const SavedStep& saved) const;
  /// Those of that file, once they are as durable as the event says, or are all that will come and enough for
  /// a confirmation.
  std::optional<CopyCount> copies_to_tell(const RunMetadata& run) const;
  /// The run as clients may see it: without a last saved step that is not durable yet, and of which no client
  /// can have heard.
  RunMetadata without_undurable_step(const RunMetadata& run) const;
  /// Whether `without_undurable_step` may be told. If another coordinator has committed the last step, and
  /// that awaits no disks, clients may have heard of it or not. Neither it nor the step before can then be
  /// told until it is durable.
  bool may_tell_of(const RunMetadata& run) const;
  /// Whether two machines, or the only one, have synced the very latest metadata file of a run or
  /// `forgotten_list`, and so have the disks that a confirmation takes.
  bool is_synced(uint64_t run, bool counts_draining_nodes = true) const;
  /// Whether no copy in memory stands in for one of those disks, for the model, the import or the metadata
  /// file.
  bool has_submission_on_disks(const RunMetadata& run) const;
  /// Stale metadata may list the run as an upload and abandon that, and only its metadata file then keeps a
  /// node from deleting the run's files. So each shard of the model and the import needs a replica with the
  /// metadata file, before the submission is confirmed and before the run steps. A run that has saved a step
  /// has passed that test.
  bool guards_submitted_files(const RunMetadata& run, bool absent_too) const;
  /// Whether every metadata file is on enough members that are staying, and `draining_node` has none that the
  /// metadata lacks.
  bool can_spare(const Member& draining_node) const;

 private:
  struct Target {
    MetadataFile metadata_file;
    Redundancy wanted;
    bool awaits_disks = false;
    std::optional<uint64_t> durable_progress;
    std::optional<MetadataFile>
        last_durable;  ///< while `metadata_file` has a later step, of which no client has heard
  };
  struct Lag {
    Duration since{};
    Duration send_at{};
  };

  std::vector<uint64_t> lacking_on(const Member& member, bool counts_unsynced) const;
  void chase_laggards();
  bool has_copies(const std::function<bool(const Member&)>& holds,
                  const std::function<bool(const CopyCount&)>& enough) const;
  bool has_enough_copies(const Target& target, bool counts_draining_nodes, uint32_t durable_places = 0) const;
  bool awaits_replicas(const Target& target) const;
  bool is_one_machine() const;

  const Services& services_;
  const Membership& membership_;
  ReplicaIndex& replica_index_;
  const uint64_t cluster_id_;
  std::function<void()> changed_;
  AwakeClock clock_;

  std::map<uint64_t, Target> targets_;  ///< by run
  std::map<std::string, Lag> lagging_;  ///< the members that have not synced them all
  std::set<std::string> awaited_;       ///< those of them that a commit waits for
  uint64_t timeline_ = 0;               ///< of the latest persisted metadata
  NodeTable nodes_;
  Duration chase_at_{};
  std::function<void()> done_;
  bool has_waited_ = false;  ///< for the members, in some commit
};

}  // namespace halo
