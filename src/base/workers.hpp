// The threads that one node computes with.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>

namespace halo {

class Workers {
 public:
  /// The caller of for_each counts as one of the threads, so with one no thread is started.
  explicit Workers(size_t threads);
  ~Workers();

  size_t threads() const { return threads_; }

  /// Calls task(index, thread) for every index below `count`, lowest first, and waits for all.
  /// `thread` is below threads(), and no two tasks run with the same one at once.
  /// If tasks throw, one of the exceptions is rethrown.
  void for_each(size_t count, const std::function<void(size_t index, size_t thread)>& task);

 private:
  struct Arena;
  size_t threads_;
  std::unique_ptr<Arena> arena_;
};

}  // namespace halo
