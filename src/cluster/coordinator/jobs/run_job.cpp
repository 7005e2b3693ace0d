#include "cluster/coordinator/jobs/run_job.hpp"

#include <fmt/ranges.h>

#include "cluster/coordinator/epochs/deaths.hpp"
#include "cluster/coordinator/facts/spare_saves.hpp"
#include "cluster/costs.hpp"
#include "cluster/id_set.hpp"
#include "cluster/orders.hpp"
#include "cluster/timeline.hpp"

namespace halo {
namespace {

constexpr const char* mending_history = "a client is waiting for lost history, which is being recomputed";
/// Disks may have less room than they say.
constexpr int most_failed_saves_despite_room = 3;
constexpr Duration time_to_find_last_save = 10s;
constexpr Duration unremarkable_save_time = 15s;

bool has_just_announced(const RunMetadata& run, const Launcher::Verdict& verdict) {
  if (run.history().recent().empty()) return false;
  const Rollback& last = run.history().recent().rbegin()->recovery();
  return last.reason() == verdict.rollback && last.from_step() == verdict.launch->opening.step;
}

}  // namespace

RunJob::RunJob(const JobContext& context, ReplayJob& replay_job)
    : EpochJob(context), replay_job_(replay_job), replicator_(context.replicator) {}

bool RunJob::prepare() {
  if (!registry_.active_run()) return false;
  if (!deaths_.empty()) {
    judge_deaths();
  } else if (!fatal_.empty()) {
    finish(RUN_FAILED, fatal_);
  } else if (epoch()) {
    return true;
  } else if (may_stop()) {
    finish(RUN_STOPPED, "");
  } else if (membership_.any_ends_after_save()) {
    waiting_ = "waiting for machines: a node that the run needs is about to end";
  } else {
    return !gives_way_to_history() && !makes_room();
  }
  return false;
}

Launcher::Verdict RunJob::consider_launch() {
  const RunMetadata& run = this->run();
  if (!idle_since_) idle_since_ = services_.loop.now();
  const auto is_disputed = [&](const std::string& node) { return run.disputed_nodes().contains(node); };
  if (unannounced_checkpoint_ &&
      (unannounced_checkpoint_->manifest.id.step >= run.definition().steps() ||
       std::ranges::any_of(unannounced_checkpoint_->ownership.nodes(), is_disputed)))
    set_unannounced_checkpoint(std::nullopt);

  Launcher::Verdict verdict = launcher_.consider(run, unannounced_checkpoint(), orderly_);
  if (verdict.launch && !replicator_.guards_submitted_files(run, /*absent_too=*/false)) {
    verdict.launch.reset();
    verdict.waiting = awaiting_metadata_file;
  }
  if (!verdict.waiting.empty() && verdict.waiting != waiting_) services_.log("{}", verdict.waiting);
  if (membership_.roll_answered()) waiting_ = verdict.waiting;
  if (verdict.done) {
    finish(RUN_DONE, "");
  } else if (!verdict.fatal.empty()) {
    finish(RUN_FAILED, verdict.fatal);
  }
  if (!registry_.idle() || !verdict.launch || (gives_up_role() && !run.stepping())) return {};

  if (unannounced_checkpoint_ && unannounced_checkpoint_->manifest.id.step != verdict.launch->opening.step)
    set_unannounced_checkpoint(std::nullopt);
  if (save_failed_) making_way_until_ = services_.loop.now() + time_for_deletions;
  verdict.launch->places_by_room = save_failed_;
  checkpoints_.are_in_the_way &= save_failed_;
  verdict.launch->stores_checkpoints = !checkpoints_.are_in_the_way;
  verdict.launch->checkpoint_bytes = checkpoints_.bytes;
  verdict.launch->share_of_forecast = share_of_forecast_;
  verdict.launch->awaits_room = save_failed_ || !making_way_.empty() ||
                                !disks_.runs_with_previous_saves(/*except_run=*/run.id()).empty();
  verdict.launch->may_end_after = verdict.launch->opening.announced_step;
  // An epoch that gave way before its first state has lost nothing more.
  if (orderly_ && recovering_ && has_just_announced(run, verdict)) verdict.rollback.clear();
  adopts_ = verdict.launch->adoption != nullptr;
  if (adopts_ || !verdict.rollback.empty()) {
    recovering_ = true;
    idle_since_ = std::min(*idle_since_, membership_.last_step_time(run.id()).value_or(*idle_since_));
  }
  may_relaunch_ = !verdict.rollback.empty() && !orderly_ && !adopts_;
  orderly_ = false;
  suspicions_ = verdict.suspicions;
  return verdict;
}

void RunJob::metadata_launch(Metadata& metadata, uint64_t step, const std::string& rollback) {
  // The room may be taken by saves that a power cut interrupted.
  if (std::exchange(save_failed_, false)) {
    for (RunMetadata& run : *metadata.mutable_runs()) close_epochs(run, 0);
  }
  RunMetadata& run = latest_run(metadata);
  open_epoch(metadata, run, /*goes_on=*/adopts_);
  run.set_stepping(true);
  note_places(run);
  run.set_unexplained_faults(suspicions_.unexplained_faults);
  *run.mutable_vanishings() = suspicions_.vanishings;
  // Until a state has been measured, nothing shows that the run can do without a machine that it once had.
  if (run.has_saved_memory_bytes() || room_bytes() > run.most_room_bytes()) note_room(run);
  // An adoption loses no work, so it is no reason to save more often. But the first fault starts checkpoints.
  if (!rollback.empty() || (adopts_ && run.definition().has_save_every() && run.fault_times().empty()))
    halo::note_fault(run, unannounced_checkpoint_ ? unannounced_checkpoint_->pages.costs : CostSums());
  // Clients know of no unannounced checkpoint, so they are told the step that is safe.
  const uint64_t safe_step = last_saved_step(run).value_or(run.definition().first_step());
  if (!rollback.empty()) announce_rollback(run, std::min(step, safe_step), rollback);
}

/// With no machine absent the figure may fall, so that one which is being drained is not waited for.
void RunJob::note_room(RunMetadata& run) const {
  const auto is_being_drained = [](const Member& member) { return !member.has_notice(); };
  if (room_bytes_of(membership_, is_being_drained) >= run.most_room_bytes())
    run.set_most_room_bytes(room_bytes());
}

double RunJob::room_bytes() const {
  return room_bytes_of(membership_, [this](const Member& draining_node) {
    return control_.nodes().contains(draining_node.name());
  });
}

std::string RunJob::describe_launch(const Launch& launch) {
  if (launch.only_maps)
    return fmt::format("maps where the memory of step {} lies",
                       launch.opening.step + (launch.maps_next_state ? 1 : 0));
  if (launch.adoption && launch.adoption->replays()) {
    const wire::Replay& replay = launch.adoption->message.replay();
    return fmt::format("keeps the other nodes' states, and replays {} from step {}, with {} stand-ins each",
                       fmt::join(launch.adoption->agenda().lost_nodes(), ", "), launch.opening.step,
                       replay.lost(0).hosts_size());
  }
  if (launch.adoption)
    return fmt::format("adopts the {} running nodes, and repeats no step", control_.nodes().size());
  return fmt::format("begins at step {} on {} nodes", launch.opening.step, control_.nodes().size());
}

/// A run that has nothing left to compute was resumed to make it whole.
bool RunJob::gives_way_to_history() {
  const RunMetadata& run = this->run();
  if (replay_job_.has_work()) waiting_ = mending_history;
  if (last_saved_step(run) != run.definition().steps() || !membership_.roll_answered())
    return replay_job_.has_work();
  const auto prospect = replay_job_.ask_for_all(run, /*with_saves=*/true);
  if (prospect) waiting_ = prospect->text;
  if (replay_job_.has_work() || prospect) return true;
  if (reconciler_.has_tried_all_copies(run.id())) return false;
  waiting_ = "making the copies that are lost or damaged again";
  return true;
}

/// Whether the last saved step has long lacked a shard. It is no gap until a later one is saved.
bool RunJob::has_lost_last_save(const Epoch& epoch) {
  const Duration now = services_.loop.now();
  const std::optional<SaveId> last = last_save_of(run());
  if (!last || epoch.reached_step() <= last->step || replica_index_.is_whole(*last)) last_save_seen_ = now;
  return now - last_save_seen_ > time_to_find_last_save;
}

void RunJob::steer(Epoch& epoch) {
  launcher_.note_reached(epoch.reached_step());
  if (!epoch.set_last_step(run().definition().steps())) return control_.fault("the last step was changed");
  release_after_deletions(epoch);
  if (idle_since_ && epoch.reached_step()) {
    const double seconds = seconds_of(services_.loop.now() - *std::exchange(idle_since_, std::nullopt));
    if (std::exchange(recovering_, false)) {
      delays_.add_recovery_seconds(seconds);
    } else if (delays_.first_step_seconds() == 0) {
      delays_.set_first_step_seconds(seconds);
    }
  }
  if (is_stopping()) {
    if (stops_at_once_ || (!epoch.reached_step() && !unannounced_checkpoint_ && may_stop()))
      return finish(RUN_STOPPED, "");
    if (epoch.reached_step().value_or(epoch.first_step()) >= step_owed_to_stop()) epoch.halt();
  }
  // The run gives way at a save, and its next regular one may be far off.
  epoch.want_save(replay_job_.has_work() || has_lost_last_save(epoch) || owes_save_ ||
                  saves_to_resign(epoch));
  if (makes_room(epoch) || !std::exchange(members_changed_, false)) return;
  registry_.change([this](Metadata& metadata) {
    metadata.set_epoch_nodes(control_.nodes().size());
    note_room(latest_run(metadata));
    note_places(latest_run(metadata));
  });
}

void RunJob::take(Epoch& epoch, StoredState state) {
  const RunMetadata& run = this->run();
  const uint64_t step = state.manifest.id.step;
  const RunDefinition& definition = run.definition();
  const bool recomputed = run.has_last_saved() && step <= run.last_saved().step();
  if (recomputed && (step == run.last_saved().step() || keeps(definition, step)))
    return take_recomputed(epoch, std::move(state));
  if (recomputed || state.is_unannounced_checkpoint) {
    if (!recomputed) services_.log("step {} is stored, in case a node fails", step);
    // Faults with such progress between them are not one that keeps coming back. But no node is forgiven
    // until it has had a part in a saved step.
    if (!recomputed && step > furthest_checkpoint_) {
      furthest_checkpoint_ = step;
      launcher_.note_progress({});
    }
    set_unannounced_checkpoint(std::move(state));
    return after_save(step);
  }
  add_costs(state.pages.costs, delays_);
  const bool is_last = state.ends_run || step == definition.steps() || epoch.planner().halts_at(step);
  announcer_.emplace(services_, replica_index_, registry_.metadata(), std::move(state), is_last,
                     epoch.saves().replicas(), epoch.saves().redundancy(), changed_);
}

void RunJob::take_recomputed(Epoch& epoch, StoredState state) {
  const uint64_t step = state.manifest.id.step;
  const std::vector<SaveId> saves = saves_of(run());
  const auto old = std::ranges::find(saves, step, &SaveId::step);
  if (old == saves.end()) return after_save(step);
  const std::optional<std::string> digest = history_.digest_of(run(), *old);
  if (!digest) {  // The run does not wait for that, and the ReplayJob makes the step later.
    set_unannounced_checkpoint(std::move(state));
    return after_save(step);
  }
  if (!digest->empty() && *digest != state.manifest.digest.hex()) {
    return finish(RUN_FAILED,
                  fmt::format("step {} was saved with digest {}, but recomputing it gave {}: the model "
                              "depends on something other than its state and its random numbers, or another "
                              "version of halo saved that step",
                              step, *digest, state.manifest.digest.hex()));
  }
  recomputed_ = state.manifest.id;
  manifest_writer_.emplace(services_, replica_index_, std::move(state.manifest), std::move(state.ownership),
                           epoch.saves().replicas(), epoch.saves().redundancy(), changed_, run());
}

void RunJob::commit_recomputed() {
  const std::optional<std::string> failure = manifest_writer_->failure();
  if (!failure) return;
  if (!failure->empty()) return control_.fault("the manifest was not stored: " + *failure);
  registry_.change(
      [&](Metadata& metadata) {
        replace_save(latest_run(metadata), recomputed_, manifest_writer_->blob());
        settle_spares(latest_run(metadata), replica_index_, membership_.room());
        latest_run(metadata).clear_unexplained_faults();
      },
      [this, step = recomputed_.step, caught_up = recomputed_.step == last_saved_step(run())] {
        if (caught_up) launcher_.note_progress(control_.nodes());
        set_unannounced_checkpoint(std::nullopt);
        after_save(step);
      });
  manifest_writer_.reset();
}

bool RunJob::commit_taken(Epoch& epoch) {
  if (manifest_writer_) {
    commit_recomputed();
    return true;
  }
  if (!announcer_ || !announcer_->ready()) return announcer_.has_value();
  const std::optional<CopyCount> other_files = reconciler_.insist_on_files(run(), announcer_->step());
  if (!announcer_->has_disks(membership_, run())) {
    reconciler_.insist_on_disks(announcer_->manifest().id);
    waiting_ = announcer_->has_lost_copies()
                   ? "copying a save whose replica was lost, before it counts as saved"
                   : awaiting_disks;
  } else if (!other_files) {
    waiting_ =
        "copying the model and the history, or recorded rows, to another disk, before a step counts as saved";
  } else if (!replicator_.is_durable(run())) {
    // Until then nothing is deleted, so further saves would fill the disks.
    waiting_ = awaiting_metadata_file;
  } else {
    waiting_.clear();
    announcer_->count_in(*other_files, run());
    if (announcer_->ready() && reconciler_.insist_on_save(announcer_->manifest().id)) commit_event(epoch);
  }
  return true;
}

void RunJob::commit_event(Epoch& epoch) {
  if (!announcer_->failure().empty()) return control_.fault(announcer_->failure());
  const uint64_t step = announcer_->step();
  const bool halted = epoch.planner().halts_at(step);
  // The next save must fit too, even if the state has doubled by then.
  const Manifest& save = announcer_->manifest();
  const bool has_room = disks_.takes(2 * save.bytes(), epoch.saves().redundancy(), save.id);
  const auto edit = [&](Metadata& metadata) {
    if (!has_room) drop_previous_saves(metadata, disks_.runs_with_previous_saves());
    RunMetadata& run = latest_run(metadata);
    announcer_->apply(run, has_room);
    run.set_awaits_disks(replicator_.may_fall_short_of(run.last_saved()));
    if (run.awaits_disks()) *run.mutable_last_told() = this->run();
    if (step == run.definition().steps()) return end_latest_run(metadata, RUN_DONE, "");
    if (halted && (gives_up_role() || membership_.any_ends_after_save())) run.set_stepping(false);
  };
  const auto saved = [this, step, is_cramped = !has_room] {
    services_.log("step {} is saved", step);
    saved_at_ = services_.loop.now();
    owes_save_ = false;
    checkpoints_ = {};
    if (Epoch* running = this->epoch()) running->want_save(false);
    launcher_.note_progress(control_.nodes());
    set_unannounced_checkpoint(std::nullopt);
    registry_.active_run() ? after_save(step, is_cramped) : forget_run();
  };
  const bool fits = registry_.grow(edit, saved, active_run_bytes);
  announcer_.reset();
  delays_.Clear();
  if (!fits) finish(RUN_FAILED, "the cluster's metadata is full: forget earlier runs");
}

void RunJob::after_save(uint64_t step, bool is_cramped) {
  Epoch* const epoch = this->epoch();
  if (!epoch) return;
  if (end_if_halted(*epoch, step)) {
    orderly_ = true;
    return;
  }
  // An unannounced checkpoint would not outlive this coordinator, so the run gives way only at a saved step.
  if (replay_job_.has_work() && step <= last_saved_step(run())) return control_.fault(mending_history);
  if (!is_cramped) return epoch->release(membership_);
  deletion_wait_ = {.until = services_.loop.now() + time_for_deletions};
}

std::optional<uint64_t> RunJob::request_stop(uint64_t order, const wire::Request::Stop& stop) {
  if (!is_stopping()) stop_step_ = step();
  if (stop.has_step()) stop_step_ = std::max(stop_step_.value_or(0), stop.step());
  stop_orders_.insert(order);
  stops_at_once_ |= stop.at_once();
  if (stop.at_once() && epoch()) control_.fault("the run was stopped");
  return stop_step_;
}

void RunJob::drop_stops() {
  stop_orders_.clear();
  stop_step_.reset();
  stops_at_once_ = false;
}

/// Nothing if no step is left to save. If the stop finds the run waiting after a fault, the steps that are
/// stored nowhere were lost before it came, as `halo status` has said.
std::optional<uint64_t> RunJob::step_owed_to_stop() {
  std::optional<uint64_t> step = stop_step_ || !waiting_.empty() ? stop_step_ : launcher_.furthest_step();
  if (unannounced_checkpoint_) step = std::max(step.value_or(0), unannounced_checkpoint_->manifest.id.step);
  return step > last_saved_step(run()).value_or(run().definition().first_step()) ? step : std::nullopt;
}

bool RunJob::may_stop() {
  return is_stopping() && (stops_at_once_ || (launcher_.recall_reached(run()) && !step_owed_to_stop()));
}

void RunJob::note_death(const Member& member) {
  if (!registry_.active_run() || !is_news(run(), member.latest.death())) return;
  deaths_[member.name()] = member.latest.death();
  changed_();
}

void RunJob::judge_deaths() {
  RunMetadata judged = run();
  std::optional<std::string> verdict;
  for (const auto& [node, death] : std::exchange(deaths_, {})) {
    if (!verdict && is_news(judged, death)) verdict = add_death(judged, death, launcher_.furthest_step());
  }
  if (verdict) {
    finish(RUN_FAILED, *verdict);
  } else {
    registry_.change([&](Metadata& metadata) { latest_run(metadata) = judged; });
  }
}

void RunJob::note_fault(const Epoch& epoch, const std::string& reporter, const wire::FaultReport& report) {
  EpochJob::note_fault(epoch, reporter, report);
  // A layout that cannot hold its first state has lost no step.
  if (report.kind() == wire::FaultReport::TOO_SMALL && !epoch.reached_step()) {
    orderly_ = true;
    return;
  }
  save_failed_ |= report.kind() == wire::FaultReport::NOT_SAVED;
  const Redundancy redundancy = epoch.saves().redundancy();
  const bool has_room =
      save_failed_ && disks_.takes(2 * epoch.saves().bytes() / redundancy.copies, redundancy);
  if (!unannounced_checkpoint_ ||
      unannounced_checkpoint_->manifest.id.step <= last_saved_step(run()).value_or(0))
    return;
  bool gives_way = false;
  if (report.kind() == wire::FaultReport::NOT_SAVED) {
    // The next try has the room of the failed save, and of the previous ones. The stored checkpoint is not to
    // give way to another, whose recorded rows have failed.
    const SaveTracker::Save* save = epoch.saves().save();
    if (save && save->may_drop) return;
    gives_way = ++failed_saves_ > (has_room ? most_failed_saves_despite_room : 1);
    // Disks that show room may yet hold only one more state. The run would store a checkpoint again on its
    // way back, fail at the same announced step, and go round for ever.
    checkpoints_.are_in_the_way |= gives_way && has_room;
  } else if (!epoch.reached_step() && report.kind() != wire::FaultReport::BROKEN_LINK &&
             lost_of(control_.nodes(), membership_).empty()) {
    gives_way = ++failed_restores_ > 1;
  }
  if (gives_way) set_unannounced_checkpoint(std::nullopt);
}

void RunJob::epoch_ends(const Epoch& epoch) {
  if (!idle_since_) idle_since_ = epoch.last_step_time();
  orderly_ |= epoch.map() != nullptr;
  launcher_.note_end(epoch);
  share_of_forecast_ = epoch.saves().schedule().share_of_forecast();
  announcer_.reset();
  resizer_.reset();
  collector_.hold_for_heirs({});
  manifest_writer_.reset();
  members_changed_ = false;
  next_look_at_room_ = {};
  deletion_wait_.reset();
}

void RunJob::start_afresh() {
  forget_run();
  launcher_.note_fault({}, services_.name, passing_fault(repaired_metadata));
}

void RunJob::end_latest_run(Metadata& metadata, RunPhase phase, const std::string& reason) const {
  RunMetadata& run = latest_run(metadata);
  close_epochs(run, metadata.first_epoch());
  run.set_phase(phase);
  run.set_reason(fit_for_metadata(reason));
  run.set_stepping(false);
  run.clear_unexplained_faults();
  run.clear_vanishings();
  run.clear_most_room_bytes();
  for (const uint64_t order : stop_orders_) note_order(run, order);
  if (phase == RUN_STOPPED) note_command(metadata, run);
  if (phase == RUN_DONE && membership_.room().machines < machines_for_other_pairs) run.clear_previous_save();
}

void RunJob::finish(RunPhase phase, const std::string& reason) {
  if (epoch()) control_.end_epoch();
  services_.log("the run has ended as {}{}{}", RunPhase_Name(phase), reason.empty() ? "" : ": ", reason);
  registry_.change(
      [&](Metadata& metadata) {
        end_latest_run(metadata, phase, reason);
        excuse_deaths(latest_run(metadata), metadata.epoch());
      },
      [this] { forget_run(); });
}

void RunJob::forget_run() {
  if (epoch()) control_.end_epoch();
  set_unannounced_checkpoint(std::nullopt);
  launcher_.forget_run();
  membership_.suspects().forget_run();
  drop_stops();
  orderly_ = recovering_ = owes_save_ = false;
  waiting_.clear();
  fatal_.clear();
  deaths_.clear();
  idle_since_.reset();
  share_of_forecast_ = 1;
  furthest_checkpoint_ = 0;
  checkpoints_ = {};
  delays_.Clear();
}

void RunJob::set_unannounced_checkpoint(std::optional<StoredState> state) {
  if (state) checkpoints_.bytes = state->manifest.bytes();
  unannounced_checkpoint_ = std::move(state);
  failed_restores_ = failed_saves_ = 0;
  collector_.hold(unannounced_checkpoint_ ? std::optional(unannounced_checkpoint_->manifest.id)
                                          : std::nullopt);
}

bool RunJob::gives_up_role() const {
  const Member* self = membership_.find(services_.name);
  return (self && self->leaving) || is_too_slow_to_coordinate();
}

std::string RunJob::reason() const {
  if (waiting().empty() && epoch() && !epoch()->reached_step()) return epoch()->why_no_state_yet();
  const std::optional<uint64_t> save = epoch() ? epoch()->awaited_save() : std::nullopt;
  if (!waiting().empty() || !save ||
      services_.loop.now() - epoch()->last_step_time() < unremarkable_save_time)
    return waiting();
  return fmt::format("waiting for the save of step {} to be stored", *save);
}

}  // namespace halo
