// When a job's policy gives a run up, and submits the rest of it from an archive.
#include <algorithm>

#include "job/policy.hpp"

namespace halo::job {
namespace {

constexpr int most_fallbacks_on_one_step = 5;
/// The next run's first state takes the room of one and a half.
constexpr size_t least_kept_steps_to_clear = 3;

/// How long `is_so` has held, as of `time`.
Duration lasting(std::optional<Duration>& since, bool is_so, Duration time) {
  const Duration began = is_so ? since.value_or(time) : time;
  since = began;
  if (!is_so) since.reset();
  return time - began;
}

}  // namespace

void Policy::judge_own_run() {
  if (own_run_ == 0 || has_lost_run() || view_number_ < submitted_at_) return;
  const RunView* run = own_view();
  if (run != nullptr) {
    is_cramped_ |= may_fall_back() && run->lacks_room && run->kept_steps.size() >= least_kept_steps_to_clear;
    is_cramped_ &= !run->is_done;
    was_halted_ = !run->is_active && !run->is_done && !is_cramped_;
  }
  if (run == nullptr ||
      lasting(lacks_state_since_, run->lacks_state, viewed_at_) > time_for_machines_to_return)
    return replace_own_run("the nodes have no whole state of the run left");
  if (lasting(lacks_machines_since_, run->is_active && run->lacks_machines, viewed_at_) >
      time_for_machines_to_return)
    cut_short("the job ends, since too few machines are left for the copies of a saved step");
}

/// A client knows its run by its number, so one that the cluster can compute again is left to that.
void Policy::judge_clients_runs() {
  if (own_run_ != 0) return;
  for (const RunView& run : view_.runs) {
    if (!run.is_of_chain) clients_runs_[run.id].was_active = run.is_active;
  }
  for (auto& [id, known] : clients_runs_) {
    const RunView* run = view_of(id);
    const bool lacks_state = known.was_active && (run != nullptr ? run->lacks_state : has_recovered_);
    known.is_lost |= lasting(known.lacks_state_since, lacks_state, viewed_at_) > time_for_machines_to_return;
    known.is_lost &= run == nullptr || lacks_state || !run->is_whole;
  }
}

void Policy::note_unreadable(uint64_t run) {
  if (run == own_run_) return replace_own_run("the nodes have lost a part of what the run has saved");
  const RunView* seen = view_of(run);
  if (clients_runs_.contains(run) && seen != nullptr)
    clients_runs_[run].is_lost |= seen->is_done && !seen->is_whole && !seen->is_being_mended;
}

void Policy::replace_own_run(const std::string& why) {
  if (!may_fall_back() || !replaced_.insert(own_run_).second) return;
  setback_ = why;
  note_change();
  series_.at(own_series).changed = fresh_from_;
  series_.at(own_series).next_periodic = {};
}

/// Nothing is left to do for the series.
void Policy::want_fallback(uint64_t series) {
  if (series == own_series) return want_own_fallback();
  const std::optional<uint64_t> step = series_.at(series).linked;
  if (is_cut_ || !step || !clients_runs_.contains(series)) return;
  const ClientsRun& known = clients_runs_.at(series);
  const auto is_in_the_way = [&](const RunView& run) { return run.is_active && run.id != series; };
  if (known.is_lost && known.successor == 0 && known.fallbacks < most_fallbacks_on_one_step &&
      std::ranges::none_of(view_.runs, is_in_the_way))
    attempts_.want({Task::fall_back, series, series, step}, is_view_fresh());
}

void Policy::want_own_fallback() {
  if (!may_fall_back() || !(has_lost_run() || is_cramped_)) return;
  Task task{.kind = Task::fall_back, .run = own_run_, .step = latest_step()};
  const RunView* run = own_view();
  if (has_lost_run()) {
    if (fallbacks_[task.step] >= most_fallbacks_on_one_step) return cut_short(failed_fallback_ = setback_);
    task.forgets_run = view_.machines == machines_ && (run == nullptr || !run->is_whole);
  } else if (run != nullptr && run->saved_step <= task.step) {
    task.makes_room = true;
  } else {
    return replace_own_run("a kept step has no sound archive");
  }
  attempts_.want(task, is_view_fresh());
}

void Policy::take_fallback(const Task& task, const Outcome& outcome) {
  note_change();
  if (task.series != own_series) {
    ++clients_runs_[task.run].fallbacks;
    clients_runs_[task.run].successor = outcome.run;
  } else if (outcome.failure.empty()) {
    replaced_.insert(task.run);
    if (task.forgets_run) forgotten_.insert(task.run);
    ++fallbacks_[task.step];
    note_submitted(outcome.run);
  } else if (!is_cut_) {
    cut_short(failed_fallback_ = outcome.failure);
  }
}

/// A lost run's steps are archived as far as its successor's are.
void Policy::settle_succeeded_runs() {
  for (auto& [id, step] : settled_) {
    for (uint64_t run = id; clients_runs_.contains(run) && clients_runs_.at(run).is_lost;) {
      run = clients_runs_.at(run).successor;
      if (run == 0 || !settled_.contains(run)) break;
      step = std::max(step, settled_.at(run));
    }
  }
}

}  // namespace halo::job
