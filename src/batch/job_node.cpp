#include "batch/job_node.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <ifaddrs.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <set>

#include "base/error.hpp"
#include "base/presence.hpp"
#include "batch/allocation.hpp"
#include "batch/interruption.hpp"
#include "batch/job_folder.hpp"
#include "batch/left_steps.hpp"
#include "batch/log_relay.hpp"
#include "host/folder_lock.hpp"
#include "host/private_files.hpp"
#include "model/installation.hpp"
#include "platform/real/child_process.hpp"
#include "platform/real/file_systems.hpp"

namespace halo::batch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr timespec signal_wait{.tv_nsec = 100'000'000};
constexpr Duration restart_delay = 1s;
/// All machines ask one file server, and only once the end is near.
constexpr Duration lock_check_interval = 500ms;
/// Until then they take turns, and one of them asks in each such time.
constexpr Duration turn = 3s;
constexpr int exit_bad_input = 2;

/// Its IPv4 address, or else an IPv6 address that is good beyond the link.
std::string ip_address_of(const std::string& interface) {
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) throw std::system_error(errno, std::generic_category(), "getifaddrs");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(list, freeifaddrs);
  std::map<std::string, std::string> addresses;
  std::array<char, INET6_ADDRSTRLEN> text{};
  for (const int family : {AF_INET, AF_INET6}) {
    for (const ifaddrs* one = list; one != nullptr; one = one->ifa_next) {
      if (one->ifa_addr == nullptr || one->ifa_addr->sa_family != family) continue;
      if (family == AF_INET) {
        const in_addr& ip = reinterpret_cast<const sockaddr_in*>(one->ifa_addr)->sin_addr;
        addresses.try_emplace(one->ifa_name, inet_ntop(family, &ip, text.data(), text.size()));
      } else if (const in6_addr& ip = reinterpret_cast<const sockaddr_in6*>(one->ifa_addr)->sin6_addr;
                 !IN6_IS_ADDR_LINKLOCAL(&ip)) {
        addresses.try_emplace(one->ifa_name,
                              fmt::format("[{}]", inet_ntop(family, &ip, text.data(), text.size())));
      }
    }
  }
  if (addresses.contains(interface)) return addresses[interface];
  std::string known;
  for (const auto& [name, address] : addresses) known += fmt::format(" {} ({})", name, address);
  throw BadInput(
      fmt::format("this machine has no interface '{}' with an address. It has:{}", interface, known));
}

bool has_stored_something(const fs::path& data) {
  std::error_code unreadable;
  for (fs::recursive_directory_iterator file(data, unreadable), end; file != end; ++file) {
    if (file.depth() > 0) return true;
  }
  return false;
}

/// The node inherits the mask. So a scheduler that sends SIGTERM to every process of a job leaves it running.
sigset_t block_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : ending_signals) sigaddset(&signals, signal);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

/// The node's watchdog stops a model's threads with SIGUSR2, so the node must not inherit that one blocked.
std::unique_ptr<ChildProcess> start_node(const std::vector<std::string>& command, const fs::path& log) {
  sigset_t watchdogs;
  sigemptyset(&watchdogs);
  sigaddset(&watchdogs, SIGUSR2);
  std::signal(SIGUSR2, [](int) {});
  sigprocmask(SIG_UNBLOCK, &watchdogs, nullptr);
  auto node = std::make_unique<ChildProcess>(command, log, ChildProcess::Environment::inherited);
  sigprocmask(SIG_BLOCK, &watchdogs, nullptr);
  return node;
}

/// A failure must not end the task. The job then learns of a preemption from squeue.
void tell_job_of_signal(const std::string& machine, int signal) {
  const std::string line = fmt::format("{} {} {}\n", signal_word, machine, signal);
  std::ignore = write(STDOUT_FILENO, line.data(), line.size());
}

/// When a task looks whether the job's process is still there.
struct Rota {
  Clock::time_point next;
  Duration period;
};

/// Returns once the job has no more need of the node. A node that dies is started again here, since mpirun
/// would end the whole job for it.
void keep_node_running(const JobFolder& folder, const std::string& machine,
                       const std::vector<std::string>& command, const fs::path& data, const fs::path& log,
                       Rota rota) {
  const sigset_t signals = block_signals();
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  auto relay = std::make_unique<LogRelay>(log);
  std::unique_ptr<ChildProcess> node;
  Clock::time_point start_at;
  std::optional<Clock::time_point> check_lock_at;
  while (true) {
    if (node && node->ending()) {
      // Trying again cannot help with bad input. But what the node has stored by then may be needed.
      if (node->exit_code() == exit_bad_input && !has_stored_something(data)) {
        relay.reset();
        throw BadInput("the node cannot start: " + end_of_log(log, 1));
      }
      node.reset();
      start_at = Clock::now() + restart_delay;
    }
    if (!node && Clock::now() >= start_at) node = start_node(command, relay->entrance());
    const int signal = sigtimedwait(&signals, nullptr, &signal_wait);
    if (signal > 0) check_lock_at = Clock::now();
    if (!check_lock_at && Clock::now() >= rota.next) {
      if (!FolderLock::is_held(folder.path)) Allocation::requeue_if_first_machine_is_lost(folder.path);
      rota.next = Clock::now() + rota.period;
    }
    if (!check_lock_at || Clock::now() < *check_lock_at) continue;
    std::error_code unknown;
    if (!FolderLock::is_held(folder.path) || fs::exists(folder.closing_mark(), unknown)) return;
    if (signal > 0) tell_job_of_signal(machine, signal);
    check_lock_at = Clock::now() + lock_check_interval;
  }
}

