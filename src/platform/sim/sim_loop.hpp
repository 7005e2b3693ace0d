// The Loop of a simulated process, with a clock that has its own origin and rate.
#pragma once

#include <mutex>
#include <optional>

#include "platform/loop.hpp"
#include "platform/sim/random.hpp"

namespace halo::sim {

class Process;

/// Work takes a drawn time, and is run at the end of it. While it runs, now() moves through that time,
/// so work that times itself sees what a thread of its own would have seen.
class SimLoop final : public Loop {
 public:
  explicit SimLoop(Process& process);

  Duration now() const override;
  void after(Duration delay, Task task) override;
  void post(Task task) override;
  void compute(Task work, Task done) override;
  void background(Task work, Task done) override;

 private:
  void enqueue(Duration& busy_until, Task work, Task done);

  Process& process_;
  std::mutex posting_;
  double rate_;
  Duration origin_;
  Duration compute_busy_until_{};
  Duration background_busy_until_{};
  mutable std::optional<Range> work_left_;
};

}  // namespace halo::sim
