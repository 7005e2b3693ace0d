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
  /// The same for tasks of about equal size, in no fixed order. Each thread begins with its own share of
  /// the indices, the same in every call, and so finds in its cache what it wrote in the last. Then it helps
  /// with the other shares, from their ends.
  void for_each_in_shares(size_t count, const std::function<void(size_t index, size_t thread)>& task);

 private:
  struct Pool;
  size_t threads_;
  std::unique_ptr<Pool> pool_;
};

}  // namespace halo
