#include "platform/real/work_thread.hpp"

#include <pthread.h>

namespace halo {

WorkThread::WorkThread(const char* name) : name_(name) { add_thread(); }

void WorkThread::add_thread() {
  pthread_setname_np(threads_.emplace_back([this] { serve(); }).native_handle(), name_);
}

void WorkThread::widen(size_t most_threads) {
  const std::lock_guard lock(mutex_);
  most_threads_ = most_threads;
}

WorkThread::~WorkThread() {
  {
    const std::lock_guard lock(mutex_);
    ending_ = true;
  }
  has_task_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void WorkThread::push(Loop::Task task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    try {
      if (threads_.size() < std::min(most_threads_, busy_ + tasks_.size())) add_thread();
    } catch (const std::system_error&) {
      most_threads_ = threads_.size();  // The system allows no more.
    }
  }
  has_task_.notify_one();
}

void WorkThread::hold() {
  std::unique_lock lock(mutex_);
  held_ = true;
  is_idle_.wait(lock, [this] { return busy_ == 0; });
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
    ++busy_;
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
    --busy_;
    is_idle_.notify_one();
  }
}

}  // namespace halo
