#include "cluster/coordinator/director.hpp"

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

Director::Director(const Services& services, Registry& registry, Roster& roster, Custodian& custodian,
                   Repairer& repairer, GarbageCollector& collector, Historian& historian,
                   std::function<void()> changed)
    : services_(services),
      registry_(registry),
      roster_(roster),
      custodian_(custodian),
      repairer_(repairer),
      collector_(collector),
      historian_(historian),
      changed_(changed),
      launcher_(services, registry, roster, custodian, changed) {}

void Director::advance() {
  const RunRecord* run = registry_.active_run();
  if (run && epoch_) watch_members(*run);
  if (!registry_.idle()) return;
  historian_.review();
  if (!epoch_ && historian_.has_work()) historian_.advance();
  if (!run || !registry_.idle()) return;
  if (judge_deaths(*run)) return;
  if (!fatal_.empty()) return finish(RUN_FAILED, fatal_);
  epoch_ ? supervise(*run) : launch(*run);
}

void Director::launch(const RunRecord& run) {
  const bool ahead = waypoint_ && waypoint_->manifest.id.step > last_saved_step(run).value_or(0);
  if (stop_requested_ && (!ahead || !waiting_.empty())) return finish(RUN_STOPPED, "");
  if (gives_way_to_history(run)) return;
  if (custodian_.previous_saves_are_in_the_way(run)) {
    services_.log("the save before the last is deleted, to make room for the next");
    return registry_.change(drop_previous_saves);
  }
  if (!idle_since_) idle_since_ = services_.loop.now();
  if (waypoint_ && waypoint_->manifest.id.step >= run.definition().steps()) set_waypoint(std::nullopt);

  Launcher::Verdict verdict = launcher_.consider(run, waypoint_ ? &*waypoint_ : nullptr, orderly_);
  if (!verdict.waiting.empty() && verdict.waiting != waiting_) services_.log("{}", verdict.waiting);
  if (roster_.roll_answered()) waiting_ = verdict.waiting;
  if (verdict.done) return finish(RUN_DONE, "");
  if (!verdict.fatal.empty()) return finish(RUN_FAILED, verdict.fatal);
  if (!verdict.launch || (is_leaving() && !run.stepping())) return;

  const uint64_t step = verdict.launch->opening.step;
  if (waypoint_ && waypoint_->manifest.id.step != step) set_waypoint(std::nullopt);
  verdict.launch->may_end_after = verdict.launch->opening.announced_step;
  if (!verdict.rollback.empty()) {
    recovering_ = true;
    idle_since_ = std::min(*idle_since_, roster_.last_step_time(run.id()).value_or(*idle_since_));
  }
  orderly_ = false;
  nodes_ = std::move(verdict.nodes);
  registry_.change(
      [&](Record& record) {
        begin_epoch(record, nodes_);
        latest_run(record).set_stepping(true);
        if (verdict.rollback.empty()) return;
        announce_rollback(latest_run(record), step, verdict.rollback);
        note_fault(latest_run(record));
      },
      [this, step, launch = std::move(*verdict.launch)]() mutable {
        const uint64_t number = registry_.record().epoch();
        services_.log("epoch {} begins at step {} on {} nodes", number, step, nodes_.size());
        epoch_.emplace(services_, *registry_.active_run(), number, std::move(launch), changed_);
        roster_version_ = 0;
      });
}

/// A run that has nothing left to compute was resumed to make it whole.
bool Director::gives_way_to_history(const RunRecord& run) {
  if (historian_.has_work()) waiting_ = mending_history;
  if (last_saved_step(run) != run.definition().steps() || !roster_.roll_answered())
    return historian_.has_work();
  const auto prospect = historian_.ask_for_all(run, /*with_saves=*/true);
  if (prospect) waiting_ = prospect->text;
  return historian_.has_work() || (prospect && !prospect->hopeless);
}

