#include "job/policy.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace halo::job {
namespace {

using namespace std::chrono_literals;

constexpr Duration status_period = 2s;
constexpr Duration least_period = 1min;
constexpr int pauses_for_each_archive = 9;
constexpr Duration least_patience = 3min;
/// A last save that takes longer may not get its archive in time, so the save before it is archived
/// meanwhile.
constexpr Duration quick_stop = 2s;
constexpr Duration usual_stall = 1min;
constexpr Duration stall_at_the_end = 10s;
/// A scheduler's signal reaches all machines within this time.
constexpr Duration spread_of_a_notice = 1min;
constexpr int most_damaged_in_a_row = 3;
constexpr std::string_view damage_text = "its archives keep being damaged";

}  // namespace

Policy::Policy(const Settings& settings) : settings_(settings) {
  series_[own_series] = {.start = settings.start, .linked = settings.start};
}

uint64_t Policy::series_of(uint64_t run, bool is_of_chain) const {
  return is_of_chain && has_folder_ ? own_series : run;
}

/// Null if the cluster lacks the run, or the view is older than it.
const RunView* Policy::view_of(uint64_t run) const {
  const auto found = std::ranges::find(view_.runs, run, &RunView::id);
  return found == view_.runs.end() ? nullptr : &*found;
}

/// A replaced run may return with its machines. It has the same bits, so its steps are as good as any.
bool Policy::is_source(const RunView& run) const {
  if (clients_runs_.contains(run.id)) return !clients_runs_.at(run.id).is_lost;
  return !replaced_.contains(run.id) || (ending_ && run.is_whole && !forgotten_.contains(run.id));
}

std::optional<uint64_t> Policy::latest_step() const {
  return has_folder_ ? series_.at(own_series).linked : std::nullopt;
}

void Policy::note_submitted(uint64_t run) {
  own_run_ = run;
  note_change();
  submitted_at_ = fresh_from_;
  is_cramped_ = false;
  lacks_state_since_.reset();
  lacks_machines_since_.reset();
}

void Policy::note_saved(uint64_t step) {
  learn_steps({.runs = {{.id = own_run_, .is_of_chain = true, .saved_step = step}}});
}

void Policy::note_rollback(uint64_t step) {
  if (step < latest_step())
    replace_own_run(fmt::format("the nodes have lost every saved step after {}", step));
}

void Policy::cut_short(const std::string& why) {
  if (!std::exchange(is_cut_, true)) trouble_ = why;
}

void Policy::note_lost_folder(const std::string& why) {
  if (!std::exchange(has_folder_, false)) return;
  cut_short(why);
  series_.erase(own_series);
  settled_.erase(own_series);
  learn_steps(view_);
}

void Policy::note_outcome(const Task& task, const Outcome& outcome, Duration now) {
  if (!awaits(task) && !(task.writes() && outcome.failure.empty())) return;
  now_ = now;
  const Duration began = awaits(task) ? attempts_.began(task.number) : now;
  if (awaits(task)) attempts_.finish(task.number, outcome, now);
  if (task.kind == Task::recover) {
    is_silent_ = false;
    has_recovered_ = true;
    attempts_.excuse_nodes();
  } else if (task.kind == Task::fall_back) {
    take_fallback(task, outcome);
  } else if (task.kind == Task::write_spare) {
    if (outcome.failure.empty() && series_.contains(task.series))
      series_.at(task.series).spared.insert(outcome.step);
  } else if (task.kind == Task::stop || task.kind == Task::stop_at_once) {
    note_change();
  } else if (!outcome.failure.empty()) {
    is_silent_ |= task.kind == Task::look;
    note_change();
    if (const auto series = series_.find(task.series);
        outcome.is_crowded_out && series != series_.end() && series->second.periodic() == task.steps.at(0))
      series->second.note_gone(series->second.making_way.emplace(task.steps[0]));
  } else if (task.kind == Task::look) {
    take_view(task, outcome.view, began);
  } else if (series_.contains(task.series)) {
    learn_steps(outcome.view);
    task.writes() ? take_archive(task, outcome.step, began) : take_upkeep(task, outcome, began);
  }
}

