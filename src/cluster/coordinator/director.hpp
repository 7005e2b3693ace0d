// Runs epochs, one at a time, for whichever job needs the nodes.
//
//   free ---- a job's Launcher finds that it can begin ----> committing the epoch's number
//     ^                                                                  |
//     '---- a fault, or the job ends the epoch <---- running <-----------'
//
// All that epochs have in common is here: beginning one, handing its stored states to the job, and ending it
// at the first fault. What is computed, and what becomes of those states, is the job's: see jobs/job.hpp.
// The active run yields to the historian between epochs.
#pragma once

#include "cluster/coordinator/epochs/stall_watch.hpp"
#include "cluster/coordinator/jobs/run_job.hpp"

namespace halo {

class Director final : EpochControl {
 public:
  Director(const Services& services, Registry& registry, Roster& roster, Custodian& custodian,
           const EntryReplicator& replicator, Repairer& repairer, GarbageCollector& collector,
           std::function<void()> changed);

  RunJob& run_job() { return run_job_; }
  const RunJob& run_job() const { return run_job_; }
  Historian& historian() { return historian_; }

  /// Whether this node cannot load a model that is needed, and another can, or may itself be the cause of
  /// faults that keep coming back.
  bool needs_other_coordinator() const;
  /// See Launcher::few_damaging_nodes.
  std::set<std::string> damaging_nodes() const;

  /// Does whatever is due. Call it after every change, and at every tick.
  void advance();

  /// The record is about to be repaired. Ends any epoch, and has the jobs drop all that they knew of the
  /// runs.
  void start_afresh();

  void receive(const wire::Report& report);
  void troubled(const Member& member);
  void broken(const Address& peer);

 private:
  void advance(Job& job);
  void pass_unknown_epochs();
  void launch(Job& job);
  void supervise();
  void watch_members();
  void test_links_if_calls_failed();
  void fault(const std::string& reporter, const wire::Trouble& trouble);

  Epoch* epoch_of(const Job& job) override { return job_ == &job ? &*epoch_ : nullptr; }
  Enrolments& nodes() override { return nodes_; }
  void end_epoch() override;
  void fault(const std::string& text) override { fault(context_.services.name, passing_trouble(text)); }

  Probation probation_;
  LinkGraph links_;
  const JobContext context_;
  Historian historian_;
  RunJob run_job_;

  Job* job_ = nullptr;  ///< whose epoch is running
  std::optional<Epoch> epoch_;
  Enrolments nodes_;
  uint64_t roster_version_ = 0;
  uint64_t unanswered_calls_ = 0;  ///< in this epoch, at its last save
  StallWatch stall_watch_;
};

}  // namespace halo
