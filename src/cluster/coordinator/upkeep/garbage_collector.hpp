// Tells the nodes which files they may delete. The record may be stale, so that it does not list a file is
// never enough. A commit must have named the file, as one of these:
//
//   forgotten    any file of a run that the record lists as forgotten
//   superseded   a save or a chapter that is not listed, of a step no later than the run's last saved one
//   abandoned    the same of a later step, if its epoch is closed (branch.hpp); or a file of an abandoned
//   upload
//
// A node whose own entry knows better than the order does not obey it: see Follower::tidy.
#pragma once

#include <map>
#include <set>

#include "cluster/coordinator/facts/entry_replicator.hpp"
#include "cluster/coordinator/facts/registry.hpp"

namespace halo {

class GarbageCollector {
 public:
  GarbageCollector(const Services& services, const Registry& registry, Roster& roster,
                   const EntryReplicator& replicator);

  /// Keeps a save for a while although the record may cease to list it.
  void pin(const SaveId& save);
  /// Keeps a save that is not in the record, in place of the last such.
  void hold(std::optional<SaveId> save) { held_ = save; }
  /// The run's history is being recomputed, if `run` is not 0. Keeps that state of it, and all later ones.
  void hold_for_replay(uint64_t run, std::optional<SaveId> save);

  /// The runs of which members have files, and of which the record says nothing. Their files stay.
  std::set<uint64_t> unknown_runs() const;

  /// Gives the roster new orders for the nodes, if that is due.
  void keep_house();

 private:
  void report_unknown_runs();

  const Services& services_;
  const Registry& registry_;
  Roster& roster_;
  const EntryReplicator& replicator_;

  std::map<SaveId, Duration> pins_;
  std::optional<SaveId> held_;
  uint64_t replayed_run_ = 0;
  std::optional<SaveId> replayed_;
  std::optional<uint64_t> tidied_version_;
  Duration tidied_at_ = -tick_period;
  Duration report_at_{};
  std::set<uint64_t> reported_;
};

}  // namespace halo
