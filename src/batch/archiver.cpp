#include "batch/archiver.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <regex>

#include "access/cluster_recovery.hpp"
#include "access/opened_run.hpp"
#include "base/descriptor.hpp"
#include "cluster/coordinator/epochs/launch.hpp"
#include "cluster/coordinator/epochs/model_supply.hpp"
#include "host/machine.hpp"
#include "output/archive.hpp"
#include "output/recorded/archived.hpp"
#include "output/verify.hpp"
#include "platform/real/file_systems.hpp"
#include "platform/real/files.hpp"

namespace halo::batch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration check_interval = 100ms;
/// A cluster that is silent for this long has lost its quorum, or lacks a keeper that will never start.
constexpr uint64_t silence_s = 30;

/// A new cluster waits for all its keepers, since a silent one might hold earlier runs. In a job none does.
std::vector<Address> absent_keepers_in(const std::string& obstacle) {
  std::smatch list;
  if (!std::regex_search(obstacle, list, std::regex("waiting for (.*) to start"))) return {};
  const std::regex comma(", ");
  return {std::sregex_token_iterator(list[1].first, list[1].second, comma, -1), std::sregex_token_iterator()};
}

/// Nothing that a task leaves among the drafts is of any use afterwards.
struct DraftFolder {
  ~DraftFolder() {
    std::error_code left_over;
    fs::remove_all(path, left_over);
  }
  fs::path path;
};

/// Only trying tells, since a quota shows in no count of free blocks.
bool has_room_for(uint64_t bytes, const fs::path& folder) {
  std::string probe = folder / ".halo-room-XXXXXX";
  const Descriptor file(mkostemp(probe.data(), O_CLOEXEC));
  return file.is_open() && unlink(probe.c_str()) == 0 &&
         posix_fallocate(file.number(), 0, static_cast<off_t>(bytes)) == 0 && fsync(file.number()) == 0;
}

}  // namespace

void keep_checking(Loop& loop, std::function<void()> check) {
  loop.after(check_interval, [&loop, check = std::move(check)] {
    check();
    keep_checking(loop, check);
  });
}

std::vector<uint64_t> kept_steps_of(const RunStatus& run) {
  std::vector<uint64_t> steps;
  std::ranges::copy_if(run.kept_steps(), std::back_inserter(steps),
                       [&](uint64_t step) { return keeps(run.definition(), step); });
  return steps;
}

void Attempt::go_on() const {
  if (is_given_up) throw std::runtime_error("the job has given this up");
}

Archiver::Archiver(Plan plan, std::vector<Address> nodes)
    : plan_(std::move(plan)),
      nodes_(std::move(nodes)),
      cluster_{.cluster = plan_.job.cluster_file(), .timeout_s = silence_s, .any_owner = true},
      spares_(plan_.job.spare_folders()) {
  series_.try_emplace(job::own_series, plan_.results, plan_.job.path.filename(), plan_.owner.get(),
                      plan_.start);
}

job::Outcome Archiver::perform(Attempt& attempt) {
  const job::Task& task = attempt.task;
  job::Outcome outcome;
  bool is_sound = true;
  try {
    if (task.kind == job::Task::look) {
      outcome.view = look(attempt);
    } else if (task.kind == job::Task::recover) {
      recover();
    } else if (task.kind == job::Task::stop || task.kind == job::Task::stop_at_once) {
      stop(attempt);
    } else if (task.writes() || task.kind == job::Task::write_spare) {
      write(attempt, outcome);
    } else if (task.kind == job::Task::check) {
      outcome.damaged = check(attempt);
    } else if (task.kind == job::Task::link) {
      const fs::path draft = plan_.job.drafts() / fmt::format("latest-{}", task.series);
      is_sound = series_of(task.series).link(task.step, draft, [&] { attempt.go_on(); });
    } else if (task.kind == job::Task::keep) {
      is_sound = series_of(task.series).keep(task.step.value_or(0));
    } else if (task.kind == job::Task::make_way) {
      const DraftFolder drafts{drafts_of(task)};
      series_of(task.series).make_way(task.step.value_or(0), drafts.path);
    } else {
      const DraftFolder drafts{drafts_of(task)};
      is_sound =
          series_of(task.series).remove(task.steps, task.step.value_or(0), checker_for(attempt), drafts.path);
    }
  } catch (const std::exception& error) {
    outcome.failure = error.what();
  }
  if (!is_sound) outcome.damaged = {task.step.value_or(0)};
  return outcome;
}