void Policy::learn_steps(const ClusterView& view) {
  for (const RunView& run : view.runs) {
    if (!run.saved_step) continue;
    Holding& confirmed = confirmed_[run.id];
    confirmed = {run.id, run.is_of_chain, std::max(confirmed.step, *run.saved_step)};
    series_[series_of(run.id, run.is_of_chain)].kept.insert(run.kept_steps.begin(), run.kept_steps.end());
  }
}

void Policy::take_view(const Task& look, const ClusterView& view, Duration asked) {
  view_ = view;
  viewed_at_ = asked;
  view_number_ = look.number;
  machines_.insert(view.machines.begin(), view.machines.end());
  learn_steps(view);
}

void Policy::take_archive(const Task& write, uint64_t step, Duration began) {
  Series& series = series_.at(write.series);
  if (step > series.start) series.archives.try_emplace(step, false);
  note_change();
  series.changed = fresh_from_;
  last_archived_ = now_;
  longest_write_ = std::max(longest_write_, now_ - began);
  if (write.kind != Task::write_periodic || replaced_.contains(write.run)) return;
  const Duration usual = std::max(least_period, pauses_for_each_archive * (now_ - began + longest_check_));
  series.next_periodic = now_ + settings_.period.value_or(usual);
}

void Policy::take_upkeep(const Task& task, const Outcome& outcome, Duration began) {
  Series& series = series_.at(task.series);
  const bool has_archive = task.step && series.archives.contains(*task.step);
  if (task.kind == Task::link) {
    series.must_link = !has_archive && task.step != series.start;
    if (!series.must_link) series.linked = task.step;
  } else if (task.kind == Task::keep) {
    if (has_archive) series.staying.insert(*task.step);
  } else if (task.kind == Task::make_way) {
    series.making_way.reset();
    attempts_.forget_failures();
  } else if (task.kind == Task::remove) {
    if (outcome.damaged.empty())
      std::ranges::for_each(task.steps, [&](uint64_t step) { series.note_gone(step); });
  } else {
    for (const uint64_t step : task.steps) {
      if (series.archives.contains(step)) series.archives[step] = true;
    }
    if (task.is_audit) series.audited = task.number;
    if (!task.reads_anew) longest_check_ = std::max(longest_check_, now_ - began);
    const auto is_kept = [&](uint64_t step) { return series.kept.contains(step); };
    if (!task.is_audit && std::ranges::any_of(task.steps, is_kept)) reading_of_kept_ += now_ - began;
    series.damaged_in_a_row = outcome.damaged.empty() ? 0 : series.damaged_in_a_row + 1;
  }
  for (const uint64_t step : outcome.damaged) {
    series.note_gone(step);
    series.changed = attempts_.next_number();
  }
}

std::vector<Task> Policy::decide(Duration now) {
  if (verdict_) return {};
  now_ = now;
  attempts_.begin_round(now, std::max(ending_ ? stall_at_the_end : usual_stall, 2 * longest_archive()));
  judge_signals();
  judge_own_run();
  judge_clients_runs();
  judge_failures();
  judge_kept_steps();
  update_ending();

  want_view();
  if (ending_ || is_cramped_) want_stops();
  bool is_all_done = is_view_fresh() && std::ranges::none_of(view_.runs, &RunView::is_active);
  for (auto& [id, series] : series_) {
    const bool is_done = tend(id, series);
    is_all_done &= is_done;
    settled_.erase(id);
    if (is_done && series.linked) settled_[id] = *series.linked;
    if (is_done) want_fallback(id);
  }
  settle_succeeded_runs();
  std::vector<Task> tasks = attempts_.end_round();
  if (!ending_ || attempts_.running(Task::fall_back) != nullptr) return tasks;
  if (is_all_done && attempts_.running(Task::write_spare) == nullptr) {
    verdict_ = final_verdict();
  } else {
    give_up_if_exhausted(ending_->patience);
  }
  return verdict_ ? std::vector<Task>() : tasks;
}

