#include "cli/job/archiver.hpp"

#include <fmt/format.h>

#include <regex>

#include "cli/commands/commands.hpp"
#include "cli/opened_run.hpp"
#include "cluster/coordinator/epochs/launch.hpp"
#include "cluster/coordinator/epochs/model_supply.hpp"
#include "output/archive.hpp"
#include "output/recorded/archived.hpp"

namespace halo::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration check_interval = 100ms;
constexpr Duration status_period = 2s;
constexpr Duration longest_pause = 30s;
constexpr Duration least_period = 1min;
constexpr int pauses_for_each_archive = 9;
constexpr Duration least_patience = 3min;
/// A last save that takes longer may not get its archive in time, so the save before it is archived
/// meanwhile.
constexpr Duration quick_stop = 2s;
/// A cluster that is silent for this long has lost its quorum, or lacks a keeper that will never start.
constexpr uint64_t silence_s = 30;
/// For machines that only restart. A cluster waits as long before it recomputes a saved step.
constexpr Duration time_for_machines_to_return = 30s;

/// The one place where a job turns a saved step into an archive.
void make_archive(const OpenedRun& run, const Manifest& state, const fs::path& folder,
                  const std::optional<fs::path>& latest) {
  std::shared_ptr<SavedRun> earlier;
  if (latest && run.saved()->definition().has_recording())
    earlier = OpenedRun({.place = {.cluster = *latest}}).saved();
  write_archive(*run.saved(), state, folder, earlier.get());
  for (const CopyFault& fault : run.saved()->faults())
    print_warning(fault.text() + "; another copy was read");
}

std::vector<uint64_t> kept_steps_of(const RunStatus& run) {
  std::vector<uint64_t> steps;
  std::ranges::copy_if(run.kept_steps(), std::back_inserter(steps),
                       [&](uint64_t step) { return keeps(run.definition(), step); });
  return steps;
}

/// Whether the run lacks what cannot be recomputed, which only a client can store again.
bool awaits_submission(const RunStatus& run) {
  return run.reason() == awaiting_import || run.reason() == awaiting_model;
}

/// A new cluster waits for all its keepers, since a silent one might hold earlier runs. In a job none does.
std::vector<Address> absent_keepers_in(const std::string& obstacle) {
  std::smatch list;
  if (!std::regex_search(obstacle, list, std::regex("waiting for (.*) to start"))) return {};
  const std::regex comma(", ");
  return {std::sregex_token_iterator(list[1].first, list[1].second, comma, -1), std::sregex_token_iterator()};
}

void pause(Duration time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, time, [] { return false; });
}

}  // namespace

void keep_checking(Loop& loop, std::function<void()> check) {
  loop.after(check_interval, [&loop, check = std::move(check)] {
    check();
    keep_checking(loop, check);
  });
}

void ArchiveTimes::add_to(CLI::App& command) {
  constexpr uint64_t most_seconds = 100'000'000;
  add_number(command, "--archive-every", period_s,
             "Seconds between periodic archives (default: 60, or nine times what one takes)", 1,
             most_seconds);
  add_number(
      command, "--archive-patience", patience_s,
      "Seconds for which a first or last archive is tried (default: 180, or as long as its steps took)", 1,
      most_seconds);
}

Archiver::Archiver(Plan plan)
    : plan_(std::move(plan)),
      cluster_{.cluster = plan_.job.cluster_file(), .timeout_s = silence_s},
      thread_([this](const std::stop_token& stop) { work(stop); }) {}

bool Archiver::is_hopeless() const {
  const std::scoped_lock lock(mutex_);
  const Duration patience = plan_.times.patience_s ? *plan_.times.patience_s * 1s : least_patience;
  return !has_succeeded_ && failing_since_ && Clock::now() - *failing_since_ > patience;
}

Duration Archiver::longest_archive() const {
  const std::scoped_lock lock(mutex_);
  return longest_archive_;
}

void Archiver::note_if_stranded(uint64_t run, const ClusterStatus& status) {
  const auto listed = std::ranges::find(status.runs(), run, &RunStatus::run);
  const bool is_lost = listed == status.runs().end();
  if (is_lost || !awaits_submission(*listed)) {
    lacks_state_since_.reset();
  } else if (!lacks_state_since_) {
    lacks_state_since_ = Clock::now();
  }
  if (is_lost || (lacks_state_since_ && Clock::now() - *lacks_state_since_ > time_for_machines_to_return))
    stranded_run_ = run;
}

