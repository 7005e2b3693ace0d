// halo job-rescue: archives all that a job has left with its nodes.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <thread>

#include "base/presence.hpp"
#include "cli/commands/commands.hpp"
#include "cli/job/archiver.hpp"
#include "cli/job/job_node.hpp"
#include "cli/local/machine.hpp"
#include "cli/local/private_files.hpp"
#include "cli/opened_run.hpp"
#include "output/archive_chain.hpp"
#include "output/recorded/archived.hpp"

namespace halo::cli {
namespace {

namespace fs = std::filesystem;

struct RescueOptions {
  std::string folder, out;
};

class Rescue {
 public:
  explicit Rescue(const RescueOptions& options) : job_{fs::canonical(options.folder)} {}

  const JobFolder& job() const { return job_; }
  bool has_failed() const { return has_failed_; }

  /// Whether the job, or a later one of its chain, has made a sound archive of the step.
  bool is_archived(const RunStatus& run, uint64_t step) const {
    const RunDefinition& own = run.definition();
    return has_sound_archive(job_.folder_of_run(run.run()), own, step, checker_) ||
           (own.has_job_origin() && has_sound_archive(job_.path.parent_path(), own, step, checker_));
  }

  /// One failure does not hold up the other steps.
  void fetch(const RunStatus& run, uint64_t step, const fs::path& out) try {
    const OpenedRun opened(
        {.place = {.cluster = job_.cluster_file(), .timeout_s = patience_s}, .run = run.run()},
        /*with_history=*/true);
    const RunMetadata written = write_archive(
        *opened.saved(), opened.saved()->state(step), out,
        {first_archive_.empty() ? latest_beside_job(job_.cluster_file()) : first_archive_, checker_});
    if (!checker_.is_sound(out)) throw std::runtime_error(out.string() + " cannot be read back");
    if (first_archive_.empty()) first_archive_ = fs::absolute(out);
    fmt::print("Archived step {} of run {} as {}\n", step, run.run(), out.string());
    require_all_rows(written);
  } catch (const std::exception& error) {
    print_warning(fmt::format("step {} of run {}: {}", step, run.run(), error.what()));
    has_failed_ = true;
  }

 private:
  /// For a cluster that waits, and is not at work on the step.
  static constexpr uint64_t patience_s = 120;

  const JobFolder job_;
  SoundFiles sound_files_;
  const ArchiveChecker checker_{.known = &sound_files_, .threads = usable_cores()};
  fs::path first_archive_;
  bool has_failed_ = false;
};

constexpr auto time_for_machines = std::chrono::minutes(1);

/// Those that are absent, if they may have saved more than the others know of. One that has not listed its
/// steps cannot have done that alone.
std::vector<std::string> machines_to_wait_for(const JobFolder& job, const ClusterStatus& cluster) {
  job::Coverage offered;
  for (const RunStatus& run : cluster.runs()) {
    if (!run.has_saved_step()) continue;
    uint64_t& step = offered[run.definition().has_job_origin() ? job::own_series : run.run()];
    step = std::max(step, run.saved_step());
  }
  std::vector<std::string> ahead, unheard;
  for (const auto& [machine, address] : job.read_addresses()) {
    if (std::ranges::count(cluster.nodes(), machine, &NodeStatus::machine) != 0) continue;
    const auto held = read_holdings(job.holdings_of(machine));
    if (!held) unheard.push_back(machine);
    if (held && !std::ranges::all_of(*held, std::bind_front(job::covers, offered))) ahead.push_back(machine);
  }
  if (unheard.size() > 1) std::ranges::copy(unheard, std::back_inserter(ahead));
  return ahead;
}

/// Nodes that are started again step on. Too few of them are silent, until they are told to do without the
/// others, as the job itself would have told them.
ClusterStatus bring_to_rest(const JobFolder& job) {
  const ClusterOptions cluster{.cluster = job.cluster_file()};
  EventPrinter printer(false);
  const auto status = [&] { return Connection(cluster, printer).ask<ClusterStatus>(&Client::status); };
  if (FolderLock::is_held(job.path)) return status();  // The job lives, and its runs are its own to stop.
  ClusterStatus before;
  try {
    before = status();
  } catch (const BadInput&) {
    throw;
  } catch (const std::runtime_error& silence) {
    printer.note(fmt::format("Going on with the machines that answer, since {}", silence.what()));
    std::vector<Address> nodes;
    for (const auto& [machine, address] : job.read_addresses()) nodes.push_back(address);
    recover_cluster(cluster, nodes);
    before = status();
  }
  for (const RunStatus& run : before.runs()) {
    if (run.phase() != RUN_ACTIVE) continue;
    Connection(cluster, printer).ask<RunStatus>([&](Client& client, auto done) {
      client.stop(run.run(), done, /*at_once=*/true);
    });
  }
  return status();
}

void rescue_job(const RescueOptions& options) {
  if (!is_there(JobFolder{options.folder}.cluster_file()))
    throw BadInput(fmt::format("{} is no job's folder: name the one that has RESCUE.txt", options.folder));
  create_only_private_files();
  Rescue rescue(options);
  ClusterStatus cluster;
  std::vector<std::string> absent;
  for (const auto deadline = std::chrono::steady_clock::now() + time_for_machines;;
       std::this_thread::sleep_for(std::chrono::seconds(1))) {
    cluster = bring_to_rest(rescue.job());
    absent = machines_to_wait_for(rescue.job(), cluster);
    if (absent.empty() || std::chrono::steady_clock::now() > deadline) break;
  }
  // A run that the job had given up may have come further than the one that replaced it.
  std::vector<RunStatus> runs(cluster.runs().begin(), cluster.runs().end());
  std::ranges::stable_sort(runs, {}, [](const RunStatus& run) {
    return run.definition().has_job_origin() ? run.saved_step() : 0;
  });
  const fs::path out = options.out;
  bool is_first = true;
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    if (!run->has_saved_step()) continue;
    std::vector<uint64_t> steps = kept_steps_of(*run);
    std::erase(steps, run->saved_step());
    if (std::exchange(is_first, false)) {
      rescue.fetch(*run, run->saved_step(), out);
    } else {
      steps.push_back(run->saved_step());
    }
    for (const uint64_t step : steps) {
      if (!rescue.is_archived(*run, step))
        rescue.fetch(*run, step, JobFolder{out}.folder_of_run(run->run()) / archive_name(step));
    }
  }
  if (is_first) fmt::print("The nodes that answer have no saved step.\n");
  if (!absent.empty())
    print_warning(fmt::format("{} did not answer, and may have later steps", fmt::join(absent, ", ")));
  if (rescue.has_failed() || !absent.empty())
    throw std::runtime_error("not all was fetched, so keep the nodes' data");
}

}  // namespace

void add_job_rescue_command(CLI::App& app) {
  auto [command, options] =
      add_command(app, "job-rescue", "Archive every step that a job has left with its nodes",
                  "halo job-rescue /shared/tissue/job-7-0 --out /projects/rescued", rescue_job);
  command.add_option("folder", options.folder, "The job's own, with its RESCUE.txt")->required();
  command
      .add_option("--out", options.out, "A new folder, for the last step. Others go to run-N/step-N in it")
      ->type_name("DIR")
      ->required();
}

}  // namespace halo::cli
