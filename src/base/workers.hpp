// The threads that one node computes with.
//
// If they do not fit in one NUMA node, each thread has one of those as its *home*, and stays on its cores.
// Memory lies where it was first written, so what only the threads of one home use is near them.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <vector>

namespace halo {

class Workers {
 public:
  /// The caller of for_each counts as one of the threads, so with one no thread is started.
  explicit Workers(size_t threads);
  /// The same on a machine with these NUMA nodes.
  Workers(size_t threads, std::vector<std::vector<int>> cores_by_node);
  ~Workers();

  size_t threads() const { return homes_.size(); }
  /// For each thread. They count up from 0.
  const std::vector<size_t>& homes() const { return homes_; }

  /// Calls task(index, thread) for every index below `count`, lowest first, and waits for all.
  /// `thread` is below threads(), and no two tasks run with the same one at once.
  /// With a task for every thread, each runs in the home of its `thread`.
  /// If tasks throw, one of the exceptions is rethrown.
  void for_each(size_t count, const std::function<void(size_t index, size_t thread)>& task);
  /// The same for tasks of about equal size, in no fixed order. Each thread begins with its own share of
  /// the indices, the same in every call, and so finds in its cache what it wrote in the last. Then it helps
  /// with the other shares, from their ends.
  void for_each_in_shares(size_t count, const std::function<void(size_t index, size_t thread)>& task);

 private:
  struct Pool;
  std::vector<size_t> homes_;
  std::unique_ptr<Pool> pool_;
};

}  // namespace halo