/// The node has ended. Returns whether its data may go: see job_folder.hpp.
bool await_release(const JobFolder& folder, const std::string& machine, const fs::path& data) {
  const std::vector<job::Holding> holdings = holdings_in({data});
  const sigset_t signals = block_signals();
  constexpr timespec pause{.tv_nsec = lock_check_interval.count()};
  for (bool has_reported = false; FolderLock::is_held(folder.path); sigtimedwait(&signals, nullptr, &pause)) {
    try {
      if (!has_reported) write_holdings(folder.holdings_of(machine), holdings);
      has_reported = true;
    } catch (const std::system_error&) {
      continue;  // the shared folder is full, or away
    }
  }
  const std::optional<job::Coverage> released = read_coverage(folder.released_list());
  if (!released) return false;
  if (std::ranges::all_of(holdings, std::bind_front(job::covers, *released))) return true;
  std::error_code is_back_already;
  fs::rename(folder.withdrawn_rescue_note(), folder.rescue_note(), is_back_already);
  return false;
}

/// Null if it cannot be had. The next job then does not wait for this task.
std::unique_ptr<FileLock> lock_of_task(const JobFolder& folder, const std::string& machine) try {
  return FileLock::take(folder.task_lock(machine));
} catch (const std::runtime_error&) {
  return nullptr;
}

}  // namespace

std::vector<std::string> NodeResources::as_options() const {
  std::vector<std::string> words;
  if (threads != 0) words.push_back(fmt::format("--threads={}", threads));
  if (memory_limit_bytes != 0) words.push_back(fmt::format("--memory-limit={}", memory_limit_bytes));
  return words;
}

void be_task(const JobNodeOptions& options) {
  const JobFolder folder{fs::absolute(options.folder)};
  const bool is_of_later_job = options.first_handed_in || options.last_cleared;
  const std::string machine = options.machine.empty()
                                  ? Allocation::own_machine(is_of_later_job ? folder.drafts() : folder.path)
                                  : options.machine;
  if (!options.interface.empty())
    return fmt::print("{} {} {}\n", address_word, machine, ip_address_of(options.interface));
  if (options.scratch.empty()) throw BadInput("--scratch is required: the job's RESCUE.txt has the command");
  if (is_of_later_job) {
    const fs::path data = folder.data_folder(options.scratch, machine);
    if (data == folder.common_data_folder(options.scratch)) return;
    if (options.first_handed_in) hand_in_files(folder, data, machine, *options.first_handed_in);
    if (options.last_cleared) clear_own_data(folder, data, machine, *options.last_cleared);
    return;
  }
  const JobFolder::Addresses addresses = folder.read_addresses();
  if (!addresses.contains(machine))
    throw BadInput(
        fmt::format("{} has no node in this job: give the job's name for it with --machine", machine));

  create_only_private_files();
  const fs::path scratch = is_there(folder.data_folder(options.scratch, machine))
                               ? fs::path(options.scratch)
                               : folder.usable_scratch(options.scratch);
  const fs::path data = folder.data_folder(scratch, machine);
  const bool has_own_data = data != folder.common_data_folder(scratch);
  std::vector<std::string> command = {installation().program, "node", "--cluster", folder.cluster_file()};
  command.insert(command.end(), {"--data", data, "--address", addresses.at(machine), "--machine", machine});
  command.push_back(fmt::format("--expect-nodes={}", addresses.size()));
  if (folder.is_shared(scratch)) command.emplace_back("--shared-data");
  // The job has begun with such a folder only on the operator's word.
  if (file_system_of(scratch).medium == Medium::memory) command.emplace_back("--allow-memory");
  std::ranges::copy(options.resources.as_options(), std::back_inserter(command));

  prctl(PR_SET_CHILD_SUBREAPER, 1);  // etcd dies with its node, and this process can then wait for it
  const Rota rota{.next = Clock::now() + std::distance(addresses.begin(), addresses.find(machine)) * turn,
                  .period = std::ssize(addresses) * turn};
  const bool had_job = FolderLock::is_held(folder.path);
  const std::unique_ptr<FileLock> lock = had_job ? lock_of_task(folder, machine) : nullptr;
  keep_node_running(folder, machine, command, data, folder.log_of(addresses.at(machine)), rota);
  while (wait(nullptr) > 0) continue;
  const bool is_released = await_release(folder, machine, data);
  if (!has_own_data) return;
  if (is_released) {
    fs::remove_all(data);
  } else if (had_job && is_there(folder.running_mark()) && is_there(folder.run_note())) {
    hand_in_last_steps(folder, data, machine);
  }
}

}  // namespace halo::batch
