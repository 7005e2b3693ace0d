// The Loop of a simulated process, with a clock that has its own origin and rate.
#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>

#include "platform/loop.hpp"
#include "platform/sim/random.hpp"

namespace halo::sim {

class Process;

/// Work takes a drawn time, and is run at the end of it. While it runs, now() moves through that time,
/// so work that times itself sees what a thread of its own would have seen.
/// When a slow processor recovers, the work in its queues speeds up within a second.
class SimLoop final : public Loop {
 public:
  explicit SimLoop(Process& process);

  Duration now() const override;
  void after(Duration delay, Task task) override;
  void post(Task task) override;
  void compute(Task work, Task done) override;
  void compute_share(double share, Task work, Task done) override;
  void background(Task work, Task done) override;

 private:
  struct QueuedWork {
    Range span;  ///< from its start to its end
    double slowdown = 1;
    std::weak_ptr<Task> end;  ///< belongs to the world's events, and is emptied when it runs
  };
  using Queue = std::deque<QueuedWork>;

  void enqueue(Queue& queue, Task work, Task done, double share = 1);
  void schedule_end(const QueuedWork& job);
  void await_recovery();
  void speed_up(Queue& queue);

  Process& process_;
  std::mutex posting_;
  double rate_;
  Duration origin_;
  Queue compute_queue_;
  Queue background_queue_;
  bool awaits_recovery_ = false;
  mutable std::optional<Range> work_left_;
};

}  // namespace halo::sim
