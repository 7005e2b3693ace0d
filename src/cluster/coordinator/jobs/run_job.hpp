// The job of stepping the active run, and of announcing the steps that it saves.
//
// After a fault the next epoch starts from the last saved step. When nodes join or leave in order, the epoch
// first stores the state that it has reached. If the run names its save interval, that state is only a
// *waypoint*: it is not announced, and lives in this coordinator's memory. So are the states stored while a
// lost saved step is being recomputed.
#pragma once

#include "cluster/coordinator/history/announcer.hpp"
#include "cluster/coordinator/jobs/historian.hpp"

namespace halo {

class RunJob final : public Job {
 public:
  RunJob(const JobContext& context, Historian& historian);

  /// `at_once` gives up the steps since the last saved one.
  void request_stop(bool at_once);
  void note_death(const Member& member);

  /// The provisional step, if an epoch has one.
  std::optional<uint64_t> step() const { return epoch() ? epoch()->reached_step() : std::nullopt; }
  /// Why the run is not stepping, unless that will pass in a moment.
  const std::string& waiting() const { return waiting_; }
  std::string why_left_out(const std::string& node) const { return launcher_.why_left_out(node); }
  /// Whether the node has a region, or may be restored from although no saved step needs it.
  bool needs(const std::string& node) const;
  Repairer::Pace pace_of_repairs() const;
  /// Whether another coordinator could take over with no work lost.
  bool is_at_rest() const;

 private:
  bool prepare() override;
  Launcher::Verdict consider_launch() override;
  void record_launch(Record& record, uint64_t step, const std::string& rollback) override;
  std::string describe_launch(const Launch& launch) override;
  const RunRecord& run() override { return *registry_.active_run(); }
  void watch_members(Epoch& epoch) override;
  void steer(Epoch& epoch) override;
  void take(Epoch& epoch, StoredState state) override;
  bool commit_taken(Epoch& epoch) override;
  void note_fault(const Epoch& epoch, const std::string& reporter, const wire::Trouble& trouble) override;
  void epoch_ends(const Epoch& epoch) override;

  void judge_deaths();
  bool makes_room();
  bool gives_way_to_history();
  void replace_save(const StoredState& state);
  void commit_announcement(Epoch& epoch);
  void after_save(uint64_t step);
  void finish(RunPhase phase, const std::string& reason);
  void forget_run();
  void set_waypoint(std::optional<StoredState> state);
  bool is_leaving() const;

  Historian& historian_;
  Repairer& repairer_;
  Probation& probation_;

  Duration next_look_at_crew_{};
  std::optional<Announcer> announcer_;
  bool stop_requested_ = false;
  bool orderly_ = false;
  std::string waiting_;
  std::map<std::string, Death> deaths_;  ///< that the record lacks, by node

  std::optional<Duration> idle_since_;  ///< until an epoch has its first state
  CostSums delays_;                     ///< that no saved step has counted yet
  bool recovering_ = false;
};

}  // namespace halo
