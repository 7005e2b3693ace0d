// A thread that runs tasks one at a time, in order.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "platform/loop.hpp"

namespace halo {

class WorkThread {
 public:
  /// `name` shows in `top -H`; at most 15 characters.
  explicit WorkThread(const char* name);
  /// Waits for the task in progress and drops the others.
  ~WorkThread();

  void push(Loop::Task task);

  /// Waits for the task in progress, and starts no other until release().
  void hold();
  void release();

 private:
  void serve();

  std::mutex mutex_;
  std::condition_variable has_task_;
  std::condition_variable is_idle_;
  std::deque<Loop::Task> tasks_;
  bool busy_ = false;
  bool held_ = false;
  bool ending_ = false;
  std::thread thread_;
};

}  // namespace halo
