#include "cluster/coordinator/jobs/run_job.hpp"

#include "cluster/coordinator/epochs/deaths.hpp"
#include "cluster/costs.hpp"

namespace halo {
namespace {

constexpr Duration crew_period = 1s;
constexpr const char* mending_history = "a client is waiting for lost history, which is being recomputed";

void set_phase(RunRecord& run, RunPhase phase, const std::string& reason) {
  run.set_phase(phase);
  run.set_reason(fit_for_record(reason));
  run.set_stepping(false);
  if (phase == RUN_DONE) run.clear_previous_save();
}

void drop_previous_saves(Record& record) {
  for (RunRecord& run : *record.mutable_runs()) run.clear_previous_save();
}

}  // namespace

RunJob::RunJob(const JobContext& context, Historian& historian)
    : Job(context), historian_(historian), repairer_(context.repairer), probation_(context.probation) {}

bool RunJob::prepare() {
  if (!registry_.active_run()) return false;
  const bool ahead = waypoint_ && waypoint_->manifest.id.step > last_saved_step(run()).value_or(0);
  if (!deaths_.empty()) {
    judge_deaths();
  } else if (!fatal_.empty()) {
    finish(RUN_FAILED, fatal_);
  } else if (epoch()) {
    return true;
  } else if (stop_requested_ && (!ahead || !waiting_.empty())) {
    finish(RUN_STOPPED, "");
  } else {
    return !gives_way_to_history() && !makes_room();
  }
  return false;
}

/// Returns whether it has begun a change of the record.
bool RunJob::makes_room() {
  if (!custodian_.previous_saves_are_in_the_way(run())) return false;
  services_.log("the save before the last is deleted, to make room for the next");
  registry_.change(drop_previous_saves);
  return true;
}

Launcher::Verdict RunJob::consider_launch() {
  const RunRecord& run = this->run();
  if (!idle_since_) idle_since_ = services_.loop.now();
  if (waypoint_ && waypoint_->manifest.id.step >= run.definition().steps()) set_waypoint(std::nullopt);

  Launcher::Verdict verdict = launcher_.consider(run, waypoint(), orderly_);
  if (!verdict.waiting.empty() && verdict.waiting != waiting_) services_.log("{}", verdict.waiting);
  if (roster_.roll_answered()) waiting_ = verdict.waiting;
  if (verdict.done) {
    finish(RUN_DONE, "");
  } else if (!verdict.fatal.empty()) {
    finish(RUN_FAILED, verdict.fatal);
  }
  if (!registry_.idle() || !verdict.launch || (is_leaving() && !run.stepping())) return {};

  if (waypoint_ && waypoint_->manifest.id.step != verdict.launch->opening.step) set_waypoint(std::nullopt);
  verdict.launch->may_end_after = verdict.launch->opening.announced_step;
  if (!verdict.rollback.empty()) {
    recovering_ = true;
    idle_since_ = std::min(*idle_since_, roster_.last_step_time(run.id()).value_or(*idle_since_));
  }
  orderly_ = false;
  return verdict;
}

void RunJob::record_launch(Record& record, uint64_t step, const std::string& rollback) {
  latest_run(record).set_stepping(true);
  if (rollback.empty()) return;
  announce_rollback(latest_run(record), step, rollback);
  halo::note_fault(latest_run(record));
}

std::string RunJob::describe_launch(const Launch& launch) {
  return fmt::format("begins at step {} on {} nodes", launch.opening.step, control_.nodes().size());
}

/// A run that has nothing left to compute was resumed to make it whole.
bool RunJob::gives_way_to_history() {
  const RunRecord& run = this->run();
  if (historian_.has_work()) waiting_ = mending_history;
  if (last_saved_step(run) != run.definition().steps() || !roster_.roll_answered())
    return historian_.has_work();
  const auto prospect = historian_.ask_for_all(run, /*with_saves=*/true);
  if (prospect) waiting_ = prospect->text;
  return historian_.has_work() || (prospect && !prospect->hopeless);
}

void RunJob::watch_members(Epoch& epoch) {
  const RunRecord& run = this->run();
  const Duration now = services_.loop.now();
  if (now < next_look_at_crew_ || !epoch.reached_step()) return;
  next_look_at_crew_ = now + crew_period;
  const Crew crew = launcher_.crew(run.definition());
  const auto name_of = [](const Member* member) -> const std::string& { return member->name(); };
  const auto key_of = [](const auto& entry) -> const std::string& { return entry.first; };
  const bool same = std::ranges::equal(crew.nodes, control_.nodes(), {}, name_of, key_of);
  const bool hands_over_role = is_leaving() && epoch.reached_step() >= last_saved_step(run);
  if ((!same || hands_over_role) && crew.lack.empty() && roster_.settled()) epoch.halt();
}

void RunJob::steer(Epoch& epoch) {
  if (!epoch.set_last_step(run().definition().steps())) return control_.fault("the last step was changed");
  if (idle_since_ && epoch.reached_step()) {
    const double seconds = seconds_of(services_.loop.now() - *std::exchange(idle_since_, std::nullopt));
    if (std::exchange(recovering_, false)) {
      delays_.add_recovery_seconds(seconds);
    } else if (delays_.first_step_seconds() == 0) {
      delays_.set_first_step_seconds(seconds);
    }
  }
  if (stop_requested_) {
    if (!epoch.reached_step() && !waypoint_) return finish(RUN_STOPPED, "");
    epoch.halt();
  }
}

void RunJob::take(Epoch& epoch, StoredState state) {
  const RunRecord& run = this->run();
  const uint64_t step = state.manifest.id.step;
  const RunDefinition& definition = run.definition();
  const bool recomputed = run.has_last_saved() && step <= run.last_saved().step();
  if (recomputed && (step == run.last_saved().step() || keeps(definition, step))) return replace_save(state);
  const bool named = state.ends_run || SaveSchedule(definition, 0).next_after(step - 1) == step;
  const bool only_hands_on = epoch.halts_at(step) && !named && definition.has_save_every() &&
                             !stop_requested_ && epoch.shortage().empty() && !is_leaving();
  if (recomputed || only_hands_on) {
    set_waypoint(std::move(state));
    return after_save(step);
  }
  add_costs(state.pages.costs, delays_);
  announcer_.emplace(services_, custodian_, run, std::move(state), epoch.holders(), epoch.redundancy(),
                     changed_);
}

void RunJob::replace_save(const StoredState& state) {
  const RunRecord& run = this->run();
  const uint64_t step = state.manifest.id.step;
  RunFiles files = RunFiles::of(run);
  const auto old = std::ranges::find(files.saves, step, [](const Manifest& save) { return save.id.step; });
  if (old == files.saves.end()) return after_save(step);
  if (old->digest != state.manifest.digest) {
    return finish(RUN_FAILED,
                  fmt::format("step {} was saved with digest {}, but recomputing it gave {}: the model "
                              "depends on something other than its state and its random numbers",
                              step, old->digest.hex(), state.manifest.digest.hex()));
  }
  *old = state.manifest;
  const bool caught_up = step == run.last_saved().step();
  registry_.change(
      [&](Record& record) {
        files.write_to(latest_run(record));
        if (caught_up) *latest_run(record).mutable_ownership() = state.ownership;
      },
      [this, step, caught_up] {
        if (caught_up) launcher_.note_progress(control_.nodes());
        set_waypoint(std::nullopt);
        after_save(step);
      });
}

bool RunJob::commit_taken(Epoch& epoch) {
  if (!announcer_ || !announcer_->ready()) return announcer_.has_value();
  const bool safe = repairer_.insist_on_blobs(run());
  waiting_ = safe ? "" : "copying the model and the history to another disk, before a step counts as saved";
  if (safe) commit_announcement(epoch);
  return true;
}

void RunJob::commit_announcement(Epoch& epoch) {
  if (!announcer_->failure().empty())
    return control_.fault("the history was not stored: " + announcer_->failure());
  const uint64_t step = announcer_->step();
  const bool halted = epoch.halts_at(step);
  // The next save must fit too, even if the state has doubled by then.
  bool has_room = custodian_.has_room_for(2 * announcer_->bytes(), epoch.redundancy());
  const auto edit = [&](Record& record) {
    if (!has_room) drop_previous_saves(record);
    RunRecord& run = latest_run(record);
    announcer_->apply(run, has_room);
    if (announcer_->ends_run()) run.mutable_definition()->set_steps(step);
    if (step == run.definition().steps()) return set_phase(run, RUN_DONE, "");
    if (halted && is_leaving()) run.set_stepping(false);
  };
  const auto saved = [this, step] {
    services_.log("step {} is saved", step);
    launcher_.note_progress(control_.nodes());
    set_waypoint(std::nullopt);
    registry_.active_run() ? after_save(step) : forget_run();
  };
  bool fits = registry_.grow(edit, saved);
  if (!fits && std::exchange(has_room, false)) fits = registry_.grow(edit, saved);
  announcer_.reset();
  delays_.Clear();
  if (!fits)
    finish(RUN_FAILED, "too many saves are kept to be listed: forget earlier runs, or keep fewer steps");
}

void RunJob::after_save(uint64_t step) {
  Epoch* const epoch = this->epoch();
  if (!epoch) return;
  if (!epoch->halts_at(step) && step < run().definition().steps())
    return historian_.has_work() ? control_.fault(mending_history) : epoch->release();
  if (!epoch->shortage().empty()) note_shortage(epoch->shortage());
  orderly_ = true;
  control_.end_epoch();
}

void RunJob::request_stop(bool at_once) {
  stop_requested_ = true;
  if (at_once && epoch()) control_.fault("the run was stopped");
}

void RunJob::note_death(const Member& member) {
  if (!registry_.active_run() || !is_news(run(), member.latest.death())) return;
  deaths_[member.name()] = member.latest.death();
  changed_();
}

void RunJob::judge_deaths() {
  RunRecord judged = run();
  std::optional<std::string> verdict;
  for (const auto& [node, death] : std::exchange(deaths_, {})) {
    if (!verdict && is_news(judged, death)) verdict = add_death(judged, death);
  }
  if (verdict) {
    finish(RUN_FAILED, *verdict);
  } else {
    registry_.change([&](Record& record) { latest_run(record) = judged; });
  }
}

void RunJob::note_fault(const Epoch& epoch, const std::string& reporter, const wire::Trouble& trouble) {
  Job::note_fault(epoch, reporter, trouble);
  // A recovery goes back to a step that clients know of, unless that one is being recomputed.
  if (waypoint_ && waypoint_->manifest.id.step > last_saved_step(run()).value_or(0))
    set_waypoint(std::nullopt);
}

void RunJob::epoch_ends(const Epoch& epoch) {
  if (!idle_since_) idle_since_ = epoch.last_step_time();
  announcer_.reset();
}

void RunJob::finish(RunPhase phase, const std::string& reason) {
  if (epoch()) control_.end_epoch();
  services_.log("the run has ended as {}{}{}", RunPhase_Name(phase), reason.empty() ? "" : ": ", reason);
  registry_.change(
      [&](Record& record) {
        set_phase(latest_run(record), phase, reason);
        excuse_deaths(latest_run(record), record.epoch());
      },
      [this] { forget_run(); });
}

void RunJob::forget_run() {
  if (epoch()) control_.end_epoch();
  set_waypoint(std::nullopt);
  launcher_.forget_run();
  probation_ = {};
  stop_requested_ = orderly_ = recovering_ = false;
  waiting_.clear();
  fatal_.clear();
  deaths_.clear();
  idle_since_.reset();
  delays_.Clear();
}

void RunJob::set_waypoint(std::optional<StoredState> state) {
  waypoint_ = std::move(state);
  collector_.hold(waypoint_ ? std::optional(waypoint_->manifest.id) : std::nullopt);
}

bool RunJob::is_leaving() const {
  const Member* self = roster_.find(services_.name);
  return self && self->leaving;
}

bool RunJob::needs(const std::string& node) const {
  if (!registry_.active_run()) return false;
  return step() ? control_.nodes().contains(node) : epoch() || waiting_.empty();
}

Repairer::Pace RunJob::pace_of_repairs() const {
  if (step()) return Repairer::Pace::gentle;
  const bool starting = registry_.active_run() && (epoch() || waiting_.empty());
  return starting ? Repairer::Pace::paused : Repairer::Pace::hurried;
}

bool RunJob::is_at_rest() const {
  const RunRecord* run = registry_.active_run();
  return registry_.idle() && !epoch() && (!run || !run->stepping());
}

}  // namespace halo
