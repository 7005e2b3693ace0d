#include "cluster/coordinator/epochs/step_planner.hpp"

namespace halo {

StepPlanner::StepPlanner(const RunMetadata& run, const Launch& launch, const Roster& roster,
                         SaveTracker& saves, FeedbackRelay& feedback)
    : roster_(roster),
      saves_(saves),
      feedback_(feedback),
      window_(roster.topology()->size(), FaultRate::of(run, launch.opening.pages.costs).faults != 0),
      single_steps_(launch.single_steps.value_or(SingleSteps())),
      first_step_(launch.opening.step),
      pause_step_(launch.pause_step.value_or(UINT64_MAX)),
      planned_step_(launch.adoption ? launch.adoption->agenda().through_step() : first_step_),
      final_step_(std::min(run.definition().steps(), pause_step_)),
      pace_(launch.single_steps ? Pace::single : Pace::ahead) {
  for (const Death& death : run.deaths()) {
    if (death.cause() == Death::CRASHED) crash_step_ = std::min(crash_step_, death.step());
  }
}

bool StepPlanner::halts_at(uint64_t step) const {
  return final_step_ == step && (state_ != State::stepping || step == pause_step_);
}

void StepPlanner::reach(const wire::StepSum& sum, Duration now, bool is_pressed) {
  reached_step_ = sum.step();
  window_.set_nodes(roster_.topology_at(sum.step()).size());
  window_.note(sum, now, is_pressed);
  if (!is_resting()) pace_ = rests_at(sum.step()) ? Pace::resting : pace_when_awake();
}

bool StepPlanner::rests_at(uint64_t step) const {
  return single_steps_.rest != Duration() && step + 1 == single_steps_.last_step;
}

void StepPlanner::end_rest() { pace_ = pace_when_awake(); }

StepPlanner::Pace StepPlanner::pace_when_awake() const {
  return reached_step_ < single_steps_.last_step ? Pace::single : Pace::ahead;
}

bool StepPlanner::halt(SaveKind kind) {
  if (state_ != State::stepping) return false;
  state_ = State::halting;
  halt_kind_ = kind;
  return true;
}

bool StepPlanner::can_withdraw_steps() const {
  // Every node must answer. One that is restoring, is joining or has met a mistake is not stepping.
  if (!reached_step_ || roster_.earlier() || mistake_step_) return false;
  // The nodes keep the order for a save. If its step were withdrawn, that save would never end, and the
  // halt's own could not begin.
  const SaveTracker::Save* save = saves_.save();
  if (save && save->stage == SaveTracker::Save::Stage::planned) return false;
  return planned_step_ > *reached_step_ + 1;
}

void StepPlanner::add_begun_step(uint64_t step) {
  if (state_ != State::withdrawing || step > planned_step_)
    throw Corrupt("a node answered a withdrawal of steps that was not made");
  begun_step_ = std::max(begun_step_, step);
  if (--missing_answers_ != 0) return;
  planned_step_ = begun_step_;
  state_ = State::withdrawn;
}

bool StepPlanner::set_last_step(uint64_t step) {
  if (step <= planned_step_) return false;
  saves_.set_last_step(step);
  final_step_ = std::min({step, feedback_.end_step().value_or(step), pause_step_});
  return true;
}

bool StepPlanner::note_mistake(uint64_t step) {
  if (mistake_step_ && *mistake_step_ <= step) return false;
  mistake_step_ = step;
  return true;
}

bool StepPlanner::has_come_to_mistake() const {
  const SaveTracker::Save* save = saves_.save();
  return mistake_step_ && reached_step_ >= *mistake_step_ - 1 && (!save || save->step >= *mistake_step_);
}

/// A save that is planned now begins only then.
Duration StepPlanner::time_of_planned_step(Duration now) const {
  const auto steps = static_cast<double>(planned_step_ - reached_step_.value_or(planned_step_));
  return now + std::chrono::duration_cast<Duration>(steps * window_.time_between_steps());
}

uint64_t StepPlanner::step_to_plan() const {
  if (state_ != State::stepping) return final_step_;
  if (pace_ == Pace::ahead) return window_.through_step(reached_step_.value_or(first_step_), planned_step_);
  return pace_ == Pace::single && reached_step_ ? *reached_step_ + 1 : planned_step_;
}

/// Of the first step that is not planned yet.
SaveKind StepPlanner::kind_wanted_now(Duration now) const {
  const double seconds_left = static_cast<double>(final_step_ - planned_step_) *
                              std::max(window_.step_seconds(), seconds_of(window_.time_between_steps()));
  // Without a save before each rest, a run whose machines keep dying would go back, rest and die again for
  // ever (journal/holding-still.md).
  const SaveKind for_rest = rests_at(planned_step_ + 1) ? saves_.unnamed_kind() : SaveKind::none;
  return std::max({halt_kind_, wanted_, for_rest, saves_.wanted(time_of_planned_step(now), seconds_left)});
}

void StepPlanner::plan_steps(wire::Plan& plan, Duration now) {
  if (state_ != State::stepping) {
    const SaveTracker::Save* save = saves_.save();
    const bool ends_with_save = save && save->step == planned_step_ && save->kind == SaveKind::announced;
    final_step_ = std::min(final_step_, planned_step_ + (ends_with_save ? 0 : 1));
  }
  const SaveKind wanted = kind_wanted_now(now);
  const bool rests_next = rests_at(planned_step_ + 1);
  const uint64_t wanted_step = feedback_.look_ahead(std::min(step_to_plan(), final_step_));
  final_step_ = std::min(final_step_, feedback_.end_step().value_or(final_step_));

  while (planned_step_ < wanted_step) {
    const SaveTracker::Save* const busy = saves_.save();
    const uint64_t next_named = saves_.next_named_after(planned_step_);
    // A save that is merely wanted lets the steps go on until the last has ended. The one before a rest has
    // only that step, and further steps would add to rows that are too many.
    const bool saves_next = rests_next || (wanted != SaveKind::none && (!busy || saves_.has_too_many_rows()));
    const uint64_t next_save = saves_next ? planned_step_ + 1 : next_named;
    const uint64_t step = std::min(next_save, wanted_step);
    const bool saves = step == next_save || step == final_step_;
    // A crash takes its node's process away, with the save that is being written. The model would crash there
    // at every try, and a kept step before it would never be stored.
    const bool risks_save = busy && planned_step_ < crash_step_ && crash_step_ <= step;
    if (risks_save || (saves && (busy || saves_.awaits_room()))) {
      planned_step_ = (risks_save ? crash_step_ : step) - 1;
      hurry_step_ = busy ? busy->step : planned_step_;
      break;
    }
    if (saves) {
      const bool is_announced = wanted == SaveKind::announced || step == next_named ||
                                step == feedback_.end_step() || step == pause_step_;
      saves_.plan(plan, step, is_announced ? SaveKind::announced : SaveKind::checkpoint,
                  time_of_planned_step(now), window_.step_seconds(), /*is_last=*/step == final_step_);
    }
    planned_step_ = step;
  }
  // Saves are paced so as not to slow the steps, which is of no use where none follows.
  if (planned_step_ == final_step_ || mistake_step_ || rests_at(planned_step_)) hurry_step_ = planned_step_;
  if (saves_.save() && roster_.hurries_saves()) hurry_step_ = std::max(hurry_step_, saves_.save()->step);
}

bool StepPlanner::extend(wire::Plan& plan, Duration now) {
  const auto before = std::tuple(state_, planned_step_, hurry_step_);
  if (state_ == State::halting && can_withdraw_steps()) {
    state_ = State::withdrawing;
    begun_step_ = *reached_step_ + 1;
    missing_answers_ = roster_.topology()->size();
  }
  if (state_ == State::withdrawn) state_ = State::finishing;
  if (state_ != State::withdrawing) plan_steps(plan, now);

  plan.MergeFrom(plan_of_no_steps());
  plan.set_withdraws_steps(state_ == State::withdrawing);
  if (reached_step_) plan.set_reached_step(*reached_step_);
  feedback_.add_to(plan);
  return before != std::tuple(state_, planned_step_, hurry_step_) || !plan.globals().empty();
}

wire::Plan StepPlanner::plan_of_no_steps() const {
  wire::Plan plan;
  plan.set_through_step(planned_step_);
  plan.set_hurry_step(hurry_step_);
  return plan;
}

}  // namespace halo
