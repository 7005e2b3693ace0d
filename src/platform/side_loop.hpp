// A second loop in a process, for work that must not hold up the first.
#pragma once

#include <deque>

#include "platform/loop.hpp"

namespace halo {

/// It has the main loop's clock, and uses that loop's threads for `compute` and `background`. Destroy it on
/// the main loop; none of its tasks runs after that.
class SideLoop : public Loop {
 public:
  explicit SideLoop(Loop& main) : main_(main) {}

  Duration now() const override { return main_.now(); }
  void after(Duration delay, Task task) override;
  void compute(Task work, Task done) override { hand_over(&Loop::compute, std::move(work), std::move(done)); }
  void background(Task work, Task done) override {
    hand_over(&Loop::background, std::move(work), std::move(done));
  }

  /// A simulated processor takes this long for the work that the present task has done.
  virtual void charge(Duration /*time*/) {}

  /// From either loop: runs `task` on the main one.
  void on_main(Task task) { main_.post(lifetime_.guard(std::move(task))); }

  /// For the main loop to call in place of `callback`, which then runs on this one.
  template <class Callback>
  auto from_main(Callback callback) {
    return lifetime_.guard([this, callback = std::move(callback)](auto... arguments) {
      post([callback = callback, ... arguments = std::move(arguments)]() mutable {
        callback(std::move(arguments)...);
      });
    });
  }

 protected:
  Loop& main_;
  Lifetime lifetime_;

 private:
  void hand_over(void (Loop::*thread)(Task, Task), Task work, Task done);
};

/// Runs its tasks among those of the main loop, so passing one to and fro wakes no thread.
class SharedSideLoop final : public SideLoop {
 public:
  using SideLoop::SideLoop;

  void post(Task task) override { on_main(std::move(task)); }
};

/// Runs its tasks on the main loop, but as a thread of its own would: each waits for the time that was
/// charged for those before it, and the main loop's tasks do not.
class ModelledSideLoop final : public SideLoop {
 public:
  using SideLoop::SideLoop;

  void post(Task task) override;
  void charge(Duration time) override { owed_ += time; }

 private:
  void run_next();

  std::deque<Task> tasks_;  ///< the first is running, or is being paid for
  Duration owed_{};
};

}  // namespace halo
