// Knows where the copies are. ../upkeep decides where they should be, and which may go.
//
// The metadata names no replicas. Those come from the inventories of the nodes that are there, so an old or
// empty disk is believed about nothing, and a copy that comes back is used again.
//
// A *state* is a save or an import. There may be thousands, of thousands of shards each, so the index follows
// the inventories by their differences, reads each state's manifest once, and counts a state's copies again
// only after a change. A call costs at most the shards of one state, or one look at each state.
#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>
#include <map>
#include <set>
#include <unordered_map>

#include "cluster/coordinator/facts/membership.hpp"
#include "cluster/coordinator/facts/registry.hpp"

namespace halo {

/// Work on all states is spread over turns of the loop, in each of which it looks at about so many files.
constexpr size_t files_in_a_turn = 10'000;

/// What a manifest's blob holds.
struct Listing {
  Manifest manifest;
  Ownership ownership;
  Shard blob;
  std::string sketch;  ///< see history/run_sketch.hpp; may be empty
};
using ListingPtr = std::shared_ptr<const Listing>;

using Holders = boost::container::small_vector<const Site*, 4>;

/// One of a state's files. It is valid during the call that is given it.
struct LocatedFile {
  std::string_view prefix, tail;  ///< of its name
  uint64_t bytes = 0;
  uint32_t index_checksum = 0;
  Holders holders;

  std::string name() const { return std::string(prefix).append(tail); }
  Shard shard() const;
};

/// A blob with a sketch of its run: see history/run_sketch.hpp.
struct StoredSketch {
  uint64_t changes = 0;  ///< that the run had had
  Shard blob;
  std::vector<const Replica*> holders;
};

/// Counts the holders that are staying and, `with_draining`, those that are not yet retired.
CopyCount count_of(const Holders& holders, bool with_draining = false);

class ReplicaIndex {
 public:
  ReplicaIndex(const Services& services, const Registry& registry, const Membership& membership,
               std::function<void()> changed);

  /// Takes in the differences in the member's inventory.
  void note(const Member& member);
  /// Believes for a moment in copies that have just been synced, until the inventories show them, and takes
  /// the replicas off the shards. A node that has joined since the copies were `ordered` may have another
  /// disk, and is believed only by its inventory.
  void credit(std::span<Shard> shards, Duration ordered);
  /// For when a roll call has made the inventories fresh.
  void forget_credits();
  /// Spares the index the reading of a manifest that has just been stored.
  void remember(Listing listing);

  /// The index may have millions of files, so call this just before it is destroyed.
  void free_in_background();

  void receive(const wire::FetchManifest& answer);

  /// Call it first in each turn. Reads manifests, and counts copies.
  void advance();
  /// Whether that has been done for every state. Until then, ask about few states at a time.
  bool is_complete() const { return is_complete_; }
  /// These rise whenever the replicas may have changed: of any file, of a state, and of any blob.
  uint64_t version() const { return changes_ + membership_.sites_version(); }
  uint64_t version_of(const SaveId& state) const;
  uint64_t version_of_blobs() const { return blobs_changed_ + membership_.sites_version(); }

  /// Null if the manifest is not in memory. It is then read, if any member has it.
  ListingPtr listing(const SaveId& state);
  ListingPtr listing(const Shard& blob);
  /// Whether `listing` is null, and worth waiting for. It is not once every holder has failed.
  bool awaits_listing(const SaveId& state);
  bool awaits_listing(const Shard& blob);
  /// Empty unless the state's manifest has been read.
  std::string digest_of(const SaveId& state) const;
  /// Of one copy of the state's shards.
  uint64_t bytes_of(const SaveId& state) { return summary_of(state).bytes; }
  size_t shards_of(const SaveId& state) const {
    return groups_.contains(state) ? groups_.at(state).shards.size() : 0;
  }
  /// Whether the manifest and all its shards have a copy.
  bool is_whole(const SaveId& state) { return summary_of(state).is_whole; }
  /// The fewest that any of the state's files has, draining members included.
  CopyCount count(const SaveId& state) { return summary_of(state).least; }
  /// The run's states of which members have shards.
  std::vector<SaveId> stored_states(uint64_t run) const;
  /// An import that is lost is stored again under other names. These are the files that members have of the
  /// uploads which the run does not list. None unless each file of the listed one has the `wanted` copies.
  std::vector<std::string> other_uploads_of(const RunMetadata& run, const Redundancy& wanted) const;
  /// The manifest of such an upload that is whole, if the listed one is not.
  std::optional<Shard> stand_in_for_import(const RunMetadata& run);
  /// The shards of the run's whole saves and segments that their manifests do not list. A lost node has
  /// stored those, and its heir the same agents again.
  std::vector<std::string> stray_shards_of(uint64_t run) const;
  /// Those that members have, the latest first.
  std::vector<StoredSketch> sketches_of(uint64_t run) const;
  /// The runs of which members have files, each with whether those show that its upload had ended.
  std::map<uint64_t, bool> stored_runs() const;

