// The coordinator's side of one epoch: reports in, plans out, and now and then a state that is on disk.
//
// At most one save is planned or under way at a time, which bounds every node's memory. Steps go on
// beside it, up to the step before the next save. A save keeps the nodes and replicas that it was planned
// with.
//
// Plans run tens of steps ahead. So an epoch that is to halt first *withdraws* the steps that no node has
// begun: each node stops, and says how far it is. The step after the furthest is then saved.
#pragma once

#include <functional>
#include <optional>

#include "agents/feedback.hpp"
#include "cluster/coordinator/epochs/balance_control.hpp"
#include "cluster/coordinator/epochs/launch.hpp"
#include "cluster/coordinator/epochs/run_ahead_window.hpp"
#include "cluster/coordinator/epochs/save_cost.hpp"
#include "cluster/coordinator/epochs/save_schedule.hpp"

namespace halo {

class Epoch {
 public:
  /// Sends Begin down the tree. `changed` is called when there is news below, and must not destroy this.
  Epoch(const Services& services, const RunMetadata& run, uint64_t number, Launch launch,
        std::function<void()> changed);

  uint64_t number() const { return number_; }
  /// The last step that every node has reached; nothing until all have the first state.
  std::optional<uint64_t> reached_step() const { return reached_step_; }
  /// About what all copies of a save of that step would take.
  uint64_t save_bytes() const { return static_cast<uint64_t>(save_cost_.bytes() * topology_->copies()); }
  Duration last_progress() const { return last_progress_; }
  /// Unlike that, it does not count the progress of saves.
  Duration last_step_time() const { return last_step_time_; }
  /// These two are for the save that is under way, or else for the next.
  const ReplicasPtr& replicas() const { return save_ ? save_->replicas : replicas_; }
  Redundancy redundancy() const {
    return {(save_ ? save_->topology : topology_)->copies(), shares_machines_};
  }
  void note_speeds(SpeedMemory& memory) const;
  const SaveSchedule& schedule() const { return schedule_; }
  /// See SingleSteps.
  bool is_holding() const { return is_holding_; }
  const std::string& hold_reason() const { return single_steps_->hold_reason; }
  bool sends_to(const Address& node) const;

  void receive(const wire::Report& report);
  /// Set when the epoch cannot go on.
  const std::optional<wire::FaultReport>& fault() const { return fault_; }
  /// The epoch fails of it once every earlier step has been reached, and saved if it was to be. So the
  /// outcome of a faulty model does not depend on which node was ahead.
  void note_mistake(const wire::FaultReport& mistake);
  /// Set if the epoch is halting for lack of memory.
  const std::optional<Shortage>& shortage() const { return shortage_; }
  uint64_t first_step() const { return first_step_; }
  /// Of the state that it has reached, on all nodes.
  double memory_bytes() const { return memory_bytes_; }
  /// Of a mapping epoch, once every node has reported. Otherwise null.
  const Loads* map() const { return unmapped_nodes_ == 0U ? &map_ : nullptr; }

  /// The step of a save that the nodes have yet to store, if no step can be made until they have.
  std::optional<uint64_t> awaited_save() const {
    const bool waits = save_ && save_->reached && reached_step_ == planned_step_;
    return waits ? std::optional(save_->step) : std::nullopt;
  }
  /// Gives out, once, a state whose every shard is synced. No other is planned until `release`.
  std::optional<StoredState> take_stored();
  /// The next save avoids the members that have become last resorts.
  void release(const Membership& membership);
  /// Until `has_room` it plans no save, but for one of its first state.
  bool awaits_room() const { return awaits_room_; }
  void has_room(const Membership& membership);
  /// An epoch that follows a failed save stores no unannounced checkpoint. This ends that, if the disks have
  /// ample room by now, and returns whether it has.
  bool forgets_failed_save(const Membership& membership);

  /// While a save is wanted, the next step that is planned is saved.
  void want_save(bool wanted) { wants_save_ = wanted; }
  /// Saves as soon as it can, and goes no further.
  void halt();
  /// The same for a run that the next epoch takes up at once, so the save need not be announced.
  void halt_to_change_nodes();
  bool halts_at(uint64_t step) const { return final_step_ == step && (halting_ || step == pause_step_); }
  /// Returns false if the nodes may already be past it.
  bool set_last_step(uint64_t step);

  // Nodes join and leave by the rest, which is in epoch_nodes.cpp. See resizer.hpp.
  const Topology& topology() const { return *topology_; }
  /// By place.
  std::vector<std::string> node_names() const;
  /// Says whether any nodes are waiting to join. While some are, it works towards `can_add_nodes`.
  void expect_newcomers(bool any);
  bool expects_newcomers() const { return unannounced_checkpoint_from_.has_value(); }
  bool can_add_nodes() const;
  /// These nodes are to give up their space, and no others. Later saves put no copy on them.
  void vacate(const std::set<std::string>& names, bool hurried = false);
  bool vacates(const std::string& name) const;
  /// Whether that waits, because the others lack the memory.
  bool lacks_room_to_vacate() const { return balance_control_.lacks_room(); }
  bool fits_staying_nodes() const {
    return memory_bytes_ <= comfortable_fill * balance_control_.staying_room();
  }
  bool has_resized() const { return balance_control_.has_resized(); }
  /// Those that have given it up, if they can be removed now.
  std::vector<std::string> vacated_nodes() const;
  /// Whether all that those have recorded is stored. If not, it plans a save.
  bool has_rows_of(const std::vector<std::string>& vacated);
  /// `team` has the present nodes and then new ones, or lacks some that are vacated.
  void change_nodes(Team team);
  /// Gives out, once, the removed nodes on which nothing depends any longer, and has the others hang up on
  /// them.
  std::vector<std::string> take_departed();

