// Has the busy threads of several processes change cores with each other, many times a second.
//
// A machine's cores are not equally fast: two may share a physical one, or a virtual machine's host is busy.
// Nodes that wait for each other then all go at the pace of the slowest core. Taking turns gives each the
// mean pace. journal/where-nodes-wait.md has the figures.
//
// It only permutes threads among the cores on which they are running, within one NUMA node, and leaves none
// pinned. So the kernel still chooses the cores, and can make way for other programs.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "platform/loop.hpp"

namespace halo {

struct ThreadOnCore {
  pid_t thread = 0;
  int core = 0;

  bool operator==(const ThreadOnCore&) const = default;
};

/// Sends each thread to the core of the next, in the order of the cores. The moves are to be made in the
/// order given, so that only one core at a time has a thread too many.
std::vector<ThreadOnCore> rotated(std::vector<ThreadOnCore> threads);

/// How long a thread stays on a core. Each move costs it its caches, and a few in a step even out its pace.
Duration turn_for(Duration step);

class CoreRotation {
 public:
  /// In each process it moves the first thread of this name.
  explicit CoreRotation(std::string thread_name);

  /// Replaces the process that had this place. 0 is none.
  void set_process(size_t place, pid_t process);
  void set_step_time(Duration step) { step_ = step; }

 private:
  struct Member {
    pid_t process = 0;
    pid_t thread = 0;  ///< 0 until it has been found
  };

  /// By NUMA node.
  std::map<std::string, std::vector<ThreadOnCore>> running_threads();

  const std::string thread_name_;
  std::atomic<Duration> step_{};
  std::mutex mutex_;
  std::map<size_t, Member> members_;
  std::map<int, std::string> numa_nodes_;  ///< by core
  std::jthread thread_;
};

}  // namespace halo