  /// Visits the manifest, and then its shards. If it could not be read, visits a file with no holder, and
  /// then whatever members have of the state. That file is nameless, or `any_manifest_of` the state.
  void for_each_file(const SaveId& state, const std::function<void(const LocatedFile&)>& visit);
  Holders holders_of(const Shard& shard) const;
  ReplicasPtr replicas_of(const Shard& shard) const;
  /// In the state's manifest; nameless if there is none.
  Shard first_shard_of(const SaveId& state) const {
    return groups_.contains(state) ? groups_.at(state).first_shard : Shard();
  }
  /// Fills in the replicas. Returns whether every shard has any.
  bool locate(Shard& shard, const std::set<std::string>& left_out = {}) const;
  bool locate(Manifest& manifest) const;
  /// With the replicas of every file, but for the nodes that are `left_out`.
  StoredManifest for_reader(const Listing& listing, const std::set<std::string>& left_out = {}) const;
  /// The bytes of the state that each member has been credited with, and has not listed yet.
  std::map<const Site*, uint64_t> credited_bytes(const SaveId& state) const;

  /// By file, the node that has been asked to delete its copy. `locate` leaves that copy out.
  std::map<std::string, std::string> surplus_copies;

  /// The files that could not be put together from damaged copies, at the last try.
  std::set<std::string> failed_salvages;
  /// Whether a salvage is possible and has not failed: of that file, or of any that the state lacks.
  bool may_be_salvaged(const std::string& lost_file) const;
  bool may_be_salvaged(const SaveId& state);

 private:
  struct Copy {
    uint32_t site : 31;  ///< see Membership::site
    uint32_t is_credited : 1;
  };
  struct File {
    uint64_t bytes = 0;
    uint32_t index_checksum = 0;
    bool is_listed = false;  ///< by the state's manifest
    boost::container::small_vector<Copy, 2> copies;
  };
  /// By what follows the id in the name. Files of one name differ in their checksums.
  struct Files : std::deque<std::pair<std::string, File>> {
    std::unordered_multimap<std::string_view, File*> by_tail;

    Files() = default;
    Files(const Files&) = delete;
    File& add(std::string_view tail);
    /// Of the unlisted files that have no copy.
    void get_rid_of_unknown();
  };
  struct Summary {
    CopyCount least;
    uint64_t bytes = 0;
    bool is_whole = false, has_shards = false, has_unlisted_shards = false;
  };
  /// All files that are named with one id.
  struct Group {
    Files shards, blobs;
    Shard manifest, first_shard;  ///< nameless until a manifest has been read
    std::string digest;
    uint64_t changed = 0;
    std::optional<uint64_t> counted;  ///< the version of the summary
    Summary summary;
  };
  struct Reading {
    ListingPtr listing;
    size_t failures = 0;  ///< the holders are asked in turn
    std::optional<Address> asked;
    Duration next_request{};
    Duration used{};
  };

  File& file_of(const SaveId& id, const Shard& shard);
  void mark_changed(const SaveId& id, std::string_view name);
  Holders holders_of(const File& file) const;
  std::optional<Shard> manifest_of(const SaveId& state) const;
  const Summary& summary_of(const SaveId& state);
  void apply(Group& group, const Listing& listing);
  void recount(Group& group) const;
  bool read(const Shard& blob);
  void end_credits(Duration until);
  void trim_readings();

  const Services& services_;
  const Registry& registry_;
  const Membership& membership_;
  std::function<void()> changed_;

  std::map<SaveId, Group> groups_;
  std::map<SaveId, Duration> credited_until_;
  std::map<std::string, Reading> readings_;  ///< by the blob's name
  uint64_t changes_ = 0, blobs_changed_ = 0;
  bool is_complete_ = false;
  std::tuple<uint64_t, uint64_t, int64_t> completed_at_;  ///< two versions, and a time
  Lifetime lifetime_;
};

}  // namespace halo
