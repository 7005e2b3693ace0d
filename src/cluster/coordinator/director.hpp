// Takes the active run from epoch to epoch, and commits what they store.
//
// An epoch ends at the first fault, and the next starts from the last saved step. When nodes join or
// leave in order, the epoch first stores the state that it has reached. If the run names its save
// interval, that state is only a *waypoint*: it is not announced, and lives in this coordinator's memory.
// So are the states stored while a lost saved step is being recomputed.
#pragma once

#include <optional>

#include "cluster/coordinator/history/announcer.hpp"
#include "cluster/coordinator/history/historian.hpp"
#include "cluster/coordinator/upkeep/repairer.hpp"

namespace halo {

class Director {
 public:
  Director(const Services& services, Registry& registry, Roster& roster, Custodian& custodian,
           Repairer& repairer, GarbageCollector& collector, Historian& historian,
           std::function<void()> changed);

  /// Does whatever is due. Call it after every change, and at every tick.
  void advance();

  void receive(const wire::Report& report);
  void troubled(const Member& member);
  void broken(const Address& peer);
  /// Of the active run. `at_once` gives up the steps since the last saved one.
  void request_stop(bool at_once);

  /// The active run's provisional step, if an epoch has one.
  std::optional<uint64_t> step() const { return epoch_ ? epoch_->reached_step() : std::nullopt; }
  /// Why the active run is not stepping, unless that will pass in a moment.
  const std::string& waiting() const { return waiting_; }
  std::string why_left_out(const std::string& node) const { return launcher_.why_left_out(node); }
  /// Whether the node has a region, or may be restored from although no saved step needs it.
  bool needs(const std::string& node) const;
  Repairer::Pace pace_of_repairs() const;
  /// Whether another coordinator could take over with no work lost.
  bool is_at_rest() const;

 private:
  void launch(const RunRecord& run);
  void supervise(const RunRecord& run);
  void watch_members(const RunRecord& run);
  bool gives_way_to_history(const RunRecord& run);
  void take(const RunRecord& run, StoredState state);
  void replace_save(const RunRecord& run, const StoredState& state);
  void commit_announcement();
  void after_save(uint64_t step);
  void note_shortage(const std::string& text);
  bool judge_deaths(const RunRecord& run);

  void fault(const std::string& reporter, const wire::Trouble& trouble);
  void fault(const std::string& text);
  void end_epoch();
  void finish(RunPhase phase, const std::string& reason);
  void forget_run();
  void set_waypoint(std::optional<StoredState> state);
  bool is_leaving() const;

  const Services& services_;
  Registry& registry_;
  Roster& roster_;
  Custodian& custodian_;
  Repairer& repairer_;
  GarbageCollector& collector_;
  Historian& historian_;
  std::function<void()> changed_;
  Launcher launcher_;

  std::optional<Epoch> epoch_;
  Enrolments nodes_;
  uint64_t roster_version_ = 0;
  Duration next_look_at_crew_{};
  StallWatch stall_watch_;
  std::optional<Announcer> announcer_;
  std::optional<StoredState> waypoint_;

  bool stop_requested_ = false;
  bool orderly_ = false;
  std::string waiting_;
  std::string fatal_;
  std::map<std::string, Death> deaths_;  ///< that the record lacks, by node

  std::optional<Duration> idle_since_;  ///< until an epoch has its first state
  CostSums delays_;                     ///< that no saved step has counted yet
  bool recovering_ = false;
};

}  // namespace halo