job::RunView Archiver::view_of_run(const RunStatus& run) const {
  const std::string& reason = run.reason();
  const bool cannot_begin = reason == fmt::format("waiting for {} nodes", run.definition().wait_for_nodes());
  return {
      .id = run.run(),
      .is_of_chain = plan_.owner && run.definition().has_job_origin(),
      .is_active = run.phase() == RUN_ACTIVE,
      .is_done = run.phase() == RUN_DONE,
      .is_whole = run.copies() > 0,
      .is_being_mended = run.is_being_mended(),
      .lacks_state = reason == awaiting_import || reason == awaiting_model || (plan_.owner && cannot_begin),
      .lacks_room = reason.starts_with("waiting for room on") ||
                    reason.starts_with("the cluster's disks are too small"),
      .saved_step = run.has_saved_step() ? std::optional(run.saved_step()) : std::nullopt,
      .kept_steps = kept_steps_of(run)};
}

job::ClusterView Archiver::look(const Attempt& attempt) try {
  EventPrinter printer(false);
  ClusterConnection connection(cluster_, printer);
  keep_checking(connection.loop(), [&] { attempt.go_on(); });
  const auto status = connection.ask<ClusterStatus>(&Client::status);
  const std::scoped_lock lock(mutex_);
  status_ = status;
  job::ClusterView view;
  for (const NodeStatus& node : status.nodes()) view.machines.insert(node.machine());
  for (const RunStatus& run : status.runs()) {
    definitions_[run.run()] = run.definition();
    view.runs.emplace_back(view_of_run(run)).lacks_machines =
        view.machines.size() < redundancy_of(run.definition(), view.machines.size()).copies;
  }
  return view;
} catch (const std::exception& error) {
  const std::scoped_lock lock(mutex_);
  silence_ = error.what();
  throw;
}

void Archiver::recover() {
  std::unique_lock lock(mutex_);
  const std::string why = silence_;
  // Nobody can tell which machines of a working cluster are gone, so all are named: those that live join
  // again at once.
  const std::vector<Address> gone = status_ ? nodes_ : absent_keepers_in(why);
  lock.unlock();
  if (gone.empty()) return;
  std::fprintf(stderr, "The job goes on with the machines that answer, since %s\n", why.c_str());
  recover_cluster(cluster_, gone);
}

void Archiver::stop(const Attempt& attempt) {
  EventPrinter printer(false);
  ClusterConnection connection(cluster_, printer);
  keep_checking(connection.loop(), [&] { attempt.go_on(); });
  connection.ask<RunStatus>([&](Client& client, auto done) {
    client.stop(attempt.task.run, done, attempt.task.kind == job::Task::stop_at_once);
  });
  if (connection.status_of_run(attempt.task.run).phase() == RUN_ACTIVE)
    throw std::runtime_error("the run was resumed while the job ended");
}

void Archiver::write(Attempt& attempt, job::Outcome& outcome) {
  const job::Task& task = attempt.task;
  outcome.is_fault_of_nodes = true;
  const OpenedRun opened({.place = cluster_, .run = task.run}, /*with_history=*/true);
  SavedRun& run = *opened.saved();
  run.stored_model();
  const Manifest& state = run.state(task.step);
  outcome.is_fault_of_nodes = false;
  outcome.step = state.id.step;
  outcome.view.runs = {view_of_run(status_of(run.metadata()))};

  ArchiveSeries& series = series_of(task.series);
  if (series.path_of(state.id.step)) return;
  if (task.kind == job::Task::write_spare) return write_spare(attempt, run, state);
  const DraftFolder drafts{drafts_of(task)};
  const fs::path draft = drafts.path / archive_name(state.id.step);
  try {
    write_archive(run, state, draft, {.likeliest = series.newest(), .checker = checker_for(attempt)});
  } catch (const std::exception& error) {
    outcome.is_fault_of_nodes = dynamic_cast<const Corrupt*>(&error) != nullptr ||
                                dynamic_cast<const LostRecording*>(&error) != nullptr;
    std::error_code left_over;
    fs::remove_all(draft, left_over);
    outcome.is_crowded_out = !outcome.is_fault_of_nodes && fits_only_in_place_of(task, run, state);
    throw;
  }
  for (const CopyFault& fault : run.faults()) print_warning(fault.text() + "; another copy was read");
  attempt.go_on();
  series.publish(state.id.step, draft, /*is_periodic=*/!keeps(run.definition(), state.id.step));
}

