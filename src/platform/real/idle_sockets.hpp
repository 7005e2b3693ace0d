// Sockets that a work thread serves itself: between the parts of a task, and while it has no task.
//
// On one core, a second thread could read a socket only by taking the core from the first, and then hand the
// message over. This costs neither. journal/halos-off-the-loop.md has the figures.
#pragma once

#include <atomic>
#include <mutex>

#include "platform/real/asio.hpp"
#include "platform/real/work_thread.hpp"

namespace halo {

/// Any thread may call it. It must outlive `thread`, and be paused before that is held or destroyed.
class IdleSockets {
 public:
  asio::io_context& context() { return context_; }

  /// Call it after each task that `thread` is given. It ends the present wait, and queues the next.
  void wait_after_tasks(WorkThread& thread);
  /// Ends the present wait. Later ones end at once, until `resume`.
  void pause();
  void resume(WorkThread& thread);

  /// Handles what is ready, unless that has just been done or another thread is serving the sockets.
  void poll();

 private:
  uint64_t interrupt();

  asio::io_context context_;
  asio::executor_work_guard<asio::io_context::executor_type> even_when_idle_{context_.get_executor()};
  std::atomic<uint64_t> latest_wait_ = 0;
  std::atomic<bool> paused_ = false;
  /// Held while the context runs. Otherwise a poll could swallow the wake-up that is meant for a wait.
  std::mutex serving_;
  std::chrono::steady_clock::time_point next_poll_;
};

}  // namespace halo