/// A spot server that shuts down signals its task too. If that ended the job, no job on such servers would
/// last. So a notice is a signal to most of the machines that are left, at about one time.
void Policy::judge_signals() {
  std::erase_if(signalled_at_,
                [this](const auto& entry) { return now_ - entry.second > spread_of_a_notice; });
  const auto is_left = [this](const auto& entry) {
    return view_.machines.contains(entry.first) || !machines_.contains(entry.first);
  };
  const size_t left =
      std::max(settings_.machines, machines_.size()) - machines_.size() + view_.machines.size();
  if (std::cmp_less_equal(2 * std::ranges::count_if(signalled_at_, is_left), left)) return;
  has_notice_ = true;
  cut_short();
}

void Policy::judge_failures() {
  if (const RunView* run = own_view(); run != nullptr && run->is_being_mended) attempts_.excuse_nodes();
  for (const auto& [key, failures] : attempts_.failures()) {
    if (!failures.task.writes()) continue;
    // A cluster is split before the first archive, and its nodes are excused once it has recovered. If their
    // failures then counted against the folder, the job would end just as it could go on.
    if (failures.first_of_folder) {
      if (!last_archived_ &&
          failures.last - *failures.first_of_folder > settings_.patience.value_or(least_patience))
        cut_short("the job ends, since it cannot write any archive");
    } else if (failures.first_of_nodes && is_view_fresh() &&
               failures.last - *failures.first_of_nodes > time_for_machines_to_return) {
      note_unreadable(failures.task.run);
    }
  }
  for (const auto& [id, series] : series_) {
    if (series.damaged_in_a_row > most_damaged_in_a_row)
      cut_short(fmt::format("the job ends, since {}", damage_text));
  }
}

/// Only a run from an earlier archive can make a kept step again that has lost both its archive and its
/// copies.
void Policy::judge_kept_steps() {
  if (!has_folder_ || !is_view_fresh()) return;
  Series& series = series_.at(own_series);
  const auto is_lost = [&](uint64_t step) {
    const auto offers = [&](const RunView& run) {
      return run.is_of_chain && is_source(run) && std::ranges::count(run.kept_steps, step) != 0 &&
             !attempts_.has_failed({Task::write_kept, own_series, run.id, step});
    };
    return step < series.linked && series.lacks_kept(step) && std::ranges::none_of(view_.runs, offers);
  };
  if (const auto lost = std::ranges::find_if(series.kept, is_lost); lost != series.kept.end())
    series.link_before(series.lost_kept.emplace(*lost));
}

void Policy::update_ending() {
  const RunView* run = own_view();
  const bool is_run_over =
      !has_lost_run() && !is_cramped_ && (run != nullptr ? !run->is_active : was_halted_);
  if (!is_cut_ && !is_run_over) return ending_.reset();
  if (ending_) return;
  // To wait for longer than the steps took would cost more than computing them again.
  const Duration usual = std::max(least_patience, now_ - last_archived_.value_or(Duration{}));
  note_change();
  ending_ = {now_, settings_.patience.value_or(usual), fresh_from_};
  attempts_.forget_failures();
}

/// A job has no operator, so it recovers a silent cluster itself.
void Policy::want_view() {
  if (is_silent_) attempts_.want({.kind = Task::recover});
  if (!is_view_fresh() || now_ >= viewed_at_ + status_period)
    attempts_.want({.kind = Task::look}, !is_silent_);
}

void Policy::want_stops() {
  for (const RunView& run : view_.runs) {
    if (!run.is_active || (!ending_ && run.id != own_run_)) continue;
    const Task stop{.kind = Task::stop, .run = run.id};
    const bool can_save =
        !run.lacks_state && !run.lacks_machines && !is_cramped_ && !replaced_.contains(run.id);
    const bool at_once = !can_save || attempts_.has_failed(stop);
    attempts_.want(stop, is_view_fresh() && !at_once);
    if (at_once) attempts_.want({.kind = Task::stop_at_once, .run = run.id}, is_view_fresh());
  }
}

