// Tells the nodes which files they may delete. The metadata may be stale, so that it does not list a file is
// never enough. A commit must have named the file, as one of these:
//
//   forgotten    any file of a run that the metadata lists as forgotten
//   superseded   a save or a log segment that is not listed, of a step no later than the run's last saved one
//   abandoned    the same of a later step, if its epoch is closed (timeline.hpp); or a file of an abandoned
//                upload
//
// A node whose own metadata file knows better than the order does not obey it: see CoordinatorLink::tidy.
// A save that a reader holds on any member is kept on all, since a node that restarts forgets its holds.
#pragma once

#include <set>

#include "checkpoint/server/hold_list.hpp"
#include "cluster/coordinator/facts/metadata_file_replicator.hpp"
#include "cluster/coordinator/facts/registry.hpp"

namespace halo {

class GarbageCollector {
 public:
  GarbageCollector(const Services& services, const Registry& registry, Membership& membership,
                   const ReplicaIndex& index, const MetadataFileReplicator& replicator);

  /// Keeps a save that a client is being told of, until it can place its own Hold, however slow its link is:
  /// for as long as its connection lasts, and a little longer.
  void pin(const Address& client, const SaveId& save) { pins_.add(client, save); }
  void broken(const Address& peer) { pins_.broken(peer); }
  /// Keeps a save that is not in the metadata, in place of the last such.
  void hold(std::optional<SaveId> save);
  /// The run's history is being recomputed, if `run` is not 0. Keeps that state of it, and all later ones.
  void hold_for_replay(uint64_t run, std::optional<SaveId> save);

  /// The runs of which members have files, and of which the metadata says nothing. Their files stay.
  std::set<uint64_t> unknown_runs() const;

  /// The saves that readers hold, as of the last `keep_house`.
  const std::set<SaveId>& being_read() const { return being_read_; }
  uint64_t readers_version() const { return readers_version_; }

  /// Gives the membership new orders for the nodes, if that is due.
  void keep_house();

 private:
  void report_unknown_runs();
  std::set<SaveId> saves_being_read();
  std::set<uint64_t> runs_with_lost_models() const;

  const Services& services_;
  const Registry& registry_;
  Membership& membership_;
  const ReplicaIndex& index_;
  const MetadataFileReplicator& replicator_;

  HoldList pins_{services_.loop};
  std::set<SaveId> being_read_;  ///< at the last look
  uint64_t readers_version_ = 0;
  std::map<SaveId, Address> held_on_;  ///< one member for each of those
  bool has_heard_members_ = false;
  std::optional<SaveId> held_;
  std::set<SaveId>
      passed_;  ///< states and segments that later ones have replaced, beyond the last saved step
  std::optional<SaveId> last_segment_;  ///< of the active run
  uint64_t replayed_run_ = 0;
  std::optional<SaveId> replayed_;
  std::optional<uint64_t> tidied_version_;
  Duration tidied_at_ = -tick_period;
  Duration report_at_{};
  std::set<uint64_t> reported_, lost_models_;
};

}  // namespace halo