/// The cluster would recompute it from the run's first state, and the archive is never further back.
void Archiver::note_lost_recording(uint64_t run, const ClusterStatus& status) {
  if (status.runs_size() != 1 || status.runs(0).run() != run) return;
  if (!lacks_recording_since_ || lacks_recording_since_->first != run)
    lacks_recording_since_ = {run, Clock::now()};
  if (Clock::now() - lacks_recording_since_->second > time_for_machines_to_return) stranded_run_ = run;
}

std::optional<fs::path> Archiver::give_up(const RunStatus& run) {
  std::optional<fs::path> archive = series_of(run).keep_latest();
  const std::scoped_lock lock(mutex_);
  given_up_.insert(run.run());
  return archive;
}

bool Archiver::is_given_up(const RunStatus& run) const {
  const std::scoped_lock lock(mutex_);
  return given_up_.contains(run.run());
}

void Archiver::work(const std::stop_token& stop) {
  for (Duration wait = status_period; !stop.stop_requested(); pause(wait, stop)) {
    const uint64_t own_run = own_run_;  // first, so that the status is not older than the run
    const std::optional<ClusterStatus> status = status_or_recovery(stop);
    if (!status) continue;
    note_if_stranded(own_run, *status);
    try {
      for (const RunStatus& run : status->runs()) keep_up_with(run, stop);
      wait = status_period;
      lacks_recording_since_.reset();
    } catch (const std::exception& error) {
      if (dynamic_cast<const LostRecording*>(&error) != nullptr) note_lost_recording(own_run, *status);
      if (!stop.stop_requested()) tell_failure(error.what());
      wait = std::min(2 * wait, longest_pause);
    }
  }
}

std::optional<ClusterStatus> Archiver::status_or_recovery(const std::stop_token& stop) {
  std::vector<Address> gone;
  try {
    EventPrinter printer(false);
    Connection connection(cluster_, printer);
    keep_checking(connection.loop(), [&] {
      if (stop.stop_requested()) throw std::runtime_error("the job is over");
    });
    auto status = connection.ask<ClusterStatus>(&Client::status);
    has_answered_ = true;
    return status;
  } catch (const std::exception& error) {
    // Nobody can tell which machines of a working cluster are gone, so all are named: those that live join
    // again at once.
    gone = has_answered_ ? plan_.nodes : absent_keepers_in(error.what());
    if (stop.stop_requested() || gone.empty()) return std::nullopt;
    std::fprintf(stderr, "The job goes on with the machines that answer, since %s\n", error.what());
  }
  try {
    recover_cluster(cluster_, gone);
  } catch (const std::exception& error) {
    print_warning(error.what());
  }
  return std::nullopt;
}

void Archiver::keep_up_with(const RunStatus& run, const std::stop_token& stop) {
  if (!run.has_saved_step() || is_given_up(run)) return;
  ArchiveSeries& series = series_of(run);
  series.advance();
  for (const uint64_t step : series.due_steps()) {
    if (!stop.stop_requested()) archive(run.run(), series, step);
  }
  std::unique_lock lock(mutex_);
  const Clock::time_point began = Clock::now();
  const bool is_due = began >= next_periodic_[run.run()] || (hurry_from_ && began >= *hurry_from_) ||
                      run.phase() != RUN_ACTIVE;
  lock.unlock();
  if (!is_due || !series.lacks(run.saved_step()) || stop.stop_requested()) return;
  archive(run.run(), series, std::nullopt);
  const Duration usual = std::max<Duration>(least_period, pauses_for_each_archive * (Clock::now() - began));
  lock.lock();
  next_periodic_[run.run()] = Clock::now() + (plan_.times.period_s ? *plan_.times.period_s * 1s : usual);
}