/// Returns whether its runs are at rest, and nothing is left to do for them.
bool Policy::tend(uint64_t id, Series& series) {
  const auto is_running = [&](Task::Kind kind) {
    return attempts_.running(kind) != nullptr && attempts_.running(kind)->series == id;
  };
  const std::optional<uint64_t> head = series.head();
  const bool is_linked = head == series.linked && !series.must_link && !is_running(Task::link);
  const bool is_linking = !is_linked && attempts_.want({.kind = Task::link, .series = id, .step = head},
                                                       !is_running(Task::remove));

  if (series.making_way)
    attempts_.want({.kind = Task::make_way, .series = id, .step = series.making_way}, is_linked);

  Task check{.kind = Task::check, .series = id, .step = head};
  for (const auto& [step, is_checked] : series.archives) {
    if (!is_checked) check.steps.push_back(step);
  }
  const bool has_work = want_writes(id, series, !is_linking && !series.making_way,
                                    !check.steps.empty() && !attempts_.has_failed(check));
  const bool may_move_on =
      head && !check.steps.empty() && check.steps.front() <= *head && series.archives.rbegin()->first > *head;
  const bool is_at_rest = !has_work && is_linked && !may_move_on && !is_running(Task::write_kept) &&
                          !is_running(Task::write_last) && !is_running(Task::write_periodic);
  if (is_at_rest && head && view_number_ >= submitted_at_) series.results.insert(*head);
  if (is_at_rest && series.audited < std::max(series.changed, ending_ ? ending_->first_task : 0)) {
    check.steps.clear();
    for (const auto& [step, is_checked] : series.archives) check.steps.push_back(step);
    check.is_audit = true;
    check.reads_anew = head && !series.staying.contains(*head);
  }
  if (!check.steps.empty()) attempts_.want(check, !is_linking && !is_running(Task::remove));

  bool is_done = is_at_rest && check.steps.empty();
  for (const uint64_t step : series.results) {
    if (!series.archives.contains(step) || series.staying.contains(step)) continue;
    attempts_.want({.kind = Task::keep, .series = id, .step = step}, check.steps.empty());
    is_done = false;
  }
  return is_done && !want_removal(id, series) && !is_running(Task::remove) && !is_running(Task::check);
}

/// Returns whether one is to be waited for. One that fails costs only room.
bool Policy::want_removal(uint64_t id, const Series& series) {
  Task removal = series.removal();
  removal.series = id;
  const bool is_in_use =
      attempts_.running(Task::check) != nullptr || attempts_.running(Task::link) != nullptr;
  if (removal.steps.empty() || series.must_link) return false;
  return attempts_.want(removal, !is_in_use) && !attempts_.has_failed(removal);
}

/// Kept steps go oldest first, and a last step goes beside them. Returns whether any run of the series is
/// active or lacks an archive.
bool Policy::want_writes(uint64_t id, Series& series, bool may_begin, bool is_checking) {
  bool is_active = false;
  std::vector<Task> writes;
  for (const RunView& run : view_.runs) {
    if (series_of(run.id, run.is_of_chain) != id || !is_source(run)) continue;
    is_active |= run.is_active;
    if (!run.saved_step) continue;
    const uint64_t last = *run.saved_step;
    const bool is_passed =
        replaced_.contains(run.id) && series.archives.upper_bound(last) != series.archives.end();
    const bool lacks_result = !run.is_active && series.lacks_last(last) && !is_passed;
    if (!run.is_active && !replaced_.contains(run.id)) series.results.insert(last);
    if (lacks_result) writes.push_back({Task::write_last, id, run.id, last});
    if (const auto periodic = series.periodic(); lacks_result && periodic && *periodic < last)
      writes.back().steps = {*periodic};
    for (const uint64_t step : run.kept_steps) {
      if (series.lacks_kept(step) && !(lacks_result && step == last))
        writes.push_back({Task::write_kept, id, run.id, step});
    }
    const bool is_due = now_ >= (ending_ ? ending_->since + quick_stop : series.next_periodic);
    if (run.is_active && is_due && series.lacks_last(last) && !series.kept.contains(last))
      writes.push_back({Task::write_periodic, id, run.id});
  }
  // Only now, so that whoever was reading the old archive as `latest` has had time.
  const bool is_removing = !writes.empty() && want_removal(id, series);
  may_begin &= series.damaged_in_a_row <= most_damaged_in_a_row;
  may_begin &= !is_removing || attempts_.running(Task::remove) == nullptr;
  bool is_busy = is_checking || is_removing;
  for (const Task& write : writes)
    is_busy |=
        attempts_.want(write, may_begin && (write.kind != Task::write_periodic || ending_ || !is_busy));
  if (ending_) want_spares(series, writes);
  return is_active || !writes.empty();
}

