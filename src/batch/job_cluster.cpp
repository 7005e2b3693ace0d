#include "batch/job_cluster.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <csignal>
#include <sstream>
#include <thread>

#include "base/error.hpp"
#include "base/presence.hpp"
#include "batch/archive_series.hpp"
#include "keeper/cluster_file.hpp"
#include "model/installation.hpp"
#include "model/run_compiler.hpp"
#include "platform/real/file_systems.hpp"
#include "platform/real/files.hpp"
#include "report/event_printer.hpp"

namespace halo::batch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

/// Tasks may have large folders to delete. A launcher waits for good for those of a lost machine.
constexpr Duration time_to_end = 60s;
constexpr Duration signal_interval = 2s;
/// For the tasks of machines that were in the cluster at its end, and for those that may only be cut off from
/// it.
constexpr Duration time_to_report = 20s;
constexpr Duration time_for_absent_machines = 2s;
/// srun gives up on a machine a minute after the first has answered.
constexpr Duration time_to_find_addresses = 5min;
constexpr const char* launcher_name = "launcher";

/// Of a task's line, to which the launcher may have added a label.
std::istringstream words_after(std::string_view word, const std::string& line) {
  const size_t start = line.find(fmt::format("{} ", word));
  return std::istringstream(start == std::string::npos ? "" : line.substr(start + word.size()));
}

/// A machine that does not tell the address of the interface is left out.
JobFolder::Addresses find_addresses(const JobFolder& folder, const Allocation& allocation,
                                    const JobClusterOptions& options) {
  JobFolder::Addresses addresses;
  const auto add = [&](const std::string& machine, const std::string& host) {
    addresses[machine] = fmt::format("{}:{}", host, options.port);
  };
  if (options.interface.empty()) {
    for (const auto& [machine, host] : allocation.hosts()) add(machine, host);
    return addresses;
  }
  const std::vector<std::string> task = {installation().program, "job-node", folder.path,
                                         "--show-address=" + options.interface};
  Inquiry inquiry(allocation.on_each_machine(folder.path, task, /*is_brief=*/true), time_to_find_addresses);
  for (const std::string& line : inquiry.await_reply().lines) {
    if (std::string machine, ip; words_after(address_word, line) >> machine >> ip) add(machine, ip);
  }
  if (addresses.empty())
    throw BadInput(fmt::format("no machine has told an address on the interface '{}'", options.interface));
  for (const std::string& machine : allocation.machines()) {
    if (!addresses.contains(machine))
      print_warning(
          fmt::format("{} has told no address on '{}', and is left out.", machine, options.interface));
  }
  return addresses;
}

fs::path choose_scratch(const JobFolder& folder, const JobClusterOptions& options) {
  const fs::path scratch =
      fs::absolute(options.scratch.empty() ? variable("TMPDIR").value_or("/tmp") : options.scratch);
  if (!fs::is_directory(scratch))
    throw BadInput(
        fmt::format("{} is no folder: name the machines' own disk with --scratch", scratch.string()));
  fs::path usable = folder.usable_scratch(scratch);
  if (file_system_of(usable).medium == Medium::memory && !options.allows_memory) {
    throw BadInput(fmt::format(
        "{} and the job's own folder are in memory, which a power cut empties: name a disk with --scratch, "
        "or give --allow-memory if the site has nothing better",
        scratch.string()));
  }
  return usable;
}

/// The folder in which the job was started, and the user's home, as far as they outlast it. Each ends with 0.
std::string places_for_spares(const JobFolder& folder, const fs::path& scratch) {
  std::string places;
  for (const std::string& name : {std::string("."), variable("HOME").value_or("")}) {
    std::error_code missing;
    const fs::path place = fs::canonical(name, missing);
    const auto is_in = [&](const fs::path& other) {
      return (place / "").native().starts_with((fs::canonical(other) / "").native());
    };
    if (!missing && !is_in(scratch) && !is_in(folder.path) && place != places.c_str())
      places += place.native() + '\0';
  }
  return places;
}

/// What a user has put there stays, and so does an archive that has any of it.
void remove_spares(const JobFolder& spare) try {
  fs::remove_all(spare.drafts());
  for (const fs::path& run : paths_in(spare.path)) {
    if (!run.filename().string().starts_with("run-") || !fs::is_directory(fs::symlink_status(run))) continue;
    for (const fs::path& archive : paths_in(run)) {
      if (archive.filename() == archive_name(step_in_name(archive).value_or(0)) &&
          has_only_own_files(archive))
        fs::remove_all(archive);
    }
    rmdir(run.c_str());
  }
  rmdir(spare.path.c_str());
} catch (const std::exception& error) {
  print_warning(error.what());
}

std::string advice_for(const JobFolder& folder, const fs::path& scratch, const Allocation& allocation) {
  std::string spares;
  for (const JobFolder& spare : folder.spare_folders())
    spares += fmt::format("If there is a {}, it has archives of such steps.\n", spare.path.string());
  return fmt::format(
      "Steps that have no archive are with the job's nodes, in {0}, on the machines that {1} lists.\n"
      "A machine on which that is in memory has its data in the job's own folder.\n"
      "{5}"
      "To fetch them after the job, run this on each of those machines, as with `srun --nodefile={1} "
      "--ntasks={2}`:\n"
      "  halo job-node {3} --scratch {4}\n"
      "and meanwhile:\n"
      "  halo job-rescue {3} --out FOLDER\n"
      "FOLDER becomes the archive of the last saved step. Kept steps and other runs that have no archive go "
      "to\n"
      "FOLDER/run-N. To go on from it, move it beside the job's archives as step-N, and link `latest` to "
      "it.\n"
      "A later job of the chain does all that on those machines that it has, and then deletes their data.\n",
      folder.data_folder(scratch, "*").string(), (folder.path / "hosts").string(),
      allocation.machines().size(), for_shell(folder.path), for_shell(scratch), spares);
}

}  // namespace

