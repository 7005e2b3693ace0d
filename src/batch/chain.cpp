#include "batch/chain.hpp"

#include <fmt/format.h>

#include "access/opened_run.hpp"
#include "base/presence.hpp"
#include "batch/batch_job.hpp"
#include "batch/continuation.hpp"
#include "batch/left_steps.hpp"
#include "host/machine.hpp"
#include "host/private_files.hpp"
#include "output/recorded/archived.hpp"
#include "output/stamp.hpp"
#include "platform/real/files.hpp"

namespace halo::batch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

/// A file server takes up to a minute and a half to free the lock of a machine that it has lost.
constexpr uint64_t lock_patience_s = 120;

void wait_for_other_job(const fs::path& results, const JobOptions& options, EventPrinter& printer) {
  if (!FolderLock::is_held(results)) return;
  printer.note(fmt::format("Waiting: another job is using {}", results.string()));
  const Clock::time_point deadline = Clock::now() + options.timeout_s.value_or(lock_patience_s) * 1s;
  while (FolderLock::is_held(results)) {
    if (Clock::now() > deadline)
      throw BadInput(fmt::format("another job is using {}: name another folder, or wait", results.string()));
    std::this_thread::sleep_for(250ms);
  }
}

/// The caller has the lock of `results`. A job that has lost it may still be writing its last archives.
void tidy_up_after_earlier_jobs(const fs::path& results, EventPrinter& printer) {
  for (const fs::path& path : paths_in(results)) {
    const JobFolder job{path};
    if (!path.filename().string().starts_with("job") || !fs::exists(job.cluster_file())) continue;
    if (FolderLock::is_held(path)) continue;
    fs::remove_all(job.drafts());
    if (fs::exists(job.rescue_note()))
      printer.note(
          fmt::format("An earlier job has left data with its nodes: see {}", job.rescue_note().string()));
  }
}

std::vector<JobFolder> earlier_starts(const fs::path& results, const Allocation& allocation) {
  std::vector<JobFolder> folders;
  for (const std::string& name : allocation.earlier_names()) folders.push_back({results / name});
  return folders;
}

RunMetadata metadata_of_archive(const fs::path& archive) {
  return OpenedRun({.place = {.cluster = archive}}).saved()->metadata();
}

/// `archived` is the step from which the next job goes on.
void report_cut(Interruption cause, std::optional<uint64_t> archived, EventPrinter& printer) {
  const std::string what = cause == Interruption::time_is_up ? "Out of time" : "Interrupted";
  if (!archived) throw std::runtime_error(what + " before the first save.");
  const std::string text = fmt::format("{} at step {}. Submit the same job again to go on.", what, *archived);
  if (cause == Interruption::cancelled) throw std::runtime_error(text);
  printer.note(text);
}

/// With no final slash, also if the folder is new, so that it is the parent of the paths in it.
fs::path results_of(const JobOptions& options) {
  return (fs::weakly_canonical(fs::absolute(options.results)) / "").parent_path();
}

/// Whether the job leaves work for a later one.
enum class Chain : uint8_t { is_finished, goes_on };

void keep_cluster_up(const JobOptions& options, Allocation& allocation, EventPrinter& printer) {
  const JobFolder folder{results_of(options)};
  if (options.has_steps || !options.scenario.model.model.empty())
    throw BadInput("--cluster-only takes no model: submit runs with `halo submit`");
  if (!paths_in(folder.path).empty())
    throw BadInput(fmt::format("{} is not empty: name a new folder", folder.path.string()));
  catch_interruptions();
  BatchJob job({.job = folder, .results = folder.path}, options.times, allocation, options.machines,
               options.timeout_s, printer);
  tell([&] { printer.cluster(folder.cluster_file()); });
  const Interruption cut = job.run_to_end();
  if (cut == Interruption::none)
    throw std::runtime_error("the cluster has ended, with all its runs archived");
}

Chain run_next_part(const JobOptions& options, Allocation& allocation, EventPrinter& printer) {
  if (!options.has_steps) throw BadInput("--steps is required");

  const fs::path results = results_of(options);
  wait_for_other_job(results, options, printer);
  const auto owner = std::make_shared<const FolderLock>(results);
  std::optional<fs::path> latest = latest_archive_in(results);
  catch_interruptions();
  const auto prepare = [&] {
    return prepare_job(options.scenario, options.engine, latest, earlier_starts(results, allocation),
                       printer);
  };
  Submission submission = prepare();
  const bool has_fetched = fetch_left_steps(results, *owner, submission.definition, allocation, printer);
  if (has_fetched) {
    latest = latest_archive_in(results);
    submission = prepare();
  }
  RunDefinition& definition = submission.definition;
  definition.set_name(options.name);
  definition.set_wait_for_nodes(options.wait_for_nodes);
  tidy_up_after_earlier_jobs(results, printer);
  const JobFolder folder{unused_name(results / allocation.name())};
  settle_periodic_archives(results, folder.drafts());
  clear_left_data(results, allocation, printer);

  const std::optional<uint64_t> start = latest ? std::optional(definition.first_step()) : std::nullopt;
  if (latest && start == definition.steps()) {
    const RunMetadata result = metadata_of_archive(*latest);
    if (has_present_stamp(*latest) && !ArchiveChecker{.threads = usable_cores()}.is_sound(*latest)) {
      throw std::runtime_error(fmt::format(
          "the run is done, but {} is damaged: link `latest` to an earlier archive", latest->string()));
    }
    require_all_rows(result);
    printer.done(status_of(result));
    return Chain::is_finished;
  }

  BatchJob job({folder, results, owner, start}, options.times, allocation, options.machines,
               options.timeout_s, printer);
  create_only_private_files();
  if (!latest) keep_for_requeue(submission, folder);
  try {
    job.submit(std::move(submission), options.scenario.without_past);
  } catch (const Cut& cut) {
    report_cut(cut.cause, has_fetched ? start : std::nullopt, printer);
    return Chain::goes_on;
  }
  const Interruption cut = job.run_to_end();
  if (owner->is_displaced()) {
    throw std::runtime_error(fmt::format("the job has lost its hold on {}, so its last archives are in {}",
                                         results.string(), folder.path.string()));
  }
  if (const std::optional<fs::path> archive = job.latest()) require_all_rows(metadata_of_archive(*archive));
  if (cut == Interruption::none) tell([&] { clear_left_data(results, allocation, printer); });
  const RunStatus run = job.ended_run();
  if (run.phase() != RUN_STOPPED) {
    tell([&] { printer.ended(run); });
    return Chain::is_finished;
  }
  tell([&] { printer.stopped(run); });
  if (cut == Interruption::none)
    throw std::runtime_error("the run was stopped. Submit the same job again to go on");
  report_cut(cut, run.has_saved_step() ? run.saved_step() : start, printer);
  return Chain::goes_on;
}

}  // namespace

void run_job(const JobOptions& options) {
  EventPrinter printer(options.json);
  Allocation allocation(options.machines.hosts);
  if (options.cluster_only) return keep_cluster_up(options, allocation, printer);
  // Slurm may kill the job before it has printed its error, so that is told first.
  const auto await_preemption = [&](const std::string& error) {
    allocation.await_preemption([&] {
      tell([&] {
        if (!error.empty()) printer.note(error);
        printer.note("The job is preempted. It waits for Slurm to requeue or cancel it.");
      });
    });
  };
  try {
    if (run_next_part(options, allocation, printer) == Chain::goes_on) await_preemption("");
  } catch (const BadInput&) {
    throw;
  } catch (const std::exception& error) {
    await_preemption(error.what());
    throw;
  }
}

}  // namespace halo::batch
