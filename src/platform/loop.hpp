// A node's clock and its one thread of control.
//
// All protocol code runs in callbacks of one Loop, so it needs no locks. No interface in this folder
// calls back from inside the call that was given the callback.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <utility>

namespace halo {

using Duration = std::chrono::nanoseconds;

inline double seconds_of(Duration duration) { return std::chrono::duration<double>(duration).count(); }

class Loop {
 public:
  using Task = std::function<void()>;
  virtual ~Loop() = default;

  /// Time since some moment of this process's own. It never goes back. Any thread may ask.
  virtual Duration now() const = 0;

  /// Processor time that the calling thread has used.
  virtual Duration thread_time() const { return now(); }

  /// Runs `task` on the loop, after `delay`. Tasks with no delay run in the order given.
  virtual void after(Duration delay, Task task) = 0;

  /// The same with no delay, from any thread.
  virtual void post(Task task) = 0;

  /// Runs `work` on the compute thread, one at a time and in order, then `done` on the loop.
  /// `work` must not throw. A listener of the network may call this on whichever thread it runs.
  virtual void compute(Task work, Task done) = 0;

  /// Long work on the compute thread calls this often, since that thread may have sockets of its own to
  /// serve.
  virtual void serve_sockets() {}

  /// Like `compute`. A simulated processor takes only `share` of a task's usual time for it.
  virtual void compute_share(double /*share*/, Task work, Task done) {
    compute(std::move(work), std::move(done));
  }

  /// As `compute`, for work that no step waits for, such as a save's digest. With several background threads,
  /// tasks run side by side and end in any order, so `work` must own all that it uses.
  virtual void background(Task work, Task done) = 0;
  virtual size_t background_threads() const { return 1; }
};

/// Keep one as a member, and wrap callbacks with it: they do nothing once their owner is gone.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <class Callback>
  auto guard(Callback callback) const {
    return [alive = std::weak_ptr(token_), callback = std::move(callback)](auto&&... arguments) mutable {
      if (!alive.expired()) callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }

  /// Disarms every callback wrapped so far.
  void cancel() { token_ = std::make_shared<char>(); }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace halo