 private:
  struct Save {
    uint64_t step = 0;
    TopologyPtr topology;
    ReplicasPtr replicas;
    NodeIndex globals_node = 0;
    uint32_t missing_parts = 0;
    std::optional<Duration> reached;
    std::optional<double> seconds;  ///< once it has been given out
    StoredState state;
  };

  struct Withdrawal {
    uint64_t planned_step = 0;  ///< until then; the nodes have the moments up to it
    uint64_t begun_step = 0;    ///< by the furthest node that has answered
    uint32_t missing_answers = 0;
  };

  void enter(const StepTotal& step);
  void add_part(const wire::Report::SavePart& part);
  void hold();
  void add_to_map(const wire::Report::LoadReport& part);
  void feed_back(const StepTotal& step);
  uint64_t look_ahead(uint64_t step);
  void add_feedback(wire::Plan& plan);
  void check_memory(const wire::StepSum& sum);
  Duration time_of_planned_step() const;
  uint64_t step_to_plan() const;
  bool can_withdraw_steps() const;
  void add_begun_step(uint64_t step);
  void plan_steps(wire::Plan& plan);
  wire::Plan next_plan();
  wire::Plan plan_of_no_steps() const;
  void plan_save(wire::Plan& plan, uint64_t step);
  std::vector<uint32_t> places_without_copies() const;
  uint64_t disk_room_bytes() const;
  bool has_ample_room() const { return disk_room_bytes() >= 4 * save_bytes(); }
  void look_at_disks(const Membership& membership);
  void extend();
  void send_down(wire::Plan plan, const Topology& tree, const Topology* next = nullptr);
  bool can_change_nodes() const;
  bool holds_at(uint64_t step) const {
    return single_steps_ && single_steps_->hold != Duration() && step + 1 == single_steps_->last_step;
  }
  bool needs_unannounced_checkpoint() const {
    return unannounced_checkpoint_from_ && stored_step_ < *unannounced_checkpoint_from_;
  }
  void give_up(wire::FaultReport::Kind kind, const std::string& text);

  const Services& services_;
  const uint64_t run_;
  const uint64_t number_;
  const ModelPtr model_;
  const bool shares_machines_, names_interval_;
  TopologyPtr topology_;
  TopologyPtr earlier_;       ///< the one before, until nothing can come up its tree
  ReplicasPtr replicas_;      ///< those of topology_, with the latest news of last resorts
  wire::Begin begin_;         ///< what is the same for every node that joins
  double memory_budget_ = 0;  ///< of all nodes
  double memory_bytes_ = 0;
  std::function<void()> changed_;

  StepMerger merger_;
  Ledger ledger_;
  RunAheadWindow run_ahead_window_;
  SaveCost save_cost_;
  SaveSchedule schedule_;
  std::vector<Shard> last_shards_;  ///< of the last save
  BalanceControl balance_control_;

  std::optional<Feedback> feedback_;  ///< once the first state's global values are known
  std::deque<Moment> moments_;        ///< of the steps after the planned one
  Bytes globals_;                     ///< of the save, until a plan takes them
  const uint64_t may_end_after_;
  const std::optional<SingleSteps> single_steps_;
  bool is_holding_ = false;
  std::optional<uint64_t> end_step_;  ///< that the model has chosen

  uint64_t plans_ = 0;
  uint64_t planned_step_;
  uint64_t final_step_;     ///< the last step, or the one to halt at once that is planned
  uint64_t torn_off_step_;  ///< the ledger has rows only of later steps, once the planned saves are made
  uint64_t hurry_step_ = 0;
  std::optional<uint64_t> reached_step_;
  const uint64_t first_step_;
  Duration last_progress_;
  Duration last_step_time_ = last_progress_;
  std::optional<Save> save_;
  uint64_t stored_step_ = first_step_;  ///< of the last save that was released
  std::optional<uint64_t>
      unannounced_checkpoint_from_;   ///< newcomers are waiting for a save of this step or a later one
  std::vector<std::string> vacated_;  ///< these nodes have recorded nothing after `vacated_step_`
  uint64_t vacated_step_ = 0;
  std::optional<uint64_t> held_from_;  ///< the first step of the last segment, if every node holds its part
  bool halting_ = false, wants_save_ = false;
  bool halts_unannounced_ = false;
  std::optional<Withdrawal> withdrawal_;
  bool holds_nodes_ = false;  ///< the last plan did, for that
  const uint64_t pause_step_;
  uint64_t crash_step_ = UINT64_MAX;  ///< the model has crashed in it before, so earlier saves must end first
  bool awaits_room_;
  bool follows_failed_save_;
  std::vector<uint32_t> places_;  ///< for the next save: see wire::Plan
  std::optional<Shortage> shortage_;
  std::optional<uint32_t> unmapped_nodes_;  ///< if it only maps
  Loads map_;
  std::optional<wire::FaultReport> mistake_;  ///< the earliest
  std::optional<wire::FaultReport> fault_;
  Lifetime lifetime_;
};

}  // namespace halo
