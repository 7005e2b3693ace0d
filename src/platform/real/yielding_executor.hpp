// An executor whose tasks give way to all other work of their loop.
//
// A loop runs what is ready in the order in which it came. So a heartbeat that arrives behind the steps of a
// hundred TLS handshakes would wait for them all, which takes seconds on a crowded core. Tasks of this
// executor wait in a queue of their own, and the loop looks at its sockets and timers after each.
#pragma once

#include <deque>

#include "platform/real/asio.hpp"

namespace halo {

class YieldingExecutor {
 public:
  /// All those of one `context` share a queue. Only the context's thread may use them.
  explicit YieldingExecutor(asio::io_context& context) : queue_(&asio::use_service<Queue>(context)) {}

  template <class Task>
  void execute(Task task) const {
    queue_->tasks.emplace_back([held = std::make_shared<Task>(std::move(task))] { (*held)(); });
    if (queue_->tasks.size() == 1) queue_->run_first_later();
  }

  bool operator==(const YieldingExecutor&) const noexcept = default;

 private:
  struct Queue : asio::io_context::service {
    static inline asio::io_context::id id;

    explicit Queue(asio::io_context& context) : service(context) {}
    void shutdown() override { tasks.clear(); }

    void run_first_later() {
      asio::post(get_io_context(), [this] {
        const Loop::Task task = std::move(tasks.front());
        tasks.pop_front();
        if (!tasks.empty()) run_first_later();
        task();
      });
    }

    std::deque<Loop::Task> tasks;
  };

  Queue* queue_;
};

}  // namespace halo
