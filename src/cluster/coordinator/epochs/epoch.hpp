// The coordinator's side of one epoch: reports in, plans out, and now and then a state that is on disk.
//
// This class hands each report to the parts that decide, and sends what they have planned:
//
//   Roster          which nodes step, and which are on the way in or out
//   StepPlanner     how far they may go, and at which steps they save
//   SaveTracker     the save that is under way, and the disks for the next
//   FeedbackRelay   what rules read of the observables
//   BalanceControl  where the cuts are
//   Ledger          whether the agents add up
#pragma once

#include <functional>
#include <optional>

#include "cluster/coordinator/epochs/balance_control.hpp"
#include "cluster/coordinator/epochs/step_planner.hpp"

namespace halo {

class Epoch {
 public:
  /// Sends Begin down the tree. `changed` is called when there is news below, and must not destroy this.
  Epoch(const Services& services, const RunMetadata& run, uint64_t number, Launch launch,
        std::function<void()> changed);

  uint64_t number() const { return number_; }
  const Roster& roster() const { return roster_; }
  const StepPlanner& planner() const { return planner_; }
  const SaveTracker& saves() const { return saves_; }

  uint64_t first_step() const { return first_step_; }
  /// By all nodes. Nothing until they have their first state, or while adopted ones report steps of long ago.
  std::optional<uint64_t> reached_step() const {
    return planner_.reached_step() > last_rationed_step_ ? planner_.reached_step() : std::nullopt;
  }
  /// Of the state that it has reached, on all nodes.
  double memory_bytes() const { return memory_bytes_; }
  /// That the mean node has lately sent. Nothing until some steps have been made.
  std::optional<double> halo_bytes_a_second() const;
  Duration last_progress() const { return last_progress_; }
  /// Unlike that, it does not count the progress of saves.
  Duration last_step_time() const { return last_step_time_; }
  /// What the nodes are doing, if they have long been working towards their first state. Otherwise empty.
  std::string why_no_state_yet() const;
  void note_speeds(SpeedMemory& memory) const;
  const Loads& loads() const { return balance_control_.balancer().loads(); }

  void receive(const wire::Report& report);
  /// Set when the epoch cannot go on.
  const std::optional<wire::FaultReport>& fault() const { return fault_; }
  /// The epoch fails of it once the planner `has_come_to_mistake`.
  void note_mistake(const wire::FaultReport& mistake);
  /// Set if the epoch is halting for lack of memory.
  const std::optional<Shortage>& shortage() const { return shortage_; }
  /// Of a mapping epoch, once every node has reported. Otherwise null.
  const Loads* map() const { return unmapped_nodes_ == 0U ? &map_ : nullptr; }

  /// The step of a save that the nodes have yet to store, if no step can be made until they have.
  std::optional<uint64_t> awaited_save() const;
  /// Gives out, once, a state whose every shard is synced. No other is planned until `release`.
  std::optional<StoredState> take_stored();
  void release(const Membership& membership);
  /// For these two, see SaveTracker.
  void has_room(const Membership& membership);
  void look_at_disks(const Membership& membership) { saves_.look_at_disks(membership, memory_bytes_); }

  /// While a save is wanted, the next step that is planned is saved.
  void want_save(bool wanted) { planner_.want_save(wanted); }
  /// Saves as soon as it can, and goes no further.
  void halt();
  /// The same for a run that the next epoch takes up at once, so the save need not be announced.
  void halt_to_change_nodes();
  /// Returns false if the nodes may already be past it.
  bool set_last_step(uint64_t step);
  /// Whether a new coordinator could adopt the steppers, as far as the plans tell. See adoption.hpp.
  bool can_be_adopted() const;

  // Nodes join and leave by the rest. See resizer.hpp.
  /// Says whether any nodes are waiting to join. While some are, it works towards `can_add_nodes`.
  void expect_newcomers(bool any);
  bool can_add_nodes() const;
  /// These nodes are to give up their space, and no others. Later saves put no copy on them, nor on those
  /// that are to go `with_space`.
  void vacate(const std::set<std::string>& names, bool hurried = false,
              const std::set<std::string>& with_space = {});
  void note_deadlines(bool any) { roster_.note_deadlines(any); }
  /// Whether the changes of layout that are planned leave the node nothing, and the step in which they end.
  bool plans_no_space_for(const std::string& name) const;
  uint64_t last_move() const { return balance_control_.last_step(); }
  /// Whether that waits, because the others lack the memory.
  bool lacks_room_to_vacate() const { return balance_control_.lacks_room(); }
  bool fits_staying_nodes() const {
    return memory_bytes_ <= comfortable_fill * balance_control_.staying_room();
  }
  bool has_resized() const { return balance_control_.has_resized(); }
  /// Those that have given it up, if they can be removed now.
  std::vector<std::string> vacated_nodes() const;
  /// Whether all that those have recorded is stored, and no checkpoint needs them. If not, it plans a save.
  bool has_rows_of(const std::vector<std::string>& vacated);
  /// For these three, see HandOvers.
  StepperId add_heir(const std::string& of_node, const Replica& heir);
  void dismiss_heir(StepperId heir);
  void note_failure(const wire::HeirFailure& failure) { roster_.hand_overs().note_failure(failure); }
  bool can_take_over(const HandOver& hand_over) const;
  /// `team` has the present nodes and then new ones, or lacks some that are vacated, or has heirs in their
  /// nodes' places.
  void change_nodes(Team team);
  /// Gives out, once, the removed nodes on which nothing depends any longer, and has the others hang up on
  /// them.
  std::vector<std::string> take_departed();

 private:
  void begin(const RunMetadata& run, const Launch& launch);
  wire::Begin common_begin() const;
  void enter(const StepTotal& step);
  void rest();
  void add_to_map(const wire::Report::LoadReport& part);
  void check_memory(const wire::StepSum& sum);
  bool can_change_nodes() const;
  bool allow_reports();
  bool add_news(wire::Plan& plan);
  void extend();
  void stamp(wire::Plan& plan);
  void send_down(wire::Plan plan, const Topology& tree, const Topology* next = nullptr);
  void give_up(wire::FaultReport fault);

  const Services& services_;
  const uint64_t number_, first_step_;
  const ModelPtr model_;
  const wire::Begin begin_;  ///< what is the same for every node that joins, at whatever step
  const std::function<void()> changed_;
  const std::string opening_;       ///< how the nodes come by their first state
  const Duration tell_of_opening_;  ///< from then on

  Roster roster_;
  SaveTracker saves_;
  FeedbackRelay feedback_;
  StepPlanner planner_;
  BalanceControl balance_control_;
  StepMerger merger_;
  Ledger ledger_;

  uint64_t plans_ = 0;                          ///< that have been sent
  uint64_t adopted_step_ = 0;                   ///< through which earlier epochs had planned
  std::optional<uint64_t> reports_through_;     ///< see wire::Plan
  std::optional<uint64_t> last_rationed_step_;  ///< its last value
  double memory_bytes_ = 0;
  double halo_bytes_ = 0;  ///< of a recent step, for each node
  Duration last_progress_;
  Duration last_step_time_ = last_progress_;
  std::optional<Shortage> shortage_;
  std::optional<uint32_t> unmapped_nodes_;  ///< if it only maps
  Loads map_;
  std::string mistake_;  ///< the earliest
  std::optional<wire::FaultReport> fault_;
  Lifetime lifetime_;
};

}  // namespace halo
