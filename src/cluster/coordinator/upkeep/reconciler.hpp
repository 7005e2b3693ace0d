// Works towards the copies that copy_policy.hpp asks for. The nodes do the copying.
//
// It *surveys* each Want whose replicas have changed, and then has the most urgent files copied, put together
// from damaged copies, or read. When nothing else is left to do it has surplus copies deleted. Whole
// files are for garbage_collector.hpp.
//
// A node lists a copy until it fails to read it, so an inventory may hide damage for a long time. A drained
// node may be wiped at once. So only copies that have been read in full during a drain stand in for its own.
#pragma once

#include "cluster/coordinator/upkeep/copy_policy.hpp"
#include "cluster/coordinator/upkeep/garbage_collector.hpp"
#include "cluster/coordinator/upkeep/sketch_writer.hpp"

namespace halo {

class Reconciler {
 public:
  Reconciler(const Services& services, Registry& registry, const Membership& membership, ReplicaIndex& index,
             GarbageCollector& collector, std::function<void()> changed);

  /// Call it in each turn, after ReplicaIndex::advance.
  void survey();

  /// Copies are paced while nodes work, unless a drain has a deadline or a file is down to its last. Until an
  /// epoch has its first state, only the copies that files lack are made, and none is moved or deleted.
  enum class Pace : uint8_t { only_lacking, gentle, hurried };
  void advance(Pace pace);

  /// For a save of `step` that is about to be committed. Counts the copies of the run's model and history,
  /// and of the rows that the step publishes. If any has too few, it gives nothing, and has them copied
  /// without the usual delay.
  std::optional<CopyCount> insist_on_files(const RunMetadata& run, uint64_t step);
  /// That save has too few of its own copies on disks. Has them made, as those of a kept step are.
  void insist_on_disks(const SaveId& save);
  /// A drain may have begun since that save was planned. Returns whether its copies have been moved, or
  /// cannot be.
  bool insist_on_save(const SaveId& save);

  /// Whether each file of the run that lacks copies has failed to get them. Ask again until it is so.
  bool has_tried_all_copies(uint64_t run);

  const SketchWriter& sketches() const { return sketches_; }

  /// Something that must be kept has found no room, so runs are to give up the save before their last: the
  /// active run only if no other can, and none that might have to fall back on it.
  void make_room() { lacks_room_ = true; }

  /// What ties a leaving member to the cluster's files.
  struct Ties {
    bool is_known = false;            ///< if not, the rest may be out of date
    bool needs_copies = false;        ///< a file that it may have lacks copies elsewhere
    bool needs_reading = false;       ///< those copies have yet to be read
    std::string unreadable;           ///< its copy of this file cannot be read, and nothing can replace it
    std::string failure;              ///< why a file of it could not be copied
    uint64_t run_with_lost_file = 0;  ///< which only this member may have
    bool has_last_copy = false;
    bool is_needed_disk = false;  ///< a file has its copies elsewhere, but too few other nodes have a disk
  };
  Ties ties_of(const Member& member) const;
  /// Begins that reading, for the files that there are now. Further calls do nothing.
  void read_stand_ins(const Member& member);

 private:
  struct Task {
    enum class Kind : uint8_t { copy, salvage, read, deletion };
    Kind kind;
    Lack lack;
    Shard shard;  ///< its replicas are the nodes to copy from, or to read
  };
  /// What has been tried for one file.
  struct Attempts {
    std::set<std::string> refused, given;  ///< nodes
    std::string reason;                    ///< of the last refusal
    std::string failure;                   ///< set once no node would take it
    Duration not_before{};                 ///< unless its lack becomes more urgent than the next
    Lack lack = Lack::none;
    Duration not_read_before{};
  };
  struct Survey {
    Want want;
    std::optional<std::array<uint64_t, 3>> versions;
    Duration stale_at = Duration::max();
    bool has_untried_copies = false;           ///< that are required
    std::vector<Task> tasks;                   ///< the most urgent few
    std::map<std::string, Ties> ties;          ///< by member
    std::map<std::string, Attempts> attempts;  ///< by file
  };
  struct Reading {
    std::set<SaveId> wants;
    std::map<std::string, std::set<std::string>> read_on;  ///< nodes, by file
  };
  struct UnderWay {
    SaveId want;
    Lack lack;
    CheckpointStore::JobPtr job;
    std::optional<Duration> deleted_at;  ///< it then only waits for the node's inventory
    Shard shard;                         ///< only of a deletion, with the node that is asked
  };

  std::array<uint64_t, 4> versions() const;
  void note_members();
  void list_wants();
  SiteChoices choices_for(const Want& want);
  size_t examine(Survey& survey);
  void examine(Survey& survey, const LocatedFile& file, const SiteChoices& around);
  void add(Survey& survey, Task task) const;
  void tie(Survey& survey, const LocatedFile& file, const Member& member, bool is_being_tried);
  void settle_metadata();
  bool may_delete(const Want& want, const LocatedFile& file, const Site& surplus) const;
  void start_deletion(Survey& survey, const LocatedFile& file, const SiteChoices& around);
  void end_deletions();
  void start(Survey& survey, const Task& task, const SiteChoices& around, bool hurries);
  void read(Survey& survey, const Task& task);
  void fail(Survey& survey, const Task& task);
  void end(const std::string& name, Survey& survey);

  const Services& services_;
  Registry& registry_;
  const Membership& membership_;
  ReplicaIndex& index_;
  GarbageCollector& collector_;
  std::function<void()> changed_;
  SketchWriter sketches_{services_, registry_, index_, changed_};

  std::map<SaveId, Survey> surveys_;
  std::vector<SaveId> order_;  ///< as `wanted` gave them
  std::map<std::string, Ties> ties_;
  std::optional<std::array<uint64_t, 4>> surveyed_;  ///< the versions of which all surveys are
  uint64_t circumstances_ = 0;                       ///< rises when all surveys are stale
  uint64_t members_version_ = 0;
  SiteChoices cluster_;
  std::vector<const Member*> leaving_;
  std::map<uint64_t, Reading> readings_;       ///< by Member::session
  std::map<std::string, UnderWay> under_way_;  ///< by file
  std::optional<SaveId> uncommitted_;
  bool uncommitted_lacks_disks_ = false;
  Duration next_look_{};
  bool is_looking_ = false;  ///< from a look until no task is left
  std::set<SaveId> urgent_;  ///< the wants for which a commit waits
  bool lacks_room_ = false;
};

}  // namespace halo
