#include "batch/job_rescue.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <thread>

#include "access/cluster_recovery.hpp"
#include "access/opened_run.hpp"
#include "base/presence.hpp"
#include "batch/archiver.hpp"
#include "host/machine.hpp"
#include "host/private_files.hpp"
#include "output/archive_chain.hpp"
#include "output/recorded/archived.hpp"

namespace halo::batch {
namespace {

namespace fs = std::filesystem;

/// One of the job's runs. Tasks that have outlived a killed job have also handed in its last steps.
struct LeftRun {
  RunStatus furthest;
  std::optional<RunStatus> on_nodes;
  std::optional<RunMetadata> handed_in;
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
  void fetch(const LeftRun& left, uint64_t step, const fs::path& out) try {
    const RunMetadata written = write(left, step, out);
    if (!checker_.is_sound(out)) throw std::runtime_error(out.string() + " cannot be read back");
    if (first_archive_.empty()) first_archive_ = fs::absolute(out);
    fmt::print("Archived step {} of run {} as {}\n", step, left.furthest.run(), out.string());
    require_all_rows(written);
  } catch (const std::exception& error) {
    print_warning(fmt::format("step {} of run {}: {}", step, left.furthest.run(), error.what()));
    has_failed_ = true;
  }

 private:
  RunMetadata write(const LeftRun& left, uint64_t step, const fs::path& out) const {
    const auto write_from = [&](SavedRun& run) {
      return write_archive(
          run, run.state(step), out,
          {first_archive_.empty() ? latest_beside_job(job_.cluster_file()) : first_archive_, checker_});
    };
    if (left.on_nodes && left.on_nodes->saved_step() >= step) {
      try {
        const OpenedRun opened(
            {.place = {.cluster = job_.cluster_file(), .timeout_s = patience_s}, .run = left.furthest.run()},
            /*with_history=*/true);
        return write_from(*opened.saved());
      } catch (const std::runtime_error& error) {
        if (!left.handed_in || left.handed_in->last_saved().step() < step) throw;
        print_warning(fmt::format("{}. Trying the copies in {}", error.what(), job_.handed_in().string()));
      }
    }
    SavedRun copies =
        SavedRun::in_folders(paths_in(job_.handed_in()), left.handed_in.value_or(RunMetadata()));
    return write_from(copies);
  }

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

/// The nodes answer, but only to say that they wait, as for a run that all their disks have lost.
struct EndlessWait : std::exception {
  const char* what() const noexcept override { return "the nodes are still waiting"; }
};

ClusterStatus status_within_limit(const ClusterOptions& cluster, EventPrinter& printer) {
  const auto deadline = std::chrono::steady_clock::now() + cluster.patience() + std::chrono::seconds(30);
  ClusterConnection connection(cluster, printer);
  keep_checking(connection.loop(), [deadline] {
    if (std::chrono::steady_clock::now() > deadline) throw EndlessWait();
  });
  return connection.ask<ClusterStatus>(&Client::status);
}

/// Nodes that are started again step on. Too few of them are silent, until they are told to do without the
/// others, as the job itself would have told them.
ClusterStatus bring_to_rest(const JobFolder& job) {
  const ClusterOptions cluster{.cluster = job.cluster_file(), .any_owner = true};
  EventPrinter printer(false);
  const auto status = [&] { return status_within_limit(cluster, printer); };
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
    ClusterConnection(cluster, printer).ask<RunStatus>([&](Client& client, auto done) {
      client.stop(run.run(), done, /*at_once=*/true);
    });
  }
  return status();
}

/// Returns why the nodes' word may not be the last, or nothing.
std::string ask_nodes(const JobFolder& job, ClusterStatus& cluster) try {
  for (const auto deadline = std::chrono::steady_clock::now() + time_for_machines;;
       std::this_thread::sleep_for(std::chrono::seconds(1))) {
    cluster = bring_to_rest(job);
    const std::vector<std::string> absent = machines_to_wait_for(job, cluster);
    if (absent.empty()) return "";
    if (std::chrono::steady_clock::now() > deadline)
      return fmt::format("{} did not answer, and may have later steps", fmt::join(absent, ", "));
  }
} catch (const BadInput&) {
  throw;
} catch (const std::exception& error) {
  return error.what();
}

/// Those with a saved step, the chain's furthest last. A run that the job had given up may have come further
/// than the one that replaced it.
std::vector<LeftRun> runs_left_by(const JobFolder& job, const ClusterStatus& cluster) {
  std::vector<LeftRun> runs;
  for (const RunStatus& run : cluster.runs()) {
    if (run.has_saved_step()) runs.push_back({.furthest = run, .on_nodes = run});
  }
  for (const RunMetadata& copy : runs_by_progress(paths_in(job.handed_in()))) {
    if (!copy.has_last_saved()) continue;
    const auto listed =
        std::ranges::find(runs, copy.id(), [](const LeftRun& run) { return run.furthest.run(); });
    LeftRun& run = listed != runs.end() ? *listed : runs.emplace_back();
    if (run.handed_in) continue;
    run.handed_in = copy;
    if (!run.on_nodes || run.on_nodes->saved_step() < copy.last_saved().step())
      run.furthest = status_of(copy);
  }
  std::ranges::stable_sort(runs, {}, [](const LeftRun& run) {
    return run.furthest.definition().has_job_origin() ? run.furthest.saved_step() : 0;
  });
  return runs;
}

}  // namespace

void rescue_job(const RescueOptions& options) {
  if (!is_there(JobFolder{options.folder}.cluster_file()))
    throw BadInput(fmt::format("{} is no job's folder: name the one that has RESCUE.txt", options.folder));
  create_only_private_files();
  Rescue rescue(options);
  ClusterStatus cluster;
  const std::string doubt = ask_nodes(rescue.job(), cluster);
  const std::vector<LeftRun> runs = runs_left_by(rescue.job(), cluster);
  const fs::path out = options.out;
  for (auto left = runs.rbegin(); left != runs.rend(); ++left) {
    const RunStatus& run = left->furthest;
    std::vector<uint64_t> steps = kept_steps_of(run);
    std::erase(steps, run.saved_step());
    if (left == runs.rbegin()) {
      rescue.fetch(*left, run.saved_step(), out);
    } else {
      steps.push_back(run.saved_step());
    }
    // The copies of a later step may not be whole.
    if (rescue.has_failed() && left->on_nodes && left->on_nodes->saved_step() < run.saved_step() &&
        std::ranges::count(steps, left->on_nodes->saved_step()) == 0)
      steps.push_back(left->on_nodes->saved_step());
    for (const uint64_t step : steps) {
      if (!rescue.is_archived(run, step))
        rescue.fetch(*left, step, JobFolder{out}.folder_of_run(run.run()) / archive_name(step));
    }
  }
  if (runs.empty() && !cluster.nodes().empty()) fmt::print("The nodes that answer have no saved step.\n");
  if (!doubt.empty()) print_warning(doubt);
  if (rescue.has_failed() || !doubt.empty())
    throw std::runtime_error("not all was fetched, so keep the nodes' data");
}

}  // namespace halo::batch
