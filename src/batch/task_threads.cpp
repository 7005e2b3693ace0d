#include "batch/task_threads.hpp"

#include "host/exit.hpp"

namespace halo::batch {
namespace {

constexpr std::chrono::seconds time_to_wind_up{1};

}  // namespace

TaskThreads::~TaskThreads() {
  const auto deadline = std::chrono::steady_clock::now() + time_to_wind_up;
  for (auto& [desk, thread] : threads_) {
    std::unique_lock lock(desk->mutex);
    desk->is_closed = true;
    desk->changed.notify_all();
    const bool is_idle = desk->changed.wait_until(lock, deadline, [&desk = desk] { return !desk->work; });
    lock.unlock();
    if (is_idle) {
      thread.join();
    } else {
      thread.detach();
      skip_earlier_destructors();  // It may wake, and must not find the program's globals destroyed.
    }
  }
}

void TaskThreads::run(std::function<void()> work) {
  for (const auto& [desk, thread] : threads_) {
    const std::scoped_lock lock(desk->mutex);
    if (desk->work) continue;
    desk->work = std::move(work);
    return desk->changed.notify_all();
  }
  const auto desk = std::make_shared<Desk>();
  desk->work = std::move(work);
  threads_.emplace_back(desk, std::thread(serve, desk));
}

void TaskThreads::serve(const std::shared_ptr<Desk>& desk) {
  std::unique_lock lock(desk->mutex);
  while (true) {
    desk->changed.wait(lock, [&] { return desk->work || desk->is_closed; });
    if (!desk->work) return;
    lock.unlock();
    desk->work();
    lock.lock();
    desk->work = nullptr;
    desk->changed.notify_all();
  }
}

}  // namespace halo::batch