/// The site may wipe the nodes' disks as soon as the job is over, so this waits for no patience to run out.
void Policy::want_spares(const Series& series, const std::vector<Task>& writes) {
  const auto is_refused = [this](const Task& write) { return attempts_.is_refused(write); };
  if (series.making_way || std::ranges::none_of(writes, is_refused)) return;
  for (const Task& write : writes) {
    if (write.step && !series.spared.contains(*write.step))
      attempts_.want({Task::write_spare, write.series, write.run, write.step});
  }
}

void Policy::give_up_if_exhausted(Duration patience) {
  if (attempts_.has_hope()) return;
  std::string why;
  for (const auto& [key, failures] : attempts_.failures()) {
    if (failures.task.kind == Task::write_spare) continue;
    // A fallback may still bring the result, and needs its time.
    const bool may_pass = may_fall_back() && (failures.first_of_nodes || failures.task.kind == Task::look);
    if (failures.last - failures.first > std::max(patience, may_pass ? least_patience : Duration{}))
      why = failures.text;
  }
  for (const auto& [id, series] : series_) {
    if (series.damaged_in_a_row > most_damaged_in_a_row) why = damage_text;
  }
  if (!why.empty()) verdict_ = {.failure = "not all steps are archived: " + why};
}

Policy::Verdict Policy::final_verdict() const {
  Verdict verdict{.failure = failed_fallback_, .coverage = settled_, .machines = view_.machines};
  for (const auto& [id, series] : series_) {
    for (const uint64_t step : series.kept) {
      if (step <= series.linked && series.lacks_kept(step))
        verdict.failure = fmt::format("the kept step {} has no sound archive, and no node offers it", step);
    }
  }
  const bool are_all_here = view_.machines == machines_;
  for (const auto& [run, confirmed] : confirmed_) {
    // The next job computes again what no machine has.
    const bool is_lost =
        series_of(run, confirmed.is_of_chain) == own_series && (are_all_here || forgotten_.contains(run));
    if (!is_lost && !covers(settled_, confirmed)) {
      verdict.failure = fmt::format(
          "step {} of run {} was saved, but has no archive: {}", confirmed.step, run,
          are_all_here ? "the nodes no longer offer it" : "it may be on the machines that do not answer");
    }
  }
  for (const RunView& run : view_.runs) {
    if (is_source(run) && run.saved_step && !covers(settled_, {run.id, run.is_of_chain, *run.saved_step}))
      verdict.failure = fmt::format("a kept step before step {} has no sound archive", *run.saved_step);
  }
  if (const auto own = series_.find(own_series); own != series_.end()) {
    if (const auto step = own->second.lost_kept; step && own->second.lacks_kept(*step))
      verdict.failure =
          fmt::format("the kept step {} has lost its archive, so the next job goes on from before it", *step);
  }
  for (const uint64_t run : replaced_) {
    if (are_all_here || forgotten_.contains(run)) verdict.coverage[run] = UINT64_MAX;
  }
  return verdict;
}

}  // namespace halo::job
