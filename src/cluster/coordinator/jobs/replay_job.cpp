#include "cluster/coordinator/jobs/replay_job.hpp"

#include "cluster/coordinator/facts/spare_saves.hpp"
#include "cluster/upgrades.hpp"

namespace halo {
namespace {

constexpr Duration look_period = 1s;
constexpr Duration time_for_replicas_of_log_segments = 10s;
constexpr Duration time_for_replicas_of_saves = 30s;
constexpr Duration time_for_salvage = 5min;
/// A client that is waiting asks again well within this, even across a change of its connection.
constexpr Duration time_of_urgency = 20s;
/// For an epoch to begin. It outlasts the pauses between attempts.
constexpr Duration longest_wait = 10s;
constexpr Duration pause_after_obstacle = 30s;
constexpr int growth_of_pause = 4;
constexpr Duration longest_pause = 10min;
constexpr size_t most_losses_named = 8;
constexpr const char* impure = "the model does not give the same results again";

std::string words_for_other_bits(const RunMetadata& run, uint64_t step) {
  const std::optional<uint64_t> last = last_step_before_upgrade(run.definition());
  if (!last) return impure;
  return fmt::format("this release does not give the results of halo {}, which computed step {}",
                     release_of_step(run.definition(), std::min(step, *last)), std::min(step, *last));
}

std::string words_for(const Gap& gap) {
  if (gap.recorded_from) return fmt::format("part of what was recorded up to step {}", gap.step);
  return fmt::format("{} step {}", gap.log_segment ? "the history up to" : "part of saved", gap.step);
}

/// A log segment that is missed just after it has been read may yet be merged into another.
bool has_moved(const Gap& gap, const RunMetadata& run) {
  const History& history = run.history();
  return gap.log_segment && (*gap.log_segment >= history.log_segments_size() ||
                             history.log_segments(*gap.log_segment).latest_step() != gap.step);
}

RunMetadata& run_in(Metadata& metadata, uint64_t id) {
  return *std::ranges::find(*metadata.mutable_runs(), id, &RunMetadata::id);
}

void forget_faults(RunMetadata& run) {
  run.clear_replay_faults();
  run.clear_replay_step();
}

}  // namespace

ReplayJob::ReplayJob(const JobContext& context) : EpochJob(context) {}

ReplayJob::Prospect ReplayJob::ask_for(const RunMetadata& run, int log_segment) {
  return ask_for(run, log_segment_gap(run, log_segment));
}

ReplayJob::Prospect ReplayJob::ask_for(const RunMetadata& run, const Gap& gap) {
  asked_[run.id()] = services_.loop.now();
  if (const auto loss = losses_.find(gap.listing); loss != losses_.end()) loss->second.is_awaited = true;
  return prospect_of(gap);
}

ReplayJob::Prospect ReplayJob::prospect_of(const Gap& gap) const {
  Prospect prospect{words_for(gap) + " is on no machine that is here"};
  const auto loss = losses_.find(gap.listing);
  if (loss == losses_.end() || (loss->second.obstacle.empty() && loss->second.lack.empty())) {
    prospect.text += ", and is being recomputed";
    prospect.is_under_way = true;
  } else {
    const Loss& known = loss->second;
    prospect.text += ", and cannot be recomputed: " + (known.lack.empty() ? known.obstacle : known.lack);
    prospect.hopeless = known.hopeless;
  }
  return prospect;
}

std::optional<ReplayJob::Prospect> ReplayJob::ask_for_all(const RunMetadata& run, bool with_saves) {
  std::vector<Gap> gaps = gaps_in(run, replica_index_);
  if (with_saves) std::erase_if(gaps, [&](const Gap& gap) { return is_lasting(run, gap); });
  if (with_saves && !replica_index_.is_complete()) return Prospect{.is_under_way = true};
  if (gaps.empty() || !(gaps.front().log_segment || with_saves)) return std::nullopt;
  return ask_for(run, gaps.front());
}

/// A run on one machine has no other that could bring its first state back.
bool ReplayJob::is_lasting(const RunMetadata& run, const Gap& gap) const {
  const auto loss = losses_.find(gap.listing);
  return loss != losses_.end() &&
         (loss->second.hopeless ||
          (run.definition().share_machines() && gap.lacks_source && loss->second.lack == awaiting_import));
}

std::vector<std::string> ReplayJob::lasting_losses(const RunMetadata& run) {
  std::vector<std::string> texts;
  for (const Gap& gap : gaps_in(run, replica_index_)) {
    if (is_lasting(run, gap) && texts.size() < most_losses_named) texts.push_back(prospect_of(gap).text);
  }
  return texts;
}

bool ReplayJob::is_mending(const RunMetadata& run) {
  return std::ranges::any_of(gaps_in(run, replica_index_), [&](const Gap& gap) {
    return !gap.lacks_source && prospect_of(gap).is_under_way && may_work_on(run.id(), gap) &&
           (!would_interrupt() || may_interrupt_for(run.id(), gap));
  });
}

bool ReplayJob::may_work_on(uint64_t run, const Gap& gap) const {
  const auto asked = asked_.find(run);
  return !registry_.active_run() || asked_saves_.contains(gap.listing) ||
         (asked != asked_.end() && services_.loop.now() - asked->second < time_of_urgency);
}

/// A run that is at its last step was resumed only to make it whole.
bool ReplayJob::would_interrupt() const {
  const RunMetadata* active = registry_.active_run();
  return active && last_saved_step(*active) != active->definition().steps();
}

/// A node that has joined since a failure may have what was missing, so
/// then the pause is the shortest.
bool ReplayJob::may_interrupt_for(uint64_t run, const Gap& gap) const {
  if (!gap.log_segment && !asked_saves_.contains(gap.listing)) return false;
  const auto failure = failures_.find(run);
  if (failure == failures_.end()) return true;
  const Duration since = services_.loop.now() - failure->second.time;
  return since >= (membership_.since_last_arrival() < since ? pause_after_obstacle : failure->second.pause);
}

/// What any replay of the run would wait for, as far as is known without trying.
std::string ReplayJob::lack_of(const RunMetadata& run) {
  if (awaits_upgrade(run.definition())) return words_for_awaited_upgrade(run);
  const WorkerSet worker_set = worker_set_without(membership_, run.definition(), {});
  if (!worker_set.lack.empty()) return worker_set.lack;
  Shard model = parse_shard(view_of(run.model()));
  return services_.models.run() == run.id() || replica_index_.locate(model) ? "" : awaiting_model;
}

bool ReplayJob::follows_unannounced_checkpoint(const Draft& draft) const {
  return unannounced_checkpoint_ && unannounced_checkpoint_->manifest.id.run == draft.run() &&
         draft.can_follow(unannounced_checkpoint_->manifest.id.step);
}

void ReplayJob::review() {
  if (draft_) {
    const RunMetadata* run = find_run(registry_.metadata(), draft_->run());
    if (!run || !may_work_on(run->id(), draft_->gap()) || has_moved(draft_->gap(), *run)) drop_draft();
  }
  if (services_.loop.now() < next_look_ || !membership_.settled() || !membership_.roll_answered() ||
      !replica_index_.is_complete())
    return;
  next_look_ = services_.loop.now() + look_period;
  look_for_losses();
  if (draft_ && !losses_.contains(draft_->gap().listing)) drop_draft();
  if (!draft_) set_unannounced_checkpoint(std::nullopt);
}

/// Gaps that clients wait for go first, and then the one that has been due longest. A gap that is put off is
/// not due for a while, so it starves no other.
void ReplayJob::look_for_losses() {
  struct Candidate {
    const RunMetadata* run;
    Gap gap;
    std::pair<bool, Duration> rank;
  };
  std::optional<Candidate> next;
  const Duration now = services_.loop.now();
  auto known = std::exchange(losses_, {});
  for (const RunMetadata& run : registry_.metadata().runs()) {
    const std::vector<Gap> gaps = gaps_in(run, replica_index_);
    const std::string lack = gaps.empty() ? "" : lack_of(run);
    for (const Gap& gap : gaps) {
      const Duration due =
          now + (gap.log_segment ? time_for_replicas_of_log_segments : time_for_replicas_of_saves);
      Loss& loss = losses_[gap.listing] = known.try_emplace(gap.listing, Loss{due}).first->second;
      if (loss.hopeless || now < loss.due) continue;
      const bool lacks_source =
          gap.lacks_source && !(unannounced_checkpoint_ && follows_unannounced_checkpoint(Draft(run, gap)));
      const std::string before =
          std::exchange(loss.lack, lack.empty() && lacks_source ? awaiting_import : lack);
      if (!loss.lack.empty() && loss.lack != before) log_obstacle(run.id(), gap, loss.lack);
      if (draft_ || !loss.lack.empty() || !may_work_on(run.id(), gap)) continue;
      if (would_interrupt() && !may_interrupt_for(run.id(), gap)) continue;
      const std::pair rank(!loss.is_awaited, loss.due);
      if (!next || rank < next->rank) next = {&run, gap, rank};
    }
  }
  std::erase_if(asked_saves_, [this](const std::string& listing) { return !losses_.contains(listing); });
  if (!next) return;
  if (now < losses_.at(next->gap.listing).due + time_for_salvage &&
      may_be_salvaged(next->gap, replica_index_))
    return;
  begin_draft(*next->run, next->gap);
}

/// Nothing if the gap has a digest of its own, or can be recomputed from a state that the present plug-in has
/// gone on from.
std::optional<TrialSteps> ReplayJob::trial_for(const RunMetadata& run, const Gap& gap) {
  const std::optional<uint64_t> last = last_step_before_upgrade(run.definition());
  if (!last || !(gap.log_segment || gap.recorded_from)) return std::nullopt;
  TrialSteps trial{run.id(), run.definition().first_step()};
  for (const SaveId& save : saves_of(Draft(run, gap).as_run(run))) {
    if (replica_index_.is_whole(save)) trial.from = save.step;
  }
  const std::vector<SaveId> saves = saves_of(run);
  const auto later = std::ranges::lower_bound(
      saves, std::clamp(gap.step, std::min(trial.from + 1, *last), *last), {}, &SaveId::step);
  if (trial.from >= *last || later == saves.end()) return std::nullopt;
  trial.to = later->step;
  return trial;
}

void ReplayJob::begin_draft(const RunMetadata& run, const Gap& gap) {
  const std::optional<TrialSteps> trial = trial_for(run, gap);
  const auto tried = trial ? trials_.find(*trial) : trials_.end();
  const bool is_tried = tried != trials_.end();
  trial && !is_tried ? draft_.emplace(gap, *trial) : draft_.emplace(run, gap);
  is_proven_ = is_tried && tried->second;
  unhindered_ = services_.loop.now();
  if (!follows_unannounced_checkpoint(*draft_)) set_unannounced_checkpoint(std::nullopt);
  // A log segment may yet come out with its checksum, if the results differ only after it.
  if (is_tried && !is_proven_ && gap.recorded_from) put_off(words_for_other_bits(run, gap.step), true);
}

void ReplayJob::end_trial(const RunMetadata& run) {
  const TrialSteps trial = *draft_->trial();
  const std::vector<SaveId> saves = saves_of(run);
  if (const auto save = std::ranges::find(saves, trial.to, &SaveId::step); save != saves.end()) {
    // The digest may be only in the log segment that is lost.
    const std::optional<std::string> digest = history_.digest_of(run, *save);
    if (!digest && services_.loop.now() - unhindered_ <= longest_wait) return;
    trials_[trial] = digest == ending_->manifest.digest.hex();
  }
  drop_draft();
  set_unannounced_checkpoint(std::nullopt);
  next_look_ = {};
}

bool ReplayJob::prepare() {
  review();
  if (!draft_) return false;
  if (!fatal_.empty()) {
    put_off(std::exchange(fatal_, {}), false);
    return false;
  }
  if (!draft_->is_complete()) return true;
  const RunMetadata& run = *find_run(registry_.metadata(), draft_->run());
  if (draft_->trial()) {
    end_trial(run);
  } else if (draft_->gap().recorded_from) {
    commit([](RunMetadata&) {});  // The scheduler has listed the segment.
  } else {
    draft_->gap().log_segment ? store_log_segment(run) : replace_save(run);
  }
  return false;
}

Launcher::Verdict ReplayJob::consider_launch() {
  const RunMetadata& run = *find_run(registry_.metadata(), draft_->run());
  replay_ = draft_->as_run(run);
  if (!unannounced_checkpoint_ || unannounced_checkpoint_->manifest.id.step <= run.replay_step())
    replay_.set_unexplained_faults(run.replay_faults());
  Launcher::Verdict verdict = launcher_.consider(replay_, unannounced_checkpoint(), true);
  const Duration now = services_.loop.now();
  if (verdict.waiting.empty()) unhindered_ = now;
  if (!verdict.fatal.empty() || now - unhindered_ > longest_wait) {
    put_off(verdict.fatal.empty() ? verdict.waiting : verdict.fatal, false);
    return {};
  }
  unexplained_faults_ = verdict.suspicions.unexplained_faults;
  if (verdict.launch)
    collector_.hold_for_replay(replay_.id(), unannounced_checkpoint_
                                                 ? std::optional(unannounced_checkpoint_->manifest.id)
                                                 : std::nullopt);
  return verdict;
}

/// A coordinator that keeps meeting faults passes its role on, so only the metadata can count them all.
void ReplayJob::metadata_launch(Metadata& metadata, uint64_t step, const std::string& /*rollback*/) {
  RunMetadata& run = run_in(metadata, replay_.id());
  run.set_replay_faults(unexplained_faults_);
  run.set_replay_step(unexplained_faults_ == 0 ? 0 : std::max(step, run.replay_step()));
}

std::string ReplayJob::describe_launch(const Launch& launch) {
  return fmt::format("recomputes run {} from step {} to step {}", replay_.id(), launch.opening.step,
                     replay_.definition().steps());
}

void ReplayJob::take(Epoch& epoch, StoredState state) {
  launcher_.note_progress(control_.nodes());
  draft_->take(state);
  if (draft_->is_complete()) {
    ending_ = std::move(state);
    return control_.end_epoch();
  }
  const uint64_t step = state.manifest.id.step;
  if (draft_->can_follow(step)) set_unannounced_checkpoint(std::move(state));
  if (!end_if_halted(epoch, step)) epoch.release(membership_);
}

/// The blob is named after `ending_`, which is later than the unannounced checkpoint, so no housekeeping
/// deletes it.
void ReplayJob::store_log_segment(const RunMetadata& run) {
  if (storing_ && !stored_) return;
  if (!storing_) {
    if (!ending_ || !(is_proven_ || draft_->has_lost_checksum()))
      return put_off(words_for_other_bits(run, draft_->gap().step), true);
    const WorkerSet worker_set = launcher_.worker_set(run);
    if (!worker_set.lack.empty()) return put_off(worker_set.lack, false);
    storing_since_ = services_.loop.now();
    storing_ = services_.order(
        &CheckpointStore::store_blob,
        [this](SaveResult result) {
          stored_ = std::move(result);
          changed_();
        },
        ending_->manifest.id, draft_->bytes(), worker_set.replicas, worker_set.redundancy);
    return;
  }
  if (!stored_->failure.empty()) return put_off(std::string(stored_->failure), false);
  Shard& blob = stored_->part.shards.front();
  replica_index_.credit({&blob, 1}, storing_since_);
  commit([&](RunMetadata& mended) {
    auto& listed = *mended.mutable_history()->mutable_log_segments(*draft_->gap().log_segment);
    listed.add_spare_blobs(std::exchange(*listed.mutable_blob(), string_of(serialise(blob))));
  });
}

void ReplayJob::replace_save(const RunMetadata& run) {
  const std::vector<SaveId> saves = saves_of(run);
  const auto lost = std::ranges::find(saves, draft_->gap().step, &SaveId::step);
  if (lost == saves.end() || name_prefix(*lost) != draft_->gap().listing) return drop_draft();
  const std::optional<std::string> digest = history_.digest_of(run, *lost);
  if (!digest && services_.loop.now() - unhindered_ > longest_wait)
    return put_off("the history, which has its digest, cannot be read", false);
  if (!digest) return;
  if (!digest->empty() && *digest != ending_->manifest.digest.hex())
    return put_off(words_for_other_bits(run, lost->step), true);
  if (!manifest_writer_) {
    const WorkerSet worker_set = launcher_.worker_set(run);
    manifest_writer_.emplace(services_, replica_index_, ending_->manifest, ending_->ownership,
                             worker_set.replicas, worker_set.redundancy, changed_, run);
  }
  const std::optional<std::string> failure = manifest_writer_->failure();
  if (!failure) return;
  if (!failure->empty()) return put_off(*failure, false);
  commit([&](RunMetadata& mended) {
    halo::replace_save(mended, ending_->manifest.id, manifest_writer_->blob());
  });
}

void ReplayJob::commit(const std::function<void(RunMetadata&)>& mend) {
  registry_.change(
      [&](Metadata& metadata) {
        RunMetadata& run = run_in(metadata, draft_->run());
        mend(run);
        settle_spares(run, replica_index_, membership_.room());
        forget_faults(run);
      },
      [this] {
        services_.log("{} is recomputed", words_for(draft_->gap()));
        failures_.erase(draft_->run());
        set_unannounced_checkpoint(std::move(ending_));
        drop_draft();
        next_look_ = {};
      });
}

void ReplayJob::set_unannounced_checkpoint(std::optional<StoredState> state) {
  unannounced_checkpoint_ = std::move(state);
  if (!unannounced_checkpoint_) return collector_.hold_for_replay(0, std::nullopt);
  collector_.hold_for_replay(unannounced_checkpoint_->manifest.id.run, unannounced_checkpoint_->manifest.id);
}

void ReplayJob::note_fault(const Epoch& epoch, const std::string& reporter, const wire::FaultReport& report) {
  EpochJob::note_fault(epoch, reporter, report);
  if (report.kind() == wire::FaultReport::CRASH) fatal_ = report.text();
  // The state that it goes on from takes room too.
  const Redundancy redundancy = epoch.saves().redundancy();
  if (report.kind() == wire::FaultReport::NOT_SAVED &&
      !disks_.takes(2 * epoch.saves().bytes() / redundancy.copies, redundancy))
    reconciler_.make_room();
}

void ReplayJob::epoch_ends(const Epoch& /*epoch*/) { unhindered_ = services_.loop.now(); }

void ReplayJob::start_afresh() {
  drop_draft();
  set_unannounced_checkpoint(std::nullopt);
  losses_.clear();
  failures_.clear();
  trials_.clear();
}

void ReplayJob::log_obstacle(uint64_t run, const Gap& gap, const std::string& obstacle) const {
  services_.log("cannot recompute {} of run {}: {}", words_for(gap), run, obstacle);
}

/// The active run, if there is one, has the nodes meanwhile.
void ReplayJob::put_off(const std::string& obstacle, bool hopeless) {
  log_obstacle(draft_->run(), draft_->gap(), obstacle);
  asked_saves_.erase(draft_->gap().listing);
  const Duration now = services_.loop.now();
  if (would_interrupt()) {
    Failure& failure = failures_[draft_->run()];
    failure = {now, std::clamp(growth_of_pause * failure.pause, pause_after_obstacle, longest_pause)};
  }
  // The run's other gaps are likely to meet the same obstacle, so those of other runs go first. They keep
  // their order, or the run's first few would take every turn.
  const RunMetadata* run = find_run(registry_.metadata(), draft_->run());
  if (run) {
    std::vector<Duration*> dues;
    for (const Gap& gap : gaps_in(*run, replica_index_)) {
      const auto loss = losses_.find(gap.listing);
      if (loss != losses_.end()) dues.push_back(&loss->second.due);
    }
    std::ranges::stable_sort(dues, {}, [](const Duration* due) { return *due; });
    for (Duration earliest = now; Duration * due : dues)
      earliest = (*due = std::max(*due, earliest)) + Duration(1);
  }
  losses_[draft_->gap().listing] = {now + pause_after_obstacle, obstacle, hopeless};
  if (run && run->replay_faults() != 0)
    registry_.change([&](Metadata& metadata) { forget_faults(run_in(metadata, draft_->run())); });
  drop_draft();
  if (hopeless) set_unannounced_checkpoint(std::nullopt);  // It may be no state of the run.
}

void ReplayJob::drop_draft() {
  if (epoch()) control_.end_epoch();
  launcher_.forget_run();
  draft_.reset();
  ending_.reset();
  storing_.reset();
  stored_.reset();
  manifest_writer_.reset();
  fatal_.clear();
  changed_();
}

}  // namespace halo
