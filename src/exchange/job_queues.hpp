// Who runs a job that is ready. It knows nothing of what jobs do, or of what makes them ready.
//
// Each thread has a queue with its own lock, and the queue's most urgent deadline can be read without it. A
// thread takes the most urgent job of its home (base/workers.hpp), and among equals its own. If there is
// none, it helps another home. So a block tends to stay with one thread and near its memory, and no thread
// idles while any job is ready.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <queue>

#include "exchange/stage_graph.hpp"

namespace halo {

struct Stage;

/// Any thread may call it.
class JobQueues {
 public:
  /// The least goes first.
  struct Ticket {
    uint64_t deadline = 0;
    StageTask task;
    uint64_t state = 0;
    Stage* stage = nullptr;

    bool operator>(const Ticket& other) const {
      return std::tie(deadline, task, state) > std::tie(other.deadline, other.task, other.state);
    }
  };
  static constexpr uint64_t unlimited = UINT64_MAX;

  /// `homes` has each thread's, or is empty if all have the same.
  explicit JobQueues(size_t threads, std::vector<size_t> homes = {})
      : queues_(threads), homes_(std::move(homes)) {
    homes_.resize(threads);
  }

  void push(const Ticket& ticket, size_t thread);
  /// Waits while only other threads have work. Nothing once none has, and then nothing until resume().
  std::optional<Ticket> take(size_t thread);
  /// For each ticket that was taken, after pushing all that it has made ready. If its job did not run, it
  /// does not count against the limit.
  void end_job(bool ran);
  bool empty() const { return most_urgent(0) == nullptr; }

  /// Gives out at most so many more jobs.
  void limit(uint64_t jobs) { jobs_left_ = jobs; }
  uint64_t jobs_left() const { return jobs_left_; }
  void pause();
  void resume() { paused_ = false; }

 private:
  static constexpr uint64_t no_deadline = UINT64_MAX;

  struct alignas(64) Queue {
    std::mutex mutex;
    std::priority_queue<Ticket, std::vector<Ticket>, std::greater<>> tickets;
    /// Of the first ticket. It seldom changes, so the other threads keep it in their caches.
    alignas(64) std::atomic<uint64_t> deadline = no_deadline;

    void publish();
  };

  /// Null if all are empty.
  Queue* most_urgent(size_t thread) const;
  bool claim_job();
  void wait_for_work(size_t thread);

  mutable std::vector<Queue> queues_;
  std::vector<size_t> homes_;
  alignas(64) std::atomic<size_t> unfinished_ = 0;  ///< queued or running
  alignas(64) std::atomic<bool> paused_ = false;
  std::atomic<uint64_t> jobs_left_ = unlimited;
  std::atomic<uint32_t> sleepers_ = 0;
  std::mutex sleep_mutex_;
  std::condition_variable changed_;
};

}  // namespace halo
