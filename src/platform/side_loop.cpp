#include "platform/side_loop.hpp"

#include <utility>

namespace halo {

void SideLoop::after(Duration delay, Task task) {
  if (delay <= Duration()) return post(std::move(task));
  on_main([this, delay, task = from_main(std::move(task))] { main_.after(delay, task); });
}

void SideLoop::hand_over(void (Loop::*thread)(Task, Task), Task work, Task done) {
  on_main([this, thread, work = std::move(work), done = from_main(std::move(done))]() mutable {
    (main_.*thread)(std::move(work), done);
  });
}

void ModelledSideLoop::post(Task task) {
  tasks_.push_back(std::move(task));
  if (tasks_.size() == 1) on_main([this] { run_next(); });
}

void ModelledSideLoop::run_next() {
  std::exchange(tasks_.front(), {})();
  const auto go_on = [this] {
    tasks_.pop_front();
    if (!tasks_.empty()) run_next();
  };
  main_.after(std::exchange(owed_, {}), lifetime_.guard(go_on));
}

}  // namespace halo
