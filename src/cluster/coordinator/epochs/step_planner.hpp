// Decides how far an epoch's nodes may go, and at which steps they save.
//
// What happens at a step is in the first plan that reaches it, so no node can have passed it. Steps go on
// beside a save, up to the step before the next.
//
// Plans run tens of steps ahead. So an epoch that is to halt first *withdraws* the steps that no node has
// begun: each node stops, and says how far it is. The step after the furthest is then saved.
//
//   stepping -- halt --> halting --> withdrawing -- all have answered --> withdrawn --> finishing
//
// An epoch that cannot withdraw its steps stays `halting`, and saves the step after those that are planned.
//
// The planner sends nothing, and knows neither the epoch's number nor the nodes' names.
#pragma once

#include <optional>

#include "cluster/coordinator/epochs/feedback_relay.hpp"
#include "cluster/coordinator/epochs/run_ahead_window.hpp"
#include "cluster/coordinator/epochs/save_tracker.hpp"

namespace halo {

class StepPlanner {
 public:
  enum class State : uint8_t {
    stepping,     ///< towards the run's last step
    halting,      ///< towards a save as soon as possible, with no step withdrawn
    withdrawing,  ///< the nodes stand still, and some have yet to say where
    withdrawn,    ///< all have said, and wait for the next plan
    finishing,    ///< that plan is made, and the next save is the last
  };

  /// The last three must outlive this.
  StepPlanner(const RunMetadata& run, const Launch& launch, const Roster& roster, SaveTracker& saves,
              FeedbackRelay& feedback);

  State state() const { return state_; }
  /// The last step that every node has reached; nothing until all have the first state.
  std::optional<uint64_t> reached_step() const { return reached_step_; }
  uint64_t planned_step() const { return planned_step_; }
  /// The run's last step, or the one to halt at once that is planned.
  uint64_t final_step() const { return final_step_; }
  /// Whether it means to plan further steps for as long as the run has any.
  bool goes_on() const { return state_ == State::stepping && !mistake_step_ && planned_step_ < final_step_; }
  bool halts_at(uint64_t step) const;
  const RunAheadWindow& window() const { return window_; }

  /// Takes every step's sum in turn. See RunAheadWindow::note.
  void reach(const wire::StepSum& sum, Duration now, bool is_pressed);
  /// Whether the step after `step` has to wait, after a save, for `end_rest`. See SingleSteps.
  bool rests_at(uint64_t step) const;
  bool is_resting() const { return pace_ == Pace::resting; }
  void end_rest();
  const SingleSteps& single_steps() const { return single_steps_; }

  /// While a save is wanted, the next step that is planned is announced.
  void want_save(bool wanted) { wanted_ = wanted ? SaveKind::announced : SaveKind::none; }
  /// Saves as soon as it can, and goes no further. Returns false, and does nothing, if it is halting already.
  bool halt(SaveKind kind);
  /// The save of the halt is to be announced, unless it is planned already.
  void announce_halt() { halt_kind_ = SaveKind::announced; }
  /// A node's answer to the withdrawal. Throws Corrupt.
  void add_begun_step(uint64_t step);
  /// Returns false if the nodes may already be past it.
  bool set_last_step(uint64_t step);
  /// A rule has failed in that step, on some node. Returns whether it is the earliest so far.
  bool note_mistake(uint64_t step);
  /// Whether every step before the mistake has been reached, and saved if it was to be. An epoch that failed
  /// sooner would keep other saves, and name another mistake, depending on which node was ahead.
  bool has_come_to_mistake() const;

  /// Plans what it can, into `plan`. Returns whether that tells the nodes anything new.
  bool extend(wire::Plan& plan, Duration now);
  /// One that allows what is planned, and no more.
  wire::Plan plan_of_no_steps() const;

 private:
  enum class Pace : uint8_t {
    ahead,    ///< by the run-ahead window
    single,   ///< a step is planned when all nodes have reached the one before
    resting,  ///< none is planned
  };

  Pace pace_when_awake() const;
  bool can_withdraw_steps() const;
  Duration time_of_planned_step(Duration now) const;
  uint64_t step_to_plan() const;
  SaveKind kind_wanted_now(Duration now) const;
  void plan_steps(wire::Plan& plan, Duration now);

  const Roster& roster_;
  SaveTracker& saves_;
  FeedbackRelay& feedback_;
  RunAheadWindow window_;
  const SingleSteps single_steps_;
  const uint64_t first_step_;
  const uint64_t pause_step_;         ///< see shortages.hpp
  uint64_t crash_step_ = UINT64_MAX;  ///< the first in which the model has crashed before
  std::optional<uint64_t> mistake_step_;

  std::optional<uint64_t> reached_step_;
  uint64_t planned_step_, final_step_;
  uint64_t hurry_step_ = 0;  ///< see wire::Plan

  State state_ = State::stepping;
  Pace pace_;
  SaveKind wanted_ = SaveKind::none, halt_kind_ = SaveKind::none;
  uint64_t begun_step_ = 0;       ///< while withdrawing: by the furthest node that has answered
  uint32_t missing_answers_ = 0;  ///< the same
};

}  // namespace halo
