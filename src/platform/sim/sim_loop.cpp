#include "platform/sim/sim_loop.hpp"

#include "platform/sim/world.hpp"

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

void SimLoop::compute(Task work, Task done) {
  enqueue(compute_busy_until_, std::move(work), std::move(done));
}

void SimLoop::background(Task work, Task done) {
  enqueue(background_busy_until_, std::move(work), std::move(done));
}

void SimLoop::enqueue(Duration& busy_until, Task work, Task done) {
  World& world = process_.world();
  const Duration start = std::max(busy_until, world.now());
  const Duration usual = world.random().within(world.conditions().compute);
  busy_until = start + floor<Duration>(usual * process_.machine().faults.compute_slowdown);
  world.schedule(busy_until, &process_,
                 [this, span = Range{start, busy_until}, work = std::move(work), done = std::move(done)] {
                   work_left_ = span;
                   work();
                   work_left_.reset();
                   done();
                 });
}

}  // namespace halo::sim
