#include "platform/sim/sim_loop.hpp"

#include <utility>

#include "platform/sim/sim_world.hpp"

namespace halo::sim {

using std::chrono::ceil;
using std::chrono::floor;

SimLoop::SimLoop(Process& process)
    : process_(process),
      rate_(process.machine().faults.clock_rate),
      origin_(process.world().now() - process.world().random().within({{}, std::chrono::hours(1)})) {}

Duration SimLoop::now() const {
  Duration time = process_.world().now();
  if (work_left_) {
    time = work_left_->least;
    work_left_->least += (work_left_->most - time) / 8;
  }
  return floor<Duration>((time - origin_) * rate_);
}

void SimLoop::after(Duration delay, Task task) {
  constexpr Duration rounding{2};
  const Duration wait = delay > Duration{} ? ceil<Duration>(delay / rate_) + rounding : Duration{};
  process_.world().schedule(process_.world().now() + wait, &process_, std::move(task));
}

// The world stands still while work runs, so only the work's own threads can meet here.
void SimLoop::post(Task task) {
  const std::scoped_lock lock(posting_);
  after({}, std::move(task));
}

void SimLoop::compute(Task work, Task done) { enqueue(compute_queue_, std::move(work), std::move(done)); }

void SimLoop::compute_share(double share, Task work, Task done) {
  enqueue(compute_queue_, std::move(work), std::move(done), share);
}

void SimLoop::background(Task work, Task done) {
  enqueue(background_queue_, std::move(work), std::move(done));
}

void SimLoop::enqueue(Queue& queue, Task work, Task done, double share) {
  SimWorld& world = process_.world();
  const Duration start = queue.empty() ? world.now() : std::max(queue.back().span.most, world.now());
  const Duration usual = floor<Duration>(share * world.random().within(world.conditions().compute));
  const double slowdown = process_.machine().faults.compute_slowdown;
  const auto end = std::make_shared<Task>([this, &queue, work = std::move(work), done = std::move(done)] {
    work_left_ = queue.front().span;
    queue.pop_front();
    work();
    work_left_.reset();
    done();
  });
  queue.push_back({{start, start + floor<Duration>(usual * slowdown)}, slowdown, end});
  schedule_end(queue.back());
  if (slowdown > 1 && !awaits_recovery_) await_recovery();
}

/// A job that has been sped up has several events, of which the first counts.
void SimLoop::schedule_end(const QueuedWork& job) {
  process_.world().schedule(job.span.most, &process_, [end = job.end.lock()] {
    if (*end) std::exchange(*end, {})();
  });
}

void SimLoop::await_recovery() {
  awaits_recovery_ = !compute_queue_.empty() || !background_queue_.empty();
  if (!awaits_recovery_) return;
  process_.world().schedule(process_.world().now() + std::chrono::seconds(1), &process_, [this] {
    speed_up(compute_queue_);
    speed_up(background_queue_);
    await_recovery();
  });
}

void SimLoop::speed_up(Queue& queue) {
  const Duration now = process_.world().now();
  const double slowdown = process_.machine().faults.compute_slowdown;
  Duration free_at = now;
  for (QueuedWork& job : queue) {
    Range& span = job.span;
    if (span.most <= now) continue;
    Duration left = span.most - std::max(span.least, now);
    if (slowdown < job.slowdown)
      left = floor<Duration>(left * (slowdown / std::exchange(job.slowdown, slowdown)));
    span.least = std::min(span.least, free_at);
    free_at += left;
    if (std::exchange(span.most, free_at) != free_at) schedule_end(job);
  }
}

}  // namespace halo::sim