void Director::watch_members(const RunRecord& run) {
  if (std::exchange(roster_version_, roster_.version()) != roster_.version()) {
    const std::vector<std::string> lost = lost_of(nodes_, roster_);
    if (!lost.empty()) return fault(fmt::format("node {} was lost", lost.front()));
  }
  const Duration now = services_.loop.now();
  if (now < next_look_at_crew_ || !epoch_->reached_step()) return;
  next_look_at_crew_ = now + crew_period;
  const Crew crew = launcher_.crew(run.definition());
  const auto name_of = [](const Member* member) -> const std::string& { return member->name(); };
  const auto key_of = [](const auto& entry) -> const std::string& { return entry.first; };
  const bool same = std::ranges::equal(crew.nodes, nodes_, {}, name_of, key_of);
  const bool hands_over_role = is_leaving() && epoch_->reached_step() >= last_saved_step(run);
  if ((!same || hands_over_role) && crew.lack.empty() && roster_.settled()) epoch_->halt();
}

void Director::supervise(const RunRecord& run) {
  if (!epoch_->set_last_step(run.definition().steps())) return fault("the last step was changed");
  if (idle_since_ && epoch_->reached_step()) {
    const double seconds = seconds_of(services_.loop.now() - *std::exchange(idle_since_, std::nullopt));
    if (std::exchange(recovering_, false)) {
      delays_.add_recovery_seconds(seconds);
    } else if (delays_.first_step_seconds() == 0) {
      delays_.set_first_step_seconds(seconds);
    }
  }
  if (repairer_.is_repairing()) epoch_->disturb();
  if (stop_requested_) {
    if (!epoch_->reached_step() && !waypoint_) return finish(RUN_STOPPED, "");
    epoch_->halt();
  }
  if (std::optional<StoredState> state = epoch_->take_stored()) take(run, std::move(*state));
  if (!epoch_ || !registry_.idle()) return;
  if (epoch_->trouble()) return fault(services_.name, wire::Trouble(*epoch_->trouble()));
  if (announcer_ && announcer_->ready()) {
    const bool safe = repairer_.insist_on_blobs(run);
    waiting_ = safe ? "" : "copying the model and the history to another disk, before a step counts as saved";
    if (safe) return commit_announcement();
  }
  if (stall_watch_.is_stalled(*epoch_, roster_, services_.loop.now(), announcer_.has_value()))
    fault("all nodes were waiting");
}

void Director::take(const RunRecord& run, StoredState state) {
  const uint64_t step = state.manifest.id.step;
  const RunDefinition& definition = run.definition();
  custodian_.credit(state.manifest.pieces);
  const bool recomputed = run.has_last_saved() && step <= run.last_saved().step();
  if (recomputed && (step == run.last_saved().step() || keeps(definition, step)))
    return replace_save(run, state);
  const bool named = state.ends_run || SaveSchedule(definition, 0).next_after(step - 1) == step;
  const bool only_hands_on = epoch_->halts_at(step) && !named && definition.has_save_every() &&
                             !stop_requested_ && epoch_->shortage().empty() && !is_leaving();
  if (recomputed || only_hands_on) {
    set_waypoint(std::move(state));
    return after_save(step);
  }
  add_costs(state.pages.costs, delays_);
  announcer_.emplace(services_, custodian_, run, std::move(state), epoch_->holders(), epoch_->redundancy(),
                     changed_);
}

void Director::replace_save(const RunRecord& run, const StoredState& state) {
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
        if (caught_up) launcher_.note_progress(nodes_);
        set_waypoint(std::nullopt);
        after_save(step);
      });
}

