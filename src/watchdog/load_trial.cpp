#include "watchdog/load_trial.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/memory_credit.hpp"
#include "base/process_state.hpp"
#include "base/signal_stack.hpp"
#include "cluster/memory.hpp"
#include "host/machine.hpp"
#include "model/files.hpp"
#include "model/load.hpp"
#include "platform/real/child_process.hpp"

namespace halo {
namespace {

/// For all ends that a node would survive. A model is unlikely to choose it.
constexpr int survivable = 113;
constexpr int cannot_execute = 127;
constexpr Duration look_period = std::chrono::milliseconds(10);

[[noreturn]] void end_survivably(int = 0) { _exit(survivable); }

/// As on a node, only `exit` on the loading thread is noticed.
struct TrialExitTrap {
  ~TrialExitTrap() { end_survivably(); }
};

}  // namespace

std::string words_for_timeout(Duration rule_timeout) {
  return fmt::format(
      "has not returned after {:.0f} s: look for a loop that never ends or, if it needs so long, start "
      "the run with a larger --rule-timeout",
      seconds_of(rule_timeout));
}

void try_load_apart(ByteView plugin, const Settings& settings, Duration time, uint64_t memory_bytes) {
  const Descriptor file(memfd_create("halo-trial", MFD_CLOEXEC));
  const std::string path =
      fmt::format("{}/{}", std::filesystem::canonical("/proc/self/fd").string(), file.number());
  write_file(path, plugin);
  std::vector<std::string> command = {"/proc/self/exe", std::string(trial_option), path};
  for (const auto& [key, value] : settings) command.insert(command.end(), {key, value});
  ChildProcess trial(std::move(command), "/dev/null", ChildProcess::Environment::inherited);
  const std::string process = fmt::format("/proc/{}", trial.pid());
  for (Duration asleep{}, awake{}; !trial.ending();) {
    (are_all_asleep(process) ? asleep : awake) += look_period;
    if (asleep > time) throw BadInput("its setup " + words_for_timeout(time));
    if (resident_bytes(trial.pid()) > memory_bytes) {
      throw BadInput(fmt::format(
          "its setup was tried in a process of its own, which took more than the {} that its node may use",
          bytes_text(static_cast<double>(memory_bytes))));
    }
    // A node that is large already may have no room for both.
    const uint64_t own_bytes = resident_bytes() - std::min(resident_bytes(), program_bytes);
    const bool is_crowded =
        own_bytes > memory_bytes / 10 && own_bytes + resident_bytes(trial.pid()) > memory_bytes;
    if (awake > time || is_crowded) return;
    std::this_thread::sleep_for(look_period);
  }
  if (trial.exit_code() == survivable || trial.exit_code() == cannot_execute) return;
  throw BadInput(fmt::format("its setup was tried in a process of its own, which {}", *trial.ending()));
}

void be_load_trial(std::span<char*> arguments) {
  if (arguments.size() % 2 != 1) throw BadInput(fmt::format("{} is for halo's own use", trial_option));
  [[maybe_unused]] thread_local const TrialExitTrap trap;
  be_first_to_die_for_memory();
  ensure_signal_stack();
  struct sigaction action {};
  action.sa_handler = end_survivably;
  action.sa_flags = SA_ONSTACK;
  for (const int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT})
    sigaction(signal, &action, nullptr);
  Settings settings;
  for (size_t key = 1; key < arguments.size(); key += 2) settings[arguments[key]] = arguments[key + 1];
  try {
    load_model(ByteView(read_file(arguments[0])), settings);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the node will meet it, and tell
  }
  end_survivably();
}

}  // namespace halo
