#include "cluster/coordinator/jobs/historian.hpp"

namespace halo {
namespace {

constexpr Duration look_period = 1s;
constexpr Duration time_for_holders_of_chapters = 10s;
constexpr Duration time_for_holders_of_saves = 30s;
/// A client that is waiting asks again well within this, even across a change of its connection.
constexpr Duration time_of_urgency = 20s;
/// For an epoch to begin. It outlasts the pauses between attempts.
constexpr Duration longest_wait = 10s;
constexpr Duration pause_after_obstacle = 30s;
constexpr int growth_of_pause = 4;
constexpr Duration longest_pause = 10min;
constexpr const char* impure = "the model does not give the same results again";

std::string words_for(const Gap& gap) {
  return fmt::format("{} step {}", gap.chapter ? "the history up to" : "part of saved", gap.step);
}

/// A chapter that is missed just after it has been read may yet be merged into another.
bool has_moved(const Gap& gap, const RunRecord& run) {
  const History& history = run.history();
  return gap.chapter && (*gap.chapter >= history.chapters_size() ||
                         history.chapters(*gap.chapter).latest_step() != gap.step);
}

RunRecord& run_in(Record& record, uint64_t id) {
  return *std::ranges::find(*record.mutable_runs(), id, &RunRecord::id);
}

void forget_faults(RunRecord& run) {
  run.clear_replay_faults();
  run.clear_replay_step();
}

}  // namespace

Historian::Historian(const JobContext& context) : Job(context), gap_finder_(registry_, custodian_) {}

Historian::Prospect Historian::ask_for(const RunRecord& run, int chapter) {
  return ask_for(run, chapter_gap(run, chapter));
}

Historian::Prospect Historian::ask_for(const RunRecord& run, const Gap& gap) {
  asked_[run.id()] = services_.loop.now();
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

std::optional<Historian::Prospect> Historian::ask_for_all(const RunRecord& run, bool with_saves) {
  const std::vector<Gap>& gaps = gap_finder_.gaps_in(run);
  if (gaps.empty() || !(gaps.front().chapter || with_saves)) return std::nullopt;
  return ask_for(run, gaps.front());
}

bool Historian::may_work_on(uint64_t run) const {
  const auto asked = asked_.find(run);
  return !registry_.active_run() ||
         (asked != asked_.end() && services_.loop.now() - asked->second < time_of_urgency);
}

/// A run that is at its last step was resumed only to make it whole.
bool Historian::would_interrupt() const {
  const RunRecord* active = registry_.active_run();
  return active && last_saved_step(*active) != active->definition().steps();
}

/// Clients wait only for chapters. A node that has joined since a failure may have what was missing, so then
/// the pause is the shortest.
bool Historian::may_interrupt_for(uint64_t run, const Gap& gap) const {
  if (!gap.chapter) return false;
  const auto failure = failures_.find(run);
  if (failure == failures_.end()) return true;
  const Duration since = services_.loop.now() - failure->second.time;
  return since >= (roster_.since_last_arrival() < since ? pause_after_obstacle : failure->second.pause);
}

/// What any replay of the run would wait for, as far as is known without trying.
std::string Historian::lack_of(const RunRecord& run) {
  const Crew crew = crew_without(roster_, run.definition(), {});
  if (!crew.lack.empty()) return crew.lack;
  Piece model = parse_piece(view_of(run.model()));
  return services_.models.run() == run.id() || custodian_.locate(model) ? "" : awaiting_model;
}

bool Historian::follows_waypoint(const Draft& draft) const {
  return waypoint_ && waypoint_->manifest.id.run == draft.run() &&
         draft.can_follow(waypoint_->manifest.id.step);
}

void Historian::review() {
  if (draft_) {
    const RunRecord* run = find_run(registry_.record(), draft_->run());
    if (!run || !may_work_on(run->id()) || has_moved(draft_->gap(), *run)) drop_draft();
  }
  if (services_.loop.now() < next_look_ || !roster_.settled() || !roster_.roll_answered()) return;
  next_look_ = services_.loop.now() + look_period;
  look_for_losses();
  if (draft_ && !losses_.contains(draft_->gap().listing)) drop_draft();
  if (!draft_) set_waypoint(std::nullopt);
}

/// The gap that has been due longest goes first, so those that keep being put off starve no other.
void Historian::look_for_losses() {
  struct Candidate {
    const RunRecord* run;
    Gap gap;
    Duration due;
  };
  std::optional<Candidate> next;
  const Duration now = services_.loop.now();
  auto known = std::exchange(losses_, {});
  for (const RunRecord& run : registry_.record().runs()) {
    const std::vector<Gap>& gaps = gap_finder_.gaps_in(run);
    const std::string lack = gaps.empty() ? "" : lack_of(run);
    for (const Gap& gap : gaps) {
      const Duration due = now + (gap.chapter ? time_for_holders_of_chapters : time_for_holders_of_saves);
      Loss& loss = losses_[gap.listing] = known.try_emplace(gap.listing, Loss{due}).first->second;
      if (loss.hopeless || now < loss.due) continue;
      const bool lacks_source = gap.lacks_source && !(waypoint_ && follows_waypoint(Draft(run, gap)));
      const std::string before =
          std::exchange(loss.lack, lack.empty() && lacks_source ? awaiting_import : lack);
      if (!loss.lack.empty() && loss.lack != before) log_obstacle(run.id(), gap, loss.lack);
      if (draft_ || !loss.lack.empty() || !may_work_on(run.id())) continue;
      if (would_interrupt() && !may_interrupt_for(run.id(), gap)) continue;
      if (!next || loss.due < next->due) next = {&run, gap, loss.due};
    }
  }
  if (!next) return;
  draft_.emplace(*next->run, next->gap);
  unhindered_ = now;
  if (!follows_waypoint(*draft_)) set_waypoint(std::nullopt);
}

bool Historian::prepare() {
  review();
  if (!draft_) return false;
  if (!fatal_.empty()) {
    put_off(std::exchange(fatal_, {}), false);
    return false;
  }
  if (!draft_->is_complete()) return true;
  const RunRecord& run = *find_run(registry_.record(), draft_->run());
  draft_->gap().chapter ? store_chapter(run) : replace_save(run);
  return false;
}

Launcher::Verdict Historian::consider_launch() {
  const RunRecord& run = *find_run(registry_.record(), draft_->run());
  replay_ = draft_->as_run(run);
  if (!waypoint_ || waypoint_->manifest.id.step <= run.replay_step())
    replay_.set_unexplained_faults(run.replay_faults());
  Launcher::Verdict verdict = launcher_.consider(replay_, waypoint(), true);
  const Duration now = services_.loop.now();
  if (verdict.waiting.empty()) unhindered_ = now;
  if (!verdict.fatal.empty() || now - unhindered_ > longest_wait) {
    put_off(verdict.fatal.empty() ? verdict.waiting : verdict.fatal, false);
    return {};
  }
  unexplained_faults_ = verdict.suspicions.unexplained_faults;
  if (verdict.launch)
    collector_.hold_for_replay(replay_.id(),
                               waypoint_ ? std::optional(waypoint_->manifest.id) : std::nullopt);
  return verdict;
}

/// A coordinator that keeps meeting faults passes its role on, so only the record can count them all.
void Historian::record_launch(Record& record, uint64_t step, const std::string& /*rollback*/) {
  RunRecord& run = run_in(record, replay_.id());
  run.set_replay_faults(unexplained_faults_);
  run.set_replay_step(unexplained_faults_ == 0 ? 0 : std::max(step, run.replay_step()));
}

std::string Historian::describe_launch(const Launch& launch) {
  return fmt::format("recomputes run {} from step {} to step {}", replay_.id(), launch.opening.step,
                     replay_.definition().steps());
}

void Historian::take(Epoch& epoch, StoredState state) {
  launcher_.note_progress(control_.nodes());
  draft_->take(state);
  if (draft_->is_complete()) {
    ending_ = std::move(state);
    return control_.end_epoch();
  }
  const uint64_t step = state.manifest.id.step;
  if (draft_->can_follow(step)) set_waypoint(std::move(state));
  if (!end_if_halted(epoch, step)) epoch.release(roster_);
}

/// The blob is named after `ending_`, which is later than the waypoint, so no housekeeping deletes it.
void Historian::store_chapter(const RunRecord& run) {
  if (storing_ && !stored_) return;
  if (!storing_) {
    std::optional<Bytes> bytes = draft_->bytes();
    if (!bytes || !ending_) return put_off(impure, true);
    const Crew crew = launcher_.crew(run);
    if (!crew.lack.empty()) return put_off(crew.lack, false);
    storing_since_ = services_.loop.now();
    storing_ = services_.vault.store_blob(ending_->manifest.id, std::move(*bytes), crew.holders,
                                          crew.redundancy, [this](SaveResult result) {
                                            stored_ = std::move(result);
                                            changed_();
                                          });
    return;
  }
  if (!stored_->failure.empty()) return put_off(std::string(stored_->failure), false);
  Piece& blob = stored_->part.pieces.front();
  custodian_.credit(blob, storing_since_);
  commit([&](RunRecord& mended) {
    mended.mutable_history()->mutable_chapters(*draft_->gap().chapter)->set_blob(string_of(serialise(blob)));
  });
}

void Historian::replace_save(const RunRecord& run) {
  const std::string& listing = draft_->gap().listing;
  const auto index = static_cast<int>(std::ranges::find(run.saves(), listing) - run.saves().begin());
  if (index == run.saves_size()) return drop_draft();
  if (Manifest::parse(view_of(listing)).digest != ending_->manifest.digest) return put_off(impure, true);
  commit([&](RunRecord& mended) { mended.set_saves(index, string_of(ending_->manifest.serialise())); });
}

void Historian::commit(const std::function<void(RunRecord&)>& mend) {
  registry_.change(
      [&](Record& record) {
        RunRecord& run = run_in(record, draft_->run());
        mend(run);
        forget_faults(run);
      },
      [this] {
        services_.log("{} is recomputed", words_for(draft_->gap()));
        failures_.erase(draft_->run());
        set_waypoint(std::move(ending_));
        drop_draft();
        next_look_ = {};
      });
}

void Historian::set_waypoint(std::optional<StoredState> state) {
  waypoint_ = std::move(state);
  if (!waypoint_) return collector_.hold_for_replay(0, std::nullopt);
  collector_.hold_for_replay(waypoint_->manifest.id.run, waypoint_->manifest.id);
}

void Historian::note_fault(const Epoch& epoch, const std::string& reporter, const wire::Trouble& trouble) {
  Job::note_fault(epoch, reporter, trouble);
  if (trouble.kind() == wire::Trouble::CRASH) fatal_ = trouble.text();
  // The state that it goes on from takes room too.
  const Redundancy redundancy = epoch.redundancy();
  if (trouble.kind() == wire::Trouble::NOT_SAVED &&
      !custodian_.has_room_for(2 * epoch.save_bytes() / redundancy.copies, redundancy))
    repairer_.make_room();
}

void Historian::epoch_ends(const Epoch& /*epoch*/) { unhindered_ = services_.loop.now(); }

void Historian::start_afresh() {
  drop_draft();
  set_waypoint(std::nullopt);
  losses_.clear();
  failures_.clear();
}

void Historian::log_obstacle(uint64_t run, const Gap& gap, const std::string& obstacle) const {
  services_.log("cannot recompute {} of run {}: {}", words_for(gap), run, obstacle);
}

/// The active run, if there is one, has the nodes meanwhile.
void Historian::put_off(const std::string& obstacle, bool hopeless) {
  log_obstacle(draft_->run(), draft_->gap(), obstacle);
  const Duration now = services_.loop.now();
  if (would_interrupt()) {
    Failure& failure = failures_[draft_->run()];
    failure = {now, std::clamp(growth_of_pause * failure.pause, pause_after_obstacle, longest_pause)};
  }
  // The run's other gaps are likely to meet the same obstacle, so those of other runs go first. They keep
  // their order, or the run's first few would take every turn.
  const RunRecord* run = find_run(registry_.record(), draft_->run());
  if (run) {
    std::vector<Duration*> dues;
    for (const Gap& gap : gap_finder_.gaps_in(*run)) {
      const auto loss = losses_.find(gap.listing);
      if (loss != losses_.end()) dues.push_back(&loss->second.due);
    }
    std::ranges::stable_sort(dues, {}, [](const Duration* due) { return *due; });
    for (Duration earliest = now; Duration * due : dues)
      earliest = (*due = std::max(*due, earliest)) + Duration(1);
  }
  losses_[draft_->gap().listing] = {now + pause_after_obstacle, obstacle, hopeless};
  if (run && run->replay_faults() != 0)
    registry_.change([&](Record& record) { forget_faults(run_in(record, draft_->run())); });
  drop_draft();
}

void Historian::drop_draft() {
  if (epoch()) control_.end_epoch();
  launcher_.forget_run();
  draft_.reset();
  ending_.reset();
  storing_.reset();
  stored_.reset();
  fatal_.clear();
  changed_();
}

}  // namespace halo
