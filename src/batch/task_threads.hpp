// Threads for work that may hang for good, as on a file server that has stopped answering.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

namespace halo::batch {

class TaskThreads {
 public:
  TaskThreads() = default;
  TaskThreads(const TaskThreads&) = delete;
  /// Waits only briefly. A thread that is still busy is left behind, and ends with the process.
  ~TaskThreads();

  /// Runs it on the first idle thread, or on a new one. `work` must own all that it uses, and must not throw.
  void run(std::function<void()> work);

 private:
  struct Desk {
    std::mutex mutex;
    std::condition_variable changed;
    std::function<void()> work;  ///< empty while the thread is idle
    bool is_closed = false;
  };

  static void serve(const std::shared_ptr<Desk>& desk);

  std::vector<std::pair<std::shared_ptr<Desk>, std::thread>> threads_;
};

}  // namespace halo::batch