/// With no `step`, whichever is the last by then: the run may have replaced the one that a status named.
void Archiver::archive(uint64_t run, ArchiveSeries& series, std::optional<uint64_t> step) {
  if (step && !series.lacks(*step)) return;
  const Clock::time_point began = Clock::now();
  const OpenedRun opened({.place = {.cluster = cluster_.cluster}, .run = run}, /*with_history=*/true);
  const Manifest& state = opened.saved()->state(step);
  series.expect(kept_steps_of(status_of(opened.saved()->metadata())));
  const auto archive = series.add(
      state.id.step, [&](const fs::path& folder) { make_archive(opened, state, folder, series.latest()); });
  if (!archive) return;
  series.advance();
  std::fputs(fmt::format("Archived step {} as {}\n", state.id.step, archive->string()).c_str(), stderr);

  const std::scoped_lock lock(mutex_);
  last_success_ = Clock::now();
  longest_archive_ = std::max<Duration>(longest_archive_, last_success_ - began);
  has_succeeded_ = true;
  told_failure_.clear();
}

ArchiveSeries& Archiver::series_of(const RunStatus& run) {
  const std::string name = fmt::format("run-{}", run.run());
  const bool is_own =
      run.definition().has_job_origin() && plan_.owner != nullptr && !plan_.owner->is_displaced();
  const ArchiveSeries::Place place{.folder = is_own ? plan_.results : plan_.job.path / name,
                                   .drafts = plan_.job.drafts() / (is_own ? "own" : name),
                                   .job = plan_.job.path.filename(),
                                   .owner = is_own ? plan_.owner : nullptr};
  const std::scoped_lock lock(mutex_);
  ArchiveSeries& series =
      series_.try_emplace(place.folder, place, is_own ? plan_.start : std::nullopt).first->second;
  series.expect(kept_steps_of(run));
  return series;
}

void Archiver::tell_failure(const std::string& text) {
  const std::scoped_lock lock(mutex_);
  if (!failing_since_) failing_since_ = Clock::now();
  if (std::exchange(told_failure_, text) != text)
    print_warning("an archive has failed, and will be tried again: " + text);
}

/// False while the other thread is writing one of the run's archives. One failure does not hold up the
/// others.
bool Archiver::conclude(const RunStatus& run) {
  if (!run.has_saved_step() || is_given_up(run)) return true;
  ArchiveSeries& series = series_of(run);
  std::vector<uint64_t> steps = series.due_steps();
  steps.insert(steps.begin(), run.saved_step());
  std::exception_ptr failure;
  for (const uint64_t step : steps) {
    try {
      archive(run.run(), series, step);
    } catch (const std::exception&) {
      failure = std::current_exception();
    }
  }
  series.advance();
  if (failure) std::rethrow_exception(failure);
  return series.conclude_at(run.saved_step());
}

ClusterStatus Archiver::finish(const std::function<void()>& after_failure) {
  std::unique_lock lock(mutex_);
  const Clock::time_point began = Clock::now();
  hurry_from_ = began + quick_stop;
  // To wait for longer than the steps took would cost more than computing them again.
  const Duration patience = plan_.times.patience_s
                                ? *plan_.times.patience_s * 1s
                                : std::max<Duration>(least_patience, began - last_success_);
  lock.unlock();

  std::optional<Clock::time_point> deadline;
  for (Duration wait = 1s;; wait = std::min(2 * wait, longest_pause)) {
    try {
      EventPrinter printer(false);
      Connection connection(cluster_, printer);
      auto status = connection.ask<ClusterStatus>(&Client::status);
      for (RunStatus& run : *status.mutable_runs()) {
        if (run.phase() == RUN_ACTIVE)
          run = connection.ask<RunStatus>([&](Client& client, auto done) { client.stop(run.run(), done); });
        if (run.phase() == RUN_ACTIVE) throw std::runtime_error("the run was resumed while the job ended");
      }
      for (auto run = status.runs().rbegin(); run != status.runs().rend(); ++run) {
        while (!conclude(*run)) std::this_thread::sleep_for(check_interval);
      }
      // The caller deletes the drafts, and the other thread may still be writing one that is no longer
      // needed.
      thread_.request_stop();
      thread_.join();
      return status;
    } catch (const std::exception& error) {
      if (!deadline) deadline = Clock::now() + patience;
      if (Clock::now() > *deadline)
        throw std::runtime_error(fmt::format("not all steps are archived: {}", error.what()));
      tell_failure(error.what());
    }
    after_failure();
    std::this_thread::sleep_for(wait);
  }
}

}  // namespace halo::cli
