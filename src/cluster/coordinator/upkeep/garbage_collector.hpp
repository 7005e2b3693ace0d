// Tells the nodes which files they may delete. The metadata may be stale, so that it does not list a file is
// never enough. A commit must have named the file, as one of these:
//
//   forgotten    any file of a run that the metadata lists as forgotten
//   superseded   a save or a log segment that is not listed, of a step no later than the run's last saved one
//   abandoned    the same of a later step, if its epoch is closed (timeline.hpp); or a file of an abandoned
//                upload
//   replaced     a sketch that a later one has replaced; or another upload of the run's import, while the
//                listed one has all its copies
//
// A node whose own metadata file knows better than the order does not obey it: see CoordinatorLink::tidy.
// A save that a reader holds on any member is kept on all, since a node that restarts forgets its holds.
// When all have forgotten it, it is kept until the disks need the room: see open_holds.hpp.
#pragma once

#include <set>

#include "checkpoint/server/hold_list.hpp"
#include "cluster/coordinator/facts/metadata_file_replicator.hpp"
#include "cluster/coordinator/facts/registry.hpp"
#include "cluster/coordinator/upkeep/open_holds.hpp"

namespace halo {

class GarbageCollector {
 public:
  GarbageCollector(const Services& services, const Registry& registry, Membership& membership,
                   const ReplicaIndex& index, const MetadataFileReplicator& replicator);

  /// Keeps a save that a client is being told of, until it can place its own Hold, however slow its link is:
  /// for as long as its connection lasts, and a little longer.
  void pin(const Address& client, const SaveId& save) {
    pins_.add(client, save);
    newly_pinned_.insert(save.run);
  }
  void broken(const Address& peer) { pins_.broken(peer); }
  /// Keeps a save that is not in the metadata, in place of the last such.
  void hold(std::optional<SaveId> save);
  /// An unannounced checkpoint has failed, and no later save has begun. What is there of it may go.
  void drop(const SaveId& save);
  /// Keeps the saves that heirs are restoring, in place of the last such.
  void hold_for_heirs(std::set<SaveId> saves) {
    if (std::exchange(inherited_, saves) != saves) tidied_version_.reset();
  }
  /// The run's history is being recomputed, if `run` is not 0. Keeps that state of it, and all later ones.
  void hold_for_replay(uint64_t run, std::optional<SaveId> save);

  /// The disks are short of room, so the saves of readers that no node sees any more may go.
  void end_unseen_holds();

  /// The runs of which members have files, and of which the metadata says nothing. Their files stay.
  std::set<uint64_t> unknown_runs() const;

  /// The saves that readers hold, as of the last `keep_house`.
  const std::set<SaveId>& being_read() const { return being_read_; }
  /// Of any state of the run. It counts a client that has only just been told of one.
  bool has_readers(uint64_t run) const;
  /// See open_holds.hpp.
  std::set<uint64_t> runs_with_unseen_readers() const { return open_holds_.runs_with_unseen(membership_); }
  uint64_t readers_version() const { return readers_version_; }

  /// Gives the membership new orders for the nodes, if that is due.
  void keep_house();
  /// Whether every member has taken the orders that followed the start of the epoch, and has been heard
  /// since.
  bool has_tidied_for(uint64_t epoch) const;

 private:
  void report_unknown_runs();
  std::set<SaveId> saves_being_read();
  std::set<uint64_t> runs_with_lost_models() const;
  std::vector<std::string> replaced_files_of(const RunMetadata& run) const;
  bool look_for_replaced_files();

  const Services& services_;
  const Registry& registry_;
  Membership& membership_;
  const ReplicaIndex& index_;
  const MetadataFileReplicator& replicator_;

  HoldList pins_{services_.loop};
  OpenHolds open_holds_;
  std::set<SaveId> being_read_;      ///< at the last look
  std::set<uint64_t> newly_pinned_;  ///< runs, since then
  uint64_t readers_version_ = 0;
  std::map<SaveId, Address> held_on_;  ///< one member for each of those
  bool has_heard_members_ = false;
  std::optional<SaveId> held_, dropped_;
  std::set<SaveId> inherited_;
  std::set<SaveId>
      passed_;  ///< states and segments that have failed or been replaced, beyond the last saved step
  std::optional<SaveId> last_segment_;  ///< of the active run
  uint64_t replayed_run_ = 0;
  std::optional<SaveId> replayed_;
  std::optional<uint64_t> tidied_version_;
  Duration tidied_at_ = -tick_period;
  uint64_t orders_ = 0;                         ///< the version of the latest
  std::pair<uint64_t, uint64_t> first_orders_;  ///< an epoch, and the first version in it
  Duration report_at_{};
  std::map<uint64_t, std::vector<std::string>> replaced_;  ///< by run
  std::tuple<uint64_t, uint64_t, int64_t> replaced_at_;    ///< two versions, and a time
  std::set<uint64_t> reported_, lost_models_;
};

}  // namespace halo
