// A thread that runs tasks one at a time, in order; or, once it is widened, several threads with one queue.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "platform/loop.hpp"

namespace halo {

class WorkThread {
 public:
  /// `name` shows in `top -H`; at most 15 characters.
  explicit WorkThread(const char* name);
  /// Waits for the task in progress and drops the others.
  ~WorkThread();

  void push(Loop::Task task);
  /// From now on a task that would have to wait gets a new thread, until there are `most_threads`.
  void widen(size_t most_threads);

  /// Waits for the task in progress, and starts no other until release().
  void hold();
  void release();

 private:
  void add_thread();
  void serve();

  const char* name_;

  std::mutex mutex_;
  std::condition_variable has_task_;
  std::condition_variable is_idle_;
  std::deque<Loop::Task> tasks_;
  size_t busy_ = 0;
  size_t most_threads_ = 1;
  bool held_ = false;
  bool ending_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace halo
