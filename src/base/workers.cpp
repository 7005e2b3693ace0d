#include "base/workers.hpp"

#include <tbb/global_control.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

#include "base/signal_stack.hpp"

namespace halo {

struct Workers::Arena {
  explicit Arena(size_t threads)
      : limit(tbb::global_control::max_allowed_parallelism, threads), arena(static_cast<int>(threads)) {}

  /// Calls work(0) to work(count - 1), side by side.
  void run(size_t count, const auto& work) {
#ifdef HALO_THREAD_SANITIZER  // it cannot see into TBB's library, and would take every task for a race
    std::vector<std::future<void>> threads(count);
    for (size_t i = 0; i < count; ++i) threads[i] = std::async(std::launch::async, work, i);
    for (std::future<void>& thread : threads) thread.get();
#else
    arena.execute([&] { tbb::parallel_for(size_t{0}, count, work, tbb::simple_partitioner()); });
#endif
  }

  tbb::global_control limit;  // lets a node have more threads than the machine has cores
  tbb::task_arena arena;
};

Workers::Workers(size_t threads) : threads_(std::max<size_t>(threads, 1)) {
  if (threads_ > 1) arena_ = std::make_unique<Arena>(threads_);
}

Workers::~Workers() = default;

void Workers::for_each(size_t count, const std::function<void(size_t, size_t)>& task) {
  ensure_signal_stack();  // tasks run models, and endless recursion must be reported like any other crash
  if (!arena_ || count < 2) {
    for (size_t index = 0; index < count; ++index) task(index, 0);
    return;
  }
  // Tasks are few, large and uneven, and callers list the largest first: hand them out in order.
  std::atomic<size_t> next = 0;
  const auto drain = [&](size_t thread) {
    ensure_signal_stack();
    for (size_t index = next++; index < count; index = next++) task(index, thread);
  };
  arena_->run(std::min(threads_, count), drain);
}

}  // namespace halo
