// Runs epochs, one at a time, for whichever job needs the nodes.
//
//   free ---- a job's Launcher finds that it can begin ----> committing the epoch's number
//     ^                                                                  |
//     '---- a fault, or the job ends the epoch <---- running <-----------'
//
// All that epochs have in common is here: beginning one, handing its stored states to the job, and ending it
// at the first fault. What is computed, and what becomes of those states, is the job's: see
// jobs/epoch_job.hpp. The active run yields to the replay job between epochs.
#pragma once

#include "cluster/coordinator/epochs/stall_watch.hpp"
#include "cluster/coordinator/history/segment_lister.hpp"
#include "cluster/coordinator/jobs/run_job.hpp"
#include "cluster/coordinator/suspects/disputes.hpp"
#include "cluster/coordinator/suspects/slow_nodes.hpp"

namespace halo {

class RunScheduler final : EpochControl {
 public:
  RunScheduler(const Services& services, Registry& registry, Membership& membership,
               ReplicaIndex& replica_index, const MetadataFileReplicator& replicator, Reconciler& reconciler,
               GarbageCollector& collector, std::function<void()> changed);

  RunJob& run_job() { return run_job_; }
  const RunJob& run_job() const { return run_job_; }
  ReplayJob& replay_job() { return replay_job_; }

  /// Whether this node cannot load a model that is needed, and another can, or may itself be the cause of
  /// faults that keep coming back.
  bool needs_other_coordinator() const;
  /// See Blame::few_damaging_nodes.
  std::set<std::string> damaging_nodes() const;

  /// Does whatever is due. Call it after every change, and at every tick.
  void advance();

  /// The metadata is about to be repaired. Ends any epoch, and has the jobs drop all that they knew of the
  /// runs.
  void start_afresh();

  void receive(const wire::Report& report);
  void faulty(const Member& member);
  void broken(const Address& peer);

 private:
  void advance(EpochJob& job);
  void pass_unknown_epochs();
  void launch(EpochJob& job);
  void supervise();
  void drop(const StoredState& checkpoint);
  void end_epoch(bool holds_steppers);
  void watch_members();
  void watch_speeds();
  void test_links_if_calls_failed();
  void fault(const std::string& reporter, const wire::FaultReport& report);

  Epoch* epoch_of(const EpochJob& job) override { return job_ == &job ? &*epoch_ : nullptr; }
  Sessions& nodes() override { return nodes_; }
  void end_epoch() override { end_epoch(/*holds_steppers=*/false); }
  void fault(const std::string& text) override { fault(context_.services.name, passing_fault(text)); }

  LinkGraph links_;
  const JobContext context_;
  ReplayJob replay_job_;
  RunJob run_job_;

  EpochJob* job_ = nullptr;  ///< whose epoch is running
  std::optional<Epoch> epoch_;
  std::optional<SegmentLister> lister_;  ///< has a stored state that the job has yet to take
  Sessions nodes_;
  uint64_t membership_version_ = 0;
  uint64_t unanswered_calls_ = 0;  ///< in this epoch, at its last save
  StallWatch stall_watch_;
  Disputes disputes_{context_.registry, context_.membership};
  SlowNodes slow_nodes_{context_.membership.suspects()};
  Duration next_look_at_speeds_{};
};

}  // namespace halo
