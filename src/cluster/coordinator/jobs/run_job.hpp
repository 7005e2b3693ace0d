// The job of stepping the active run, and of announcing the steps that it saves.
//
// After a fault the next epoch adopts the running steppers (epochs/adoption.hpp). If it cannot, it starts
// from the last saved step, or from a later *unannounced checkpoint*: a stored state that is not announced,
// and lives in this coordinator's memory. Those are stored while a lost saved step is being recomputed. A run
// that names its save interval also stores them before nodes join, and regularly once it has had a fault. One
// stays until it is superseded, cannot be restored, or is in the way.
//
// Nodes join and leave while the epoch runs (epochs/resizer.hpp). A coordinator that keeps being stopped
// saves and ends the epoch, and so does a drain that would miss its deadline.
#pragma once

#include <set>

#include "cluster/coordinator/epochs/resizer.hpp"
#include "cluster/coordinator/history/announcer.hpp"
#include "cluster/coordinator/jobs/replay_job.hpp"

namespace halo {

class RunJob final : public EpochJob {
 public:
  RunJob(const JobContext& context, ReplayJob& replay_job);

  /// The run stops once it has saved the step that it has reached, which it computes again after a fault.
  /// Only `at_once` gives steps up. The run lists `order` when it ends. Returns that step, if it is known.
  std::optional<uint64_t> request_stop(uint64_t order, const wire::Request::Stop& stop);
  /// For a resume. A client that still waits for its stop asks again.
  void drop_stops();
  void note_death(const Member& member);

  /// The provisional step, if an epoch has one.
  std::optional<uint64_t> step() const { return epoch() ? epoch()->reached_step() : std::nullopt; }
  /// Why the run is not stepping, unless that will pass in a moment.
  const std::string& waiting() const {
    return epoch() && epoch()->planner().is_resting() ? epoch()->planner().single_steps().rest_reason
                                                      : waiting_;
  }
  /// The same, or else a restore, a replay or a save that has long held the steps up.
  std::string reason() const;
  std::string why_left_out(const std::string& node) const { return launcher_.why_left_out(node); }
  /// Whether the node has a region, or may be restored from although no saved step needs it.
  bool needs(const Member& member) const;
  /// Whether a leaving node keeps its region, because the others lack the memory.
  bool needs_memory_of(const Member& draining_node) const;
  bool waits_for_machines() const { return !epoch() && launcher_.waits_for_nodes(); }
  Reconciler::Pace pace_of_repairs() const;
  /// Whether the run waits for the coordinator to load its model.
  bool is_in_own_setup() const;
  /// Whether this node's stops or its slow link hold the run up even without a region.
  bool is_too_slow_to_coordinate() const;
  /// Whether another coordinator could take over with no work lost.
  bool is_at_rest() const;

 private:
  static constexpr Duration time_for_deletions = 10s;

  void note_room(RunMetadata& run) const;
  double room_bytes() const;
  uint32_t staying_nodes() const;
  void note_places(RunMetadata& run) const;
  struct DeletionWait {
    Duration until{}, next_look{};
  };

  bool prepare() override;
  Launcher::Verdict consider_launch() override;
  void metadata_launch(Metadata& metadata, uint64_t step, const std::string& rollback) override;
  std::string describe_launch(const Launch& launch) override;
  const RunMetadata& run() override { return *registry_.active_run(); }
  void watch_members(Epoch& epoch) override;
  void steer(Epoch& epoch) override;
  void take(Epoch& epoch, StoredState state) override;
  bool commit_taken(Epoch& epoch) override;
  void note_fault(const Epoch& epoch, const std::string& reporter, const wire::FaultReport& report) override;
  void epoch_ends(const Epoch& epoch) override;
  void start_afresh() override;

  void judge_deaths();
  bool is_held_up_by_slow_node(const Epoch& epoch);
  bool must_halt_for_drain(const Epoch& epoch);
  bool is_to_resign() const;
  bool saves_to_resign(const Epoch& epoch) const;
  bool makes_room();
  bool makes_room(Epoch& epoch);
  void give_up_previous_saves(uint64_t except_run = 0);
  bool gives_way_to_history();
  bool has_lost_last_save(const Epoch& epoch);
  void take_recomputed(Epoch& epoch, StoredState state);
  void commit_recomputed();
  bool awaits_deletions();
  void commit_event(Epoch& epoch);
  void after_save(uint64_t step, bool is_cramped = false);
  void release_after_deletions(Epoch& epoch);
  void end_latest_run(Metadata& metadata, RunPhase phase, const std::string& reason) const;
  void finish(RunPhase phase, const std::string& reason);
  void forget_run();
  void set_unannounced_checkpoint(std::optional<StoredState> state);
  bool gives_up_role() const;
  bool is_stopping() const { return !stop_orders_.empty(); }
  std::optional<uint64_t> step_owed_to_stop();
  bool may_stop();

  ReplayJob& replay_job_;
  const MetadataFileReplicator& replicator_;

  std::optional<Resizer> resizer_;  ///< of the running epoch
  bool members_changed_ = false;    ///< since the metadata counted them
  Duration next_look_at_drains_{};
  Duration next_look_at_room_{};
  Duration saved_at_{}, last_save_seen_{};
  bool owes_save_ = false;  ///< whatever its interval, since a machine that it needs is about to go
  std::optional<Announcer> announcer_;
  SaveId recomputed_;  ///< whose manifest is being written
  std::optional<DeletionWait> deletion_wait_;
  std::set<SaveId> making_way_;  ///< previous saves that were given up, and may still be on the disks
  Duration making_way_until_{};
  int failed_restores_ = 0, failed_saves_ = 0;  ///< since the unannounced checkpoint was stored
  /// What the checkpoints since the last announced step have shown of the disks.
  struct {
    uint64_t bytes = 0;           ///< of the last
    bool are_in_the_way = false;  ///< see note_fault
  } checkpoints_;
  uint64_t furthest_checkpoint_ = 0;  ///< the step of an unannounced one
  std::set<uint64_t> stop_orders_;
  std::optional<uint64_t> stop_step_;  ///< that an epoch had reached when the stop came
  bool stops_at_once_ = false;
  bool orderly_ = false;
  bool adopts_ = false;              ///< the launch that is beginning
  bool may_relaunch_ = false;        ///< once in a recovery, so that a trickle of nodes cannot hold it up
  bool save_failed_ = false;         ///< since the last launch
  Launcher::Suspicions suspicions_;  ///< of the launch that is beginning
  std::string waiting_;
  std::map<std::string, Death> deaths_;  ///< that the metadata lacks, by node

  std::optional<Duration> idle_since_;  ///< until an epoch has its first state
  CostSums delays_;                     ///< that no saved step has counted yet
  bool recovering_ = false;
  double share_of_forecast_ = 1;  ///< see SaveSchedule
};

}  // namespace halo
