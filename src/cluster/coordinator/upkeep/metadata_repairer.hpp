// Notices that members have metadata files which the metadata lacks, fetches those, and commits the merged
// metadata.
//
// Nobody can tell that metadata is stale until such a member answers, which may be at once or days later.
// Until the repair is committed the coordinator answers no client, begins no epoch and deletes nothing.
#pragma once

#include <map>
#include <set>

#include "cluster/coordinator/facts/metadata_file_replicator.hpp"
#include "cluster/coordinator/facts/replica_index.hpp"

namespace halo {

class MetadataRepairer {
 public:
  MetadataRepairer(const Services& services, Registry& registry, const Membership& membership,
                   ReplicaIndex& replica_index, MetadataFileReplicator& replicator);

  /// The member is new, or its list of metadata files is. Returns whether it has any that the metadata lacks.
  bool note(const Member& member);
  void receive(MetadataFile metadata_file);

  /// Whether the metadata has all that the members know, and the nodes have had time to become members.
  bool is_metadata_current() const { return gathered_ && informed_.empty() && !committing_; }

  /// Call it after every change, and at every tick. `before_commit` must end all work on the old metadata.
  void advance(const std::function<void()>& before_commit);
  /// Likewise. No metadata file of these runs is to be had, so each is taken from its sketches.
  void rebuild(const std::set<uint64_t>& runs, const std::function<void()>& before_commit);
  /// Likewise. Commits the end of RunMetadata::awaits_disks.
  void note_safe_steps();

 private:
  struct Offer {
    const Member* member = nullptr;
    const MetadataFileHead* head = nullptr;
  };

  struct SketchReading {
    std::string name;
    CheckpointStore::JobPtr job;
    std::optional<std::string> content;
    Duration not_before{};
  };

  std::optional<std::string> read_sketch(uint64_t run);
  bool is_wanted(const MetadataFileHead& head) const;
  bool has_gathered();
  std::map<uint64_t, Offer> best_offers();
  bool fetch(const std::map<uint64_t, Offer>& offers);
  void commit(std::vector<MetadataFile> metadata_files);
  void refuse(const MetadataFile& metadata_file, std::string_view why);

  const Services& services_;
  Registry& registry_;
  const Membership& membership_;
  ReplicaIndex& replica_index_;
  MetadataFileReplicator& replicator_;

  std::optional<Duration> first_look_;
  bool gathered_ = false;
  bool committing_ = false;
  std::set<std::string> informed_;  ///< the members that have metadata files which the metadata lacks
  std::map<uint64_t, MetadataFile> fetched_;  ///< by run, as is the next
  std::map<uint64_t, Duration> asked_at_;
  std::multimap<uint64_t, MetadataFileHead> refused_;  ///< until a run is forgotten
  std::map<uint64_t, SketchReading> sketches_;         ///< of the runs that are being rebuilt
  int runs_at_refusal_ = 0;
};

}  // namespace halo