void Director::commit_announcement() {
  if (!announcer_->failure().empty()) return fault("the history was not stored: " + announcer_->failure());
  const uint64_t step = announcer_->step();
  const bool halted = epoch_->halts_at(step);
  // The next save must fit too, even if the state has doubled by then.
  bool has_room = custodian_.has_room_for(2 * announcer_->bytes(), epoch_->redundancy());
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
    launcher_.note_progress(nodes_);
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

void Director::after_save(uint64_t step) {
  if (!epoch_) return;
  if (!epoch_->halts_at(step) && step < registry_.active_run()->definition().steps())
    return historian_.has_work() ? fault(mending_history) : epoch_->release();
  if (!epoch_->shortage().empty()) note_shortage(epoch_->shortage());
  orderly_ = true;
  end_epoch();
}

void Director::note_shortage(const std::string& text) {
  if (!launcher_.note_shortage(registry_.active_run()->definition(), text)) fatal_ = text;
}

void Director::request_stop(bool at_once) {
  stop_requested_ = true;
  if (at_once && epoch_) fault("the run was stopped");
}

void Director::receive(const wire::Report& report) {
  epoch_ ? epoch_->receive(report) : historian_.receive(report);
}

void Director::troubled(const Member& member) {
  const RunRecord* run = registry_.active_run();
  if (run && is_news(*run, member.latest.death())) {
    deaths_[member.name()] = member.latest.death();
    changed_();
  }
  if (!member.latest.has_trouble() || historian_.troubled(member)) return;
  if (!epoch_ || member.latest.epoch() != epoch_->number()) return;
  const wire::Trouble& trouble = member.latest.trouble();
  trouble.kind() == wire::Trouble::MISTAKE ? epoch_->note_mistake(trouble) : fault(member.name(), trouble);
}

/// Returns whether it has begun a change of the record.
bool Director::judge_deaths(const RunRecord& run) {
  if (deaths_.empty()) return false;
  RunRecord judged = run;
  std::optional<std::string> verdict;
  for (const auto& [node, death] : std::exchange(deaths_, {})) {
    if (!verdict && is_news(judged, death)) verdict = add_death(judged, death);
  }
  if (verdict) {
    finish(RUN_FAILED, *verdict);
  } else {
    registry_.change([&](Record& record) { latest_run(record) = judged; });
  }
  return true;
}

void Director::broken(const Address& peer) {
  historian_.broken(peer);
  if (epoch_ && epoch_->sends_to(peer)) fault(services_.name, broken_link_to(peer));
}

void Director::fault(const std::string& text) { fault(services_.name, passing_trouble(text)); }

void Director::fault(const std::string& reporter, const wire::Trouble& trouble) {
  services_.log("epoch {} ends: {}", epoch_->number(), trouble.text());
  if (trouble.kind() == wire::Trouble::FATAL) fatal_ = trouble.text();
  if (trouble.kind() == wire::Trouble::TOO_SMALL) note_shortage(trouble.text());
  launcher_.note_fault(nodes_, reporter, trouble);
  if (trouble.kind() == wire::Trouble::NOT_SAVED) launcher_.note_failed_save(epoch_->save_bytes());
  custodian_.forget_credits();
  // A recovery goes back to a step that clients know of, unless that one is being recomputed.
  const uint64_t announced_step = last_saved_step(*registry_.active_run()).value_or(0);
  if (waypoint_ && waypoint_->manifest.id.step > announced_step) set_waypoint(std::nullopt);
  end_epoch();
}

void Director::end_epoch() {
  if (!idle_since_) idle_since_ = epoch_->last_step_time();
  roster_.end_epoch(epoch_->number());
  epoch_.reset();
  announcer_.reset();
  changed_();
}

void Director::finish(RunPhase phase, const std::string& reason) {
  if (epoch_) end_epoch();
  services_.log("the run has ended as {}{}{}", RunPhase_Name(phase), reason.empty() ? "" : ": ", reason);
  registry_.change(
      [&](Record& record) {
        set_phase(latest_run(record), phase, reason);
        excuse_deaths(latest_run(record), record.epoch());
      },
      [this] { forget_run(); });
}

void Director::forget_run() {
  if (epoch_) end_epoch();
  set_waypoint(std::nullopt);
  launcher_.forget_run();
  stop_requested_ = orderly_ = recovering_ = false;
  waiting_.clear();
  fatal_.clear();
  deaths_.clear();
  idle_since_.reset();
  delays_.Clear();
}

void Director::set_waypoint(std::optional<StoredState> state) {
  waypoint_ = std::move(state);
  collector_.hold(waypoint_ ? std::optional(waypoint_->manifest.id) : std::nullopt);
}

bool Director::is_leaving() const {
  const Member* self = roster_.find(services_.name);
  return self && self->leaving;
}

bool Director::needs(const std::string& node) const {
  if (!registry_.active_run()) return false;
  return step() ? nodes_.contains(node) : epoch_ || waiting_.empty();
}

Repairer::Pace Director::pace_of_repairs() const {
  if (step()) return Repairer::Pace::gentle;
  const bool starting = registry_.active_run() && (epoch_ || waiting_.empty());
  return starting ? Repairer::Pace::paused : Repairer::Pace::hurried;
}

bool Director::is_at_rest() const {
  const RunRecord* run = registry_.active_run();
  return registry_.idle() && !epoch_ && (!run || !run->stepping());
}

}  // namespace halo