JobCluster::JobCluster(JobFolder folder, const Allocation& allocation, const JobClusterOptions& options)
    : folder_(std::move(folder)),
      lock_(std::in_place, folder_.path),
      scratch_(choose_scratch(folder_, options)) {
  allocation.write_hosts(folder_.path);
  const JobFolder::Addresses addresses = find_addresses(folder_, allocation, options);
  folder_.write_addresses(addresses);
  for (const std::string& machine : allocation.machines()) {
    if (addresses.contains(machine)) addresses_.push_back(addresses.at(machine));
  }
  init_cluster({.nodes = addresses_}, folder_.cluster_file());
  replace_file(folder_.spares_note(), view_of(places_for_spares(folder_, scratch_)));
  replace_file(folder_.running_mark(), {});
  rescue_advice_ = advice_for(folder_, scratch_, allocation);
  replace_file(folder_.scratch_note(), view_of(scratch_.native()));
  replace_file(folder_.rescue_note(), view_of(rescue_advice_));

  std::vector<std::string> task = {installation().program, "job-node", folder_.path, "--scratch", scratch_};
  std::ranges::copy(options.resources.as_options(), std::back_inserter(task));
  launcher_.emplace(allocation.on_each_machine(folder_.path, task, /*is_brief=*/false),
                    folder_.log_of(launcher_name), ChildProcess::Environment::inherited);
  launchers_output_.open(folder_.log_of(launcher_name));
}

std::map<std::string, Interruption> JobCluster::new_signals() {
  std::map<std::string, Interruption> signals;
  launchers_output_.clear();
  for (std::string part; std::getline(launchers_output_, part);) {
    unfinished_line_ += part;
    if (launchers_output_.eof()) break;
    std::string machine;
    if (int signal = 0; words_after(signal_word, std::exchange(unfinished_line_, {})) >> machine >> signal)
      signals[machine] = meaning_of_signal(signal);
  }
  return signals;
}

void JobCluster::urge_tasks(Duration patience, const std::function<bool()>& is_done) {
  const Clock::time_point deadline = Clock::now() + patience;
  // The signal is repeated for the tasks that had not started.
  for (Clock::time_point signal_at; !launcher_->ending() && Clock::now() < deadline && !is_done();) {
    if (Clock::now() >= signal_at) {
      kill(launcher_->pid(), SIGUSR1);
      signal_at = Clock::now() + signal_interval;
    }
    std::this_thread::sleep_for(20ms);
  }
}

JobCluster::~JobCluster() {
  std::error_code left_over;
  fs::remove(folder_.running_mark(), left_over);
  lock_.reset();
  urge_tasks(time_to_end, [] { return false; });
  for (const fs::path& data : given_up_data_) fs::remove_all(data, left_over);
  std::ranges::for_each(given_up_spares_, remove_spares);
}

void JobCluster::require_nodes() {
  const std::optional<std::string> ending = launcher_->ending();
  if (!ending) return;
  const fs::path log = folder_.log_of(launcher_name);
  const std::string text = fmt::format("the job has no nodes: their launcher {}. {} ends with:\n{}", *ending,
                                       log.string(), end_of_log(log, 12));
  throw std::runtime_error(text.substr(0, text.size() - 1));
}

void JobCluster::give_up_data(const job::Coverage& archived, const std::set<std::string>& present) {
  const auto require_archived = [&](const std::vector<job::Holding>& holdings, const std::string& place) {
    for (const job::Holding& held : holdings) {
      if (job::covers(archived, held)) continue;
      throw std::runtime_error(
          fmt::format("step {} of run {} is saved on {}, and has no archive", held.step, held.run, place));
    }
  };
  JobFolder::Addresses unheard = folder_.read_addresses();
  const auto hear = [&] {
    std::erase_if(unheard, [&](const auto& entry) {
      const auto holdings = read_holdings(folder_.holdings_of(entry.first));
      if (holdings) require_archived(*holdings, entry.first);
      return holdings.has_value();
    });
    return unheard.empty();
  };
  make_folders(folder_.holdings_of("any").parent_path());
  replace_file(folder_.closing_mark(), {});
  urge_tasks(time_to_report, [&] {
    return hear() ||
           std::ranges::none_of(present, [&](const std::string& one) { return unheard.contains(one); });
  });
  urge_tasks(time_for_absent_machines, hear);

  const std::vector common{folder_.common_data_folder(scratch_), folder_.common_data_folder(folder_.path)};
  for (const fs::path& data : common) require_archived(holdings_in(paths_in(data / "nodes")), data);
  write_coverage(folder_.released_list(), archived);
  given_up_data_ = common;
  given_up_spares_ = folder_.spare_folders();
  std::error_code left_over;
  fs::rename(folder_.rescue_note(), folder_.withdrawn_rescue_note(), left_over);
  fs::remove_all(folder_.drafts(), left_over);
}

}  // namespace halo::batch
