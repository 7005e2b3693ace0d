#include "platform/real/core_rotation.hpp"

#include <fmt/format.h>
#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <optional>

#include "base/numa.hpp"

namespace halo {
namespace {

constexpr std::chrono::milliseconds shortest_turn(8), longest_turn(40);

/// Empty if the folder cannot be read, as when its process has ended.
std::vector<std::string> names_in(const std::string& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error))
    names.push_back(entry->path().filename());
  return names;
}

pid_t find_thread(pid_t process, const std::string& wanted) {
  for (const std::string& thread : names_in(fmt::format("/proc/{}/task", process))) {
    std::string name;
    std::ifstream(fmt::format("/proc/{}/task/{}/comm", process, thread)) >> name;
    if (name == wanted) return std::stoi(thread);
  }
  return 0;
}

/// Nothing unless the thread is running, or waits for its core.
std::optional<int> core_of(pid_t process, pid_t thread) {
  constexpr int state_field = 3, core_field = 39;  // see proc(5)
  std::ifstream file(fmt::format("/proc/{}/task/{}/stat", process, thread));
  std::string word;
  for (int field = 1; field < core_field; ++field) {
    if (!(file >> word) || (field == state_field && word != "R")) return std::nullopt;
  }
  int core = 0;
  return file >> core ? std::optional(core) : std::nullopt;
}

void move(const ThreadOnCore& to) {
  cpu_set_t allowed{}, only{};
  if (sched_getaffinity(to.thread, sizeof allowed, &allowed) != 0 || !CPU_ISSET(to.core, &allowed)) return;
  CPU_SET(to.core, &only);
  sched_setaffinity(to.thread, sizeof only, &only);
  sched_setaffinity(to.thread, sizeof allowed, &allowed);
}

}  // namespace

std::vector<ThreadOnCore> rotated(std::vector<ThreadOnCore> threads) {
  if (threads.size() < 2) return {};
  std::ranges::sort(threads, {}, &ThreadOnCore::core);
  for (size_t index = 0; index + 1 < threads.size(); ++index)
    std::swap(threads[index].core, threads[index + 1].core);
  return threads;
}

Duration turn_for(Duration step) { return std::clamp<Duration>(step / 3, shortest_turn, longest_turn); }

CoreRotation::CoreRotation(std::string thread_name)
    : thread_name_(std::move(thread_name)), thread_([this](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          std::this_thread::sleep_for(turn_for(step_));
          for (auto& [numa_node, threads] : running_threads())
            std::ranges::for_each(rotated(std::move(threads)), move);
        }
      }) {
  pthread_setname_np(thread_.native_handle(), "halo-rotation");
}

void CoreRotation::set_process(size_t place, pid_t process) {
  const std::scoped_lock lock(mutex_);
  members_[place] = {process};
}

std::map<std::string, std::vector<ThreadOnCore>> CoreRotation::running_threads() {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, std::vector<ThreadOnCore>> running;
  for (auto& [place, member] : members_) {
    if (member.thread == 0) member.thread = find_thread(member.process, thread_name_);
    const std::optional<int> core = core_of(member.process, member.thread);
    if (!core) continue;
    if (!numa_nodes_.contains(*core)) numa_nodes_[*core] = numa_node_of(*core);
    running[numa_nodes_[*core]].push_back({member.thread, *core});
  }
  return running;
}

}  // namespace halo
