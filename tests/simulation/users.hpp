// The people at the cluster: one who submits and steers the run, and two or more who watch it from other
// nodes.
#pragma once

#include "submitters.hpp"

namespace halo::simulation {

class Users {
 public:
  Users(const Scenario& scenario, Cluster& cluster, const Truth& truth, Findings& findings);

  /// Whether all watchers have heard that the run is done, with any extension.
  bool are_satisfied() const;

  /// A watcher goes on from where it was; the submitter, not knowing what became of it, submits again.
  void restart_a_client();
  /// Who must be told the whole history.
  void add_watcher();
  void stop_and_resume();
  void abandon_an_upload() { submitters_.abandon_an_upload(); }
  /// Extends the finished run by `encore_steps`.
  void ask_for_encore() { last_step_ += encore_steps; }
  void drain(const sim::Machine& machine, std::optional<double> seconds_left = {});
  /// As `halo cluster recover` does.
  void declare_gone(const sim::Machine& machine);
  /// Forgets the uploads that were cut short together with a store, whose files only an operator may delete.
  /// Returns whether there were any.
  bool forget_inherited_uploads();
  bool has_run() const { return run_ != 0; }
  size_t saved_steps() const { return history_.size(); }
  size_t drains() const { return drains_; }
  bool has_drained(const sim::Machine& machine) const { return drained_.contains(&machine); }

  /// Reads every copy of all that is kept back through a new client, and compares the digests.
  /// Waits until so many machines have joined, since nothing else would read the copies of the others.
  void verify(size_t machines, std::function<void()> done);

 private:
  struct Check {
    std::vector<Shard> shards;
    ModelPtr model;  ///< null for blobs
    uint64_t step = 0;
  };

  void accepted(uint64_t run);
  void steer();
  void supply_model_if_asked(const RunStatus& status);
  void try_to_verify(std::function<void()> done);
  void verify_with_all_manifests(Client& client, const RunCatalogue& catalogue, std::function<void()> done);
  void verify_each(Client& client, const ReplicasPtr& replicas, std::vector<Check> checks,
                   std::function<void()> done);

  const Scenario& scenario_;
  Cluster& cluster_;
  const Truth& truth_;
  Findings& findings_;
  std::vector<uint64_t> history_;
  std::deque<Watcher> watchers_;
  sim::Machine& rescuer_;
  sim::Machine& verifier_;
  Client& steering_;
  uint64_t last_step_;
  uint64_t run_ = 0;
  bool wants_stop_ = false;
  size_t drains_ = 0;
  std::set<const sim::Machine*> drained_;  ///< or asked to be
  size_t machines_to_verify_ = 0;
  CheckpointStore::JobPtr verification_;
  Duration supply_model_after_{};
  Submitters submitters_;
};

}  // namespace halo::simulation
