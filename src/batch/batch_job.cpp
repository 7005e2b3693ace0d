#include "batch/batch_job.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "access/opened_run.hpp"
#include "batch/continuation.hpp"
#include "platform/real/files.hpp"

namespace halo::batch {
namespace {

using namespace std::chrono_literals;

/// The first may give up while the cluster waits for a keeper, and the next while it goes on without that.
constexpr int most_submissions = 4;
constexpr Duration round_period = 20ms;
constexpr Duration measuring_period = 2s;
constexpr Duration pause_after_failed_notice = 500ms;
constexpr Duration time_for_last_events = 20s;

job::Policy::Settings policy_for(const ArchiveTimes& times, std::optional<uint64_t> start, size_t machines) {
  const auto in_seconds = [](std::optional<uint64_t> count) {
    return count ? std::optional<Duration>(*count * 1s) : std::nullopt;
  };
  return {.start = start,
          .period = in_seconds(times.period_s),
          .patience = in_seconds(times.patience_s),
          .machines = machines};
}

}  // namespace

void tell(const std::function<void()>& report) {
  try {
    report();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
  }
}

BatchJob::BatchJob(const Archiver::Plan& archives, const ArchiveTimes& times, Allocation& allocation,
                   const JobClusterOptions& machines, std::optional<uint64_t> timeout_s,
                   EventPrinter& printer)
    : allocation_(allocation),
      owner_(archives.owner),
      printer_(printer),
      place_{.cluster = archives.job.cluster_file(), .timeout_s = timeout_s, .any_owner = true},
      cluster_(archives.job, allocation, machines),
      policy_(policy_for(times, archives.start, cluster_.addresses().size())),
      archiver_(std::make_shared<Archiver>(archives, cluster_.addresses())),
      told_note_(::open(archives.job.told_note().c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, only_owner)) {}

BatchJob::~BatchJob() {
  for (const auto& attempt : attempts_) attempt->is_given_up = true;
}

void BatchJob::submit(Submission submission, bool without_past) {
  without_past_ = without_past;
  // A job on one machine has only its archives to outlive that.
  submission.definition.set_share_machines(cluster_.addresses().size() == 1);
  first_submission_ = std::move(submission);
  try {
    run_ = start(first_submission_);
  } catch (const std::exception&) {
    try {
      cluster_.give_up_data({}, {});
    } catch (const std::exception& error) {
      print_warning(fmt::format("{}\n{}", error.what(), cluster_.rescue_advice()));
    }
    throw;
  }
  policy_.note_submitted(run_.run());
  tell([&] { printer_.submitted(run_); });
  printer_.expect(run_.definition());
}

/// Stops the run that it replaces, if the cluster has that.
RunStatus BatchJob::start(Submission submission, bool forgets_replaced) {
  for (int attempt = 1;; ++attempt) {
    try {
      if (submission.read_again) submission.next_chunk = submission.read_again();
      if (owner_) replace_file(cluster_.folder().run_note(), view_of(identity_of(submission.definition)));
      ClusterConnection connection(place_, printer_);
      keep_checking(connection.loop(), [this] {
        advance();
        if (cut_ != Interruption::none) throw Cut(cut_);
        if (!policy_.trouble().empty()) throw std::runtime_error(policy_.trouble());
      });
      if (const uint64_t old = submission.replaces;
          old != 0 && connection.status_of_run(old).has_definition()) {
        connection.ask<RunStatus>(
            [&](Client& client, auto done) { client.stop(old, done, /*at_once=*/true); });
        if (forgets_replaced &&
            connection.status_of_run(old).saved_step() <= submission.definition.first_step())
          connection.ask<ClusterStatus>([&](Client& client, auto done) { client.forget(old, done); });
      }
      return connection.ask<RunStatus>([&](Client& client, auto done) { client.submit(submission, done); });
    } catch (const std::exception& error) {
      const bool may_pass =
          !policy_.is_ending() && dynamic_cast<const BadInput*>(&error) == nullptr && cluster_.has_nodes();
      if (!may_pass || attempt == most_submissions) throw;
      // No machine is ever added to a job, so one that has not come by now is not waited for.
      submission.definition.set_wait_for_nodes(
          std::min<size_t>(submission.definition.wait_for_nodes(), policy_.present_machines()));
      note(fmt::format("The run is submitted again, since {}. The nodes' logs are in {}", error.what(),
                       cluster_.folder().path.string()));
    }
  }
}

Interruption BatchJob::run_to_end() try {
  for (advance(); !policy_.verdict(); advance()) {
    if (const std::optional<job::Task> task = std::exchange(fallback_, {})) fall_back(*task);
    watch_for_a_moment();
  }
  const job::Policy::Verdict verdict = policy_.verdict().value_or(job::Policy::Verdict());
  if (!verdict.failure.empty()) throw std::runtime_error(verdict.failure);
  for (const Duration deadline = now() + time_for_last_events; has_untold_steps() && now() < deadline;)
    watch_for_a_moment();
  watch_.reset();
  cluster_.give_up_data(verdict.coverage, verdict.machines);
  return cut_;
} catch (const std::exception& error) {
  throw std::runtime_error(fmt::format("{}\n{}", error.what(), cluster_.rescue_advice()));
}

RunStatus BatchJob::ended_run() {
  if (const auto run = archiver_->status_of_run(run_.run()); run && !policy_.has_lost_run()) return *run;
  // The nodes have lost the run, so it has come only as far as its archives.
  RunStatus run = run_;
  if (const auto archive = latest())
    run = status_of(OpenedRun({.place = {.cluster = *archive}}).saved()->metadata());
  run.set_phase(RUN_STOPPED);
  return run;
}

/// One round of the policy.
void BatchJob::advance() {
  heed_surroundings();
  collect_outcomes();
  const std::vector<job::Task> tasks = policy_.decide(now());
  if (std::exchange(told_trouble_, policy_.trouble()) != policy_.trouble()) print_warning(told_trouble_);
  inform_clients();
  for (const job::Task& task : tasks) begin(task);
}

void BatchJob::heed_surroundings() {
  cluster_.require_nodes();
  try {
    if (owner_) owner_->expect_in_place();
  } catch (const std::runtime_error& error) {
    policy_.note_lost_folder(error.what());
  }
  if (cut_ != Interruption::none) return;
  for (const auto& [machine, signal] : cluster_.new_signals()) {
    policy_.note_signal(machine, now());
    tasks_signal_ = signal;
    allocation_.ask_again();
  }
  cut_ = reason_to_end();
  if (cut_ == Interruption::none) return;
  note("The job is ending. It saves and archives first.");
  policy_.cut_short();
}

Interruption BatchJob::reason_to_end() {
  if (interruption() != Interruption::none) return interruption();
  if (policy_.has_notice()) return tasks_signal_;
  if (!allocation_.is_time_to_end(policy_.time_to_end())) return Interruption::none;
  return allocation_.is_preempted() ? Interruption::cancelled : Interruption::time_is_up;
}

void BatchJob::collect_outcomes() {
  const bool measures = now() >= next_measurement_;
  if (measures) next_measurement_ = now() + measuring_period;
  attempts_.remove_if([&](const std::shared_ptr<Attempt>& attempt) {
    const job::Task& task = attempt->task;
    if (!policy_.awaits(task) && !std::exchange(attempt->is_overdue, true)) {
      tell_failure(task, job::hung_text);
      if (!task.writes()) return attempt->is_given_up = true;
    }
    if (attempt->has_outcome) {
      tell_failure(task, attempt->outcome.failure);
      policy_.note_outcome(task, attempt->outcome, now());
      return true;
    }
    if (attempt->has_progressed.exchange(false)) policy_.note_progress(task, now());
    const bool has_draft = task.writes() || task.kind == job::Task::write_spare;
    if (measures && has_draft && !attempt->is_overdue && !attempt->is_being_measured.exchange(true)) {
      other_threads_.run([archiver = archiver_, attempt] {
        archiver->measure(*attempt);
        attempt->is_being_measured = false;
      });
    }
    return false;
  });
}

void BatchJob::begin(const job::Task& task) {
  if (task.kind == job::Task::fall_back) {
    fallback_ = task;
    return;
  }
  const auto attempt = attempts_.emplace_back(std::make_shared<Attempt>(task));
  (task.works_on_files() ? file_threads_ : other_threads_).run([archiver = archiver_, attempt] {
    attempt->outcome = archiver->perform(*attempt);
    attempt->has_outcome = true;
  });
}

/// `text` is empty for a success.
void BatchJob::tell_failure(const job::Task& task, const std::string& text) {
  if (text.empty() && task.writes()) told_failure_.clear();
  if (text.empty() || task.kind == job::Task::look || task.kind == job::Task::write_spare) return;
  if (std::exchange(told_failure_, text) != text)
    print_warning(task.works_on_files() ? "an archive has failed, and will be tried again: " + text : text);
  if (!task.works_on_files() || !policy_.is_ending() || std::exchange(has_advised_, true)) return;
  note(fmt::format("While the job tries, make room, or run `halo archive {} --out FOLDER`. Or later see {}",
                   place_.cluster, cluster_.folder().rescue_note().string()));
}

/// See job_clients.hpp. Another thread writes, since the folder may hang.
void BatchJob::inform_clients() {
  if (notices_->is_being_written) return;
  if (notices_->is_ending == policy_.is_ending() && notices_->settled == policy_.settled()) return;
  notices_->is_being_written = true;
  other_threads_.run([notices = notices_, folder = cluster_.folder(), is_ending = policy_.is_ending(),
                      settled = policy_.settled()] {
    try {
      if (is_ending) {
        replace_file(folder.ending_mark(), {});
      } else {
        std::filesystem::remove(folder.ending_mark());
      }
      write_coverage(folder.settled_list(), settled);
      notices->is_ending = is_ending;
      notices->settled = settled;
    } catch (const std::exception&) {
      std::this_thread::sleep_for(pause_after_failed_notice);
    }
    notices->is_being_written = false;
  });
}

void BatchJob::fall_back(const job::Task& task) {
  watch_.reset();
  job::Outcome outcome;
  try {
    const bool is_own = task.series == job::own_series;
    const std::optional<std::filesystem::path> archive = archiver_->archive_of(task.series, task.step);
    const RunDefinition lost = is_own ? first_submission_.definition : archiver_->definition_of(task.run);
    // Only the archive that the job began with can be of an earlier release, and its model has been built.
    const bool is_as_at_first = !archive || (is_own && needs_new_plugin(*archive));
    Submission rest =
        is_as_at_first ? first_submission_ : continue_from(*archive, lost, without_past_, printer_);
    rest.definition.set_wait_for_nodes(0);
    rest.replaces = task.run;
    if (!is_own && rest.definition.has_job_origin()) rest.definition.mutable_job_origin()->set_run(task.run);

    if (task.makes_room) {
      note("The nodes' disks are full. They give up the steps that are archived, and go on from the last.");
    } else {
      Rollback rollback;
      rollback.set_from_step(rest.definition.first_step());
      rollback.set_reason((is_own ? policy_.setback() : fmt::format("the nodes have lost run {}", task.run)) +
                          (archive ? ", so the run goes on from its archive" : ", so the run begins again"));
      tell([&] { printer_.recovery(rollback); });
    }
    const RunStatus run = start(std::move(rest), task.makes_room);
    outcome.run = run.run();
    is_own ? void(run_ = run) : tell([&] { printer_.submitted(run); });
    has_watch_ended_ = false;
  } catch (const std::exception& error) {
    outcome.failure = error.what();
  }
  policy_.note_outcome(task, outcome, now());
  if (outcome.failure.empty() && task.forgets_run) forget(task.run);
}

/// This only frees room, so nothing waits for it.
void BatchJob::forget(uint64_t run) {
  watch_for_a_moment();
  if (watch_) watch_->client().forget(run, [](const Answer<ClusterStatus>&) {});
}

bool BatchJob::has_untold_steps() const {
  const std::optional<RunStatus> run = archiver_->status_of_run(run_.run());
  return run && run->has_saved_step() && run->saved_step() > told_step_ && !policy_.has_lost_run();
}

void BatchJob::watch_for_a_moment() {
  // A run that has ended may have been resumed.
  if (!watch_ && run_.run() != 0 && !policy_.has_lost_run() && (!has_watch_ended_ || has_untold_steps())) {
    has_watch_ended_ = false;
    const auto recovery = [this](const Rollback& rollback) {
      if (policy_.has_lost_run()) return;
      policy_.note_rollback(rollback.from_step());
      if (!policy_.has_lost_run()) tell([&] { printer_.recovery(rollback); });
    };
    const auto ended = [this](const Answer<RunStatus>& answer) {
      has_watch_ended_ = true;
      answer.refusal ? policy_.replace_own_run(answer.refusal->text) : policy_.note_change();
    };
    watch_.emplace(ClusterOptions{.cluster = place_.cluster, .any_owner = true}, printer_)
        .client()
        .watch(
            {.run = run_.run(),
             .from_step = std::exchange(watched_run_, run_.run()) == run_.run() ? told_step_.value_or(0) : 0,
             .saved = [this](const SavedStep& saved) { tell_saved(saved); },
             .recovery = recovery,
             .progress = [this](uint64_t step) { tell([&] { printer_.progress(step); }); },
             .ended = ended});
  }
  if (!watch_) return std::this_thread::sleep_for(round_period);
  RealLoop& loop = watch_->loop();
  loop.after(round_period, [&loop] { loop.stop(); });
  loop.run();
  if (has_watch_ended_ || policy_.has_lost_run()) watch_.reset();
}

void BatchJob::tell_saved(SavedStep saved) {
  policy_.note_saved(saved.step());
  if (saved.step() <= told_step_) return;
  auto& rows = *saved.mutable_ledger();
  rows.erase(rows.begin(), std::find_if(rows.begin(), rows.end(),
                                        [&](const LedgerRow& row) { return row.step() > told_step_; }));
  told_step_ = saved.step();
  tell([&] {
    printer_.saved(saved);
    // If this is lost, a job that fetches the step only tells of it again.
    const std::string note = std::to_string(saved.step());
    std::ignore = pwrite(told_note_.number(), note.data(), note.size(), 0);
  });
}

void BatchJob::note(const std::string& text) {
  tell([&] { printer_.note(text); });
}

}  // namespace halo::batch
