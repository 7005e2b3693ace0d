#include "platform/real/work_thread.hpp"

#include <pthread.h>

namespace halo {

WorkThread::WorkThread(const char* name) : thread_([this] { serve(); }) {
  pthread_setname_np(thread_.native_handle(), name);
}

WorkThread::~WorkThread() {
  {
    const std::lock_guard lock(mutex_);
    ending_ = true;
  }
  has_task_.notify_one();
  thread_.join();
}

void WorkThread::push(Loop::Task task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  has_task_.notify_one();
}

void WorkThread::hold() {
  std::unique_lock lock(mutex_);
  held_ = true;
  is_idle_.wait(lock, [this] { return !busy_; });
}

void WorkThread::release() {
  const std::lock_guard lock(mutex_);
  held_ = false;
  has_task_.notify_one();
}

void WorkThread::serve() {
  std::unique_lock lock(mutex_);
  while (true) {
    has_task_.wait(lock, [this] { return ending_ || (!held_ && !tasks_.empty()); });
    if (ending_) return;
    Loop::Task task = std::move(tasks_.front());
    tasks_.pop_front();
    busy_ = true;
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
    busy_ = false;
    is_idle_.notify_one();
  }
}

}  // namespace halo
