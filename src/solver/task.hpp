// A part of a collective operation, written as a coroutine that yields whenever it has posted a round's
// messages and needs the answers.
//
// Every node that takes part runs the same tasks in the same order, and each yields equally often on all.
// So the messages of several tasks can share a round: each reads its bytes in the order they were written.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>
#include <vector>

#include "base/activity.hpp"

namespace halo {

struct NextRound {};
inline constexpr NextRound next_round;

class [[nodiscard]] Task {
 public:
  struct promise_type {
    std::exception_ptr failure;

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    std::suspend_always yield_value(NextRound) noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { failure = std::current_exception(); }
  };

  Task() = default;
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})), activity_(other.activity_) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    activity_ = other.activity_;
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  /// A profile lays the task's time to that grid.
  void note_grid(uint32_t grid) { activity_ = {Part::substance, static_cast<uint16_t>(grid)}; }

  /// Runs until the task needs another round, and is false if it has ended instead. Throws what it throws.
  bool run() {
    if (!handle_ || handle_.done()) return false;
    const Doing doing(activity_.value_or(Doing::now()));
    handle_.resume();
    if (handle_.promise().failure) std::rethrow_exception(handle_.promise().failure);
    return !handle_.done();
  }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
  std::optional<Activity> activity_;
};

/// Runs several tasks in the same rounds. False once all have ended.
inline bool run_all(std::vector<Task>& tasks) {
  bool any = false;
  for (Task& task : tasks) any = task.run() || any;
  return any;
}

}  // namespace halo
