// A reason to run epochs. There are two: RunJob steps the active run, and ReplayJob recomputes what is lost.
//
// The RunScheduler calls a job in the order in which the functions are listed. Those that may change the
// metadata are called only while the registry is idle.
#pragma once

#include "cluster/coordinator/epochs/epoch.hpp"
#include "cluster/coordinator/epochs/launcher.hpp"
#include "cluster/coordinator/facts/disk_room.hpp"
#include "cluster/coordinator/history/history_reader.hpp"
#include "cluster/coordinator/history/manifest_writer.hpp"
#include "cluster/coordinator/upkeep/garbage_collector.hpp"
#include "cluster/coordinator/upkeep/reconciler.hpp"

namespace halo {

class EpochJob;

inline constexpr const char* repaired_metadata =
    "the metadata was out of date, and was repaired from the nodes' metadata files";

/// What a job may ask of the RunScheduler.
class EpochControl {
 public:
  /// Null unless an epoch of that job is running. The rest are only for that job.
  virtual Epoch* epoch_of(const EpochJob& job) = 0;
  /// Those whose loss ends the epoch. A job that changes the nodes of its epoch changes these too.
  virtual Sessions& nodes() = 0;
  virtual void end_epoch() = 0;
  /// Ends it too, and gives up what it has not stored.
  virtual void fault(const std::string& text) = 0;

 protected:
  ~EpochControl() = default;
};

struct JobContext {
  const Services& services;
  Registry& registry;
  Membership& membership;
  ReplicaIndex& replica_index;
  const MetadataFileReplicator& replicator;
  Reconciler& reconciler;
  GarbageCollector& collector;
  LinkGraph& links;
  EpochControl& control;
  std::function<void()> changed;
};

class EpochJob {
 public:
  /// Does what needs no nodes. Returns whether the job wants them, or wants to keep them.
  virtual bool prepare() = 0;

  /// The job has acted on the verdict, but for its launch.
  virtual Launcher::Verdict consider_launch() = 0;
  /// Adds to the edit of the metadata that begins the epoch.
  virtual void metadata_launch(Metadata& /*metadata*/, uint64_t /*step*/, const std::string& /*rollback*/) {}
  /// Words for the log, to follow "epoch 7".
  virtual std::string describe_launch(const Launch& launch) = 0;
  /// What its epochs compute.
  virtual const RunMetadata& run() = 0;

  /// Whether the run's plug-in is known to give the bits of an earlier release's steps that it repeats.
  virtual bool repeats_earlier_release() const { return false; }

  /// Called also while the metadata is being changed. No node of the epoch has been lost.
  virtual void watch_members(Epoch& epoch) { end_if_held_up_by_draining_nodes(epoch); }
  virtual void steer(Epoch& /*epoch*/) {}
  /// The job must release or end the epoch, now or later.
  virtual void take(Epoch& epoch, StoredState state) = 0;
  /// Goes on with a state that it has taken. Returns whether that is holding the epoch up.
  virtual bool commit_taken(Epoch& /*epoch*/) { return false; }

  /// A mapping epoch has done its work, and is about to end.
  void take_map(const Epoch& epoch) { launcher_.note_map(epoch.first_step(), *epoch.map()); }

  /// The epoch is about to end, of fault that `reporter` has seen.
  virtual void note_fault(const Epoch& epoch, const std::string& reporter, const wire::FaultReport& report);
  virtual void epoch_ends(const Epoch& epoch) = 0;
  /// Between epochs: any run of the metadata is about to be replaced.
  virtual void start_afresh() = 0;

  const Launcher& launcher() const { return launcher_; }
  Reconciler& reconciler() { return reconciler_; }
  /// Those whose load of the model keeps the job's epoch from its first step.
  std::vector<const Member*> nodes_in_setup();

 protected:
  explicit EpochJob(const JobContext& context);
  ~EpochJob() = default;

  Epoch* epoch() const { return control_.epoch_of(*this); }
  const StoredState* unannounced_checkpoint() const {
    return unannounced_checkpoint_ ? &*unannounced_checkpoint_ : nullptr;
  }
  /// The epoch has stored that step, which is dealt with. Ends the epoch if it halts there, and returns
  /// whether.
  bool end_if_halted(Epoch& epoch, uint64_t step);
  /// Ends an epoch that has long waited only for the `setup` of nodes whose drain began in it, retires those,
  /// and returns whether.
  bool end_if_held_up_by_draining_nodes(const Epoch& epoch);

  const Services& services_;
  Registry& registry_;
  Membership& membership_;
  ReplicaIndex& replica_index_;
  Reconciler& reconciler_;
  GarbageCollector& collector_;
  EpochControl& control_;
  const std::function<void()>& changed_;

  Launcher launcher_;
  const DiskRoom disks_{registry_, membership_, replica_index_};
  HistoryReader history_{services_, replica_index_, changed_};
  std::optional<ManifestWriter> manifest_writer_;  ///< of a save that has been recomputed
  std::optional<StoredState>
      unannounced_checkpoint_;  ///< a stored state that the metadata does not list, to go on from
  std::string fatal_;           ///< why another epoch would be of no use
  std::optional<Duration> awaits_draining_nodes_since_;
};

}  // namespace halo