/// Nobody has offered those folders, so each keeps at least as much room as is taken.
void Archiver::write_spare(Attempt& attempt, SavedRun& run, const Manifest& state) {
  const auto spare = std::ranges::find_if(spares_, [&](const JobFolder& folder) {
    const fs::path place = folder.path.parent_path();
    return file_system_of(place).medium != Medium::memory && has_room_for(2 * state.bytes() + 1, place);
  });
  if (spare == spares_.end()) throw std::runtime_error("no other folder has room for a spare archive");
  const fs::path archive = spare->folder_of_run(attempt.task.run) / archive_name(state.id.step);
  try {
    const DraftFolder drafts{spare->drafts() / drafts_of(attempt.task).filename()};
    const fs::path draft = drafts.path / archive.filename();
    write_archive(run, state, draft, {series_of(attempt.task.series).newest(), checker_for(attempt)});
    if (!checker_for(attempt).is_sound(draft)) throw Corrupt(draft.string() + " cannot be read back");
    make_folders(archive.parent_path());
    if (!fs::exists(archive)) fs::rename(draft, archive);
    sync_name(archive);
  } catch (const std::exception&) {
    for (const fs::path& if_empty : {spare->drafts(), spare->path}) rmdir(if_empty.c_str());
    throw;
  }
  print_warning(fmt::format("until the job's folder takes step {}, it has a spare archive: {}", state.id.step,
                            archive.string()));
}

bool Archiver::fits_only_in_place_of(const job::Task& write, SavedRun& run, const Manifest& state) {
  const auto periodic =
      write.steps.empty() ? std::nullopt : series_of(write.series).expendable(write.steps[0]);
  const std::unique_ptr<SavedRun> older = periodic ? open_archive_if_readable(*periodic) : nullptr;
  if (!older) return false;
  uint64_t added = run.metadata().ByteSizeLong();
  for (const Shard& log_segment : run.files().log_segments) added += log_segment.bytes;
  for (const RecordedSegment& rows : segments_in(run.metadata().recording(), write.run, write.steps[0] + 1))
    added += run.listing(rows.id).manifest.bytes();
  const uint64_t growth = state.bytes() - std::min(state.bytes(), older->state().bytes());
  return !has_room_for(state.bytes() + older->files().model.bytes + added, drafts_of(write)) &&
         has_room_for(growth + added, drafts_of(write)) && is_intact(run);
}

void Archiver::measure(Attempt& attempt) const {
  uint64_t bytes = 0;
  for (const JobFolder& folder : attempt.task.writes() ? std::vector{plan_.job} : spares_)
    bytes += bytes_in(folder.drafts() / drafts_of(attempt.task).filename());
  if (attempt.draft_bytes.exchange(bytes) != bytes) attempt.has_progressed = true;
}

std::vector<uint64_t> Archiver::check(Attempt& attempt) {
  const job::Task& task = attempt.task;
  ArchiveSeries& series = series_of(task.series);
  ArchiveChecker checker = checker_for(attempt);
  checker.reads_known_files = task.reads_anew;
  if (task.reads_anew) sound_files_.forget_rows();
  std::vector<uint64_t> damaged;
  for (const uint64_t step : task.steps) {
    const std::optional<fs::path> archive = series.check(step, checker);
    attempt.has_progressed = true;
    if (!archive) {
      damaged.push_back(step);
    } else if (std::unique_lock lock(mutex_); announced_.insert(*archive).second) {
      lock.unlock();
      std::fputs(fmt::format("Archived step {} as {}\n", step, archive->string()).c_str(), stderr);
    }
  }
  return damaged;
}

ArchiveChecker Archiver::checker_for(Attempt& attempt) {
  return {.known = &sound_files_, .threads = usable_cores(), .after_each_read = [&attempt] {
            attempt.has_progressed = true;
            attempt.go_on();
          }};
}

ArchiveSeries& Archiver::series_of(uint64_t id) {
  const std::scoped_lock lock(mutex_);
  return series_.try_emplace(id, plan_.job.folder_of_run(id), plan_.job.path.filename()).first->second;
}

fs::path Archiver::drafts_of(const job::Task& task) const {
  return plan_.job.drafts() / std::to_string(task.number);
}

std::optional<RunStatus> Archiver::status_of_run(uint64_t run) const {
  const std::scoped_lock lock(mutex_);
  if (!status_) return std::nullopt;
  const auto listed = std::ranges::find(status_->runs(), run, &RunStatus::run);
  return listed == status_->runs().end() ? std::nullopt : std::optional(*listed);
}

RunDefinition Archiver::definition_of(uint64_t run) const {
  const std::scoped_lock lock(mutex_);
  return definitions_.at(run);
}

std::optional<fs::path> Archiver::archive_of(uint64_t series, std::optional<uint64_t> step) {
  return step ? series_of(series).path_of(*step) : std::nullopt;
}

}  // namespace halo::batch
