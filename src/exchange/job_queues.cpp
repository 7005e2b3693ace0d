#include "exchange/job_queues.hpp"

#include <thread>

namespace halo {
namespace {

/// Waking a thread takes as long as a small block's step, so an idle one looks so many times before it
/// sleeps.
constexpr int looks_before_sleep = 4000;

}  // namespace

void JobQueues::Queue::publish() {
  const uint64_t first = tickets.empty() ? no_deadline : tickets.top().deadline;
  if (deadline.load(std::memory_order_relaxed) != first) deadline = first;
}

void JobQueues::push(const Ticket& ticket, size_t thread) {
  Queue& queue = queues_[thread];
  {
    const std::scoped_lock lock(queue.mutex);
    queue.tickets.push(ticket);
    ++unfinished_;
    queue.publish();
  }
  // A thread counts itself as asleep before its last look at the queues, so one of the two sees the other.
  if (sleepers_ == 0) return;
  const std::scoped_lock lock(sleep_mutex_);
  changed_.notify_one();
}

JobQueues::Queue* JobQueues::most_urgent(size_t thread) const {
  Queue* best = nullptr;
  uint64_t least = no_deadline;
  for (const bool at_home : {true, false}) {
    for (size_t turn = 0, other = thread; turn < queues_.size() && least != 0; ++turn, ++other) {
      if (other == queues_.size()) other = 0;
      if ((homes_[other] == homes_[thread]) != at_home) continue;
      if (const uint64_t deadline = queues_[other].deadline; deadline < least)
        least = deadline, best = &queues_[other];
    }
    if (best != nullptr) break;
  }
  return best;
}

bool JobQueues::claim_job() {
  for (uint64_t left = jobs_left_; left != 0;) {
    if (left == unlimited || jobs_left_.compare_exchange_weak(left, left - 1)) return true;
  }
  return false;
}

std::optional<JobQueues::Ticket> JobQueues::take(size_t thread) {
  while (!paused_) {
    Queue* const queue = most_urgent(thread);
    if (queue == nullptr) {
      unfinished_ == 0 ? pause() : wait_for_work(thread);
      continue;
    }
    std::unique_lock lock(queue->mutex, std::try_to_lock);
    if (!lock) std::this_thread::yield();  // its holder may have lost its core
    if (!lock || queue->tickets.empty()) continue;
    if (!claim_job()) {
      pause();
      break;
    }
    const Ticket ticket = queue->tickets.top();
    queue->tickets.pop();
    queue->publish();
    return ticket;
  }
  return std::nullopt;
}

void JobQueues::wait_for_work(size_t thread) {
  const auto has_news = [&] { return paused_ || most_urgent(thread) != nullptr; };
  for (int look = 0; look < looks_before_sleep; ++look) {
    if (has_news()) return;
    __builtin_ia32_pause();
  }
  std::unique_lock lock(sleep_mutex_);
  ++sleepers_;
  if (!has_news()) changed_.wait(lock);
  --sleepers_;
}

void JobQueues::end_job(bool ran) {
  if (!ran && jobs_left_ != unlimited) ++jobs_left_;
  --unfinished_;
}

void JobQueues::pause() {
  paused_ = true;
  if (sleepers_ == 0) return;
  const std::scoped_lock lock(sleep_mutex_);
  changed_.notify_all();
}

}  // namespace halo
