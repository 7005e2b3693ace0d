#include "base/workers.hpp"

#include <tbb/global_control.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <optional>
#include <vector>

#include "base/allocator.hpp"
#include "base/signal_stack.hpp"
#include "base/stack_size.hpp"

namespace halo {
namespace {

/// The indices of a share that nobody has taken.
class alignas(64) Share {
 public:
  void set(size_t first, size_t end) { left_ = {static_cast<uint32_t>(first), static_cast<uint32_t>(end)}; }

  std::optional<size_t> take(bool from_end) {
    for (Range left = left_; left.first != left.end;) {
      const Range rest = from_end ? Range{left.first, left.end - 1} : Range{left.first + 1, left.end};
      if (left_.compare_exchange_weak(left, rest)) return from_end ? rest.end : left.first;
    }
    return std::nullopt;
  }

 private:
  struct alignas(8) Range {
    uint32_t first, end;
  };
  std::atomic<Range> left_;
};

void begin_as(size_t thread) {
  ensure_signal_stack();
  use_arena(thread);
}

}  // namespace

struct Workers::Pool {
  explicit Pool(size_t threads)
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

  /// Within work(index): a number that is unique just as `index` is, but stays with the thread.
  static size_t lasting_number([[maybe_unused]] size_t index) {
#ifdef HALO_THREAD_SANITIZER
    return index;
#else
    return tbb::this_task_arena::current_thread_index();
#endif
  }

  tbb::global_control limit;  // lets a node have more threads than the machine has cores
  tbb::global_control stack{tbb::global_control::thread_stack_size, thread_stack_bytes};
  tbb::task_arena arena;
};

Workers::Workers(size_t threads) : threads_(std::max<size_t>(threads, 1)) {
  if (threads_ > 1) pool_ = std::make_unique<Pool>(threads_);
}

Workers::~Workers() = default;

void Workers::for_each(size_t count, const std::function<void(size_t, size_t)>& task) {
  ensure_signal_stack();  // tasks run models, and endless recursion must be reported like any other crash
  if (!pool_ || count < 2) {
    for (size_t index = 0; index < count; ++index) task(index, 0);
    return;
  }
  // Tasks are few, large and uneven, and callers list the largest first: hand them out in order.
  std::atomic<size_t> next = 0;
  const auto drain = [&](size_t thread) {
    begin_as(thread);
    for (size_t index = next++; index < count; index = next++) task(index, thread);
  };
  pool_->run(std::min(threads_, count), drain);
}

void Workers::for_each_in_shares(size_t count, const std::function<void(size_t, size_t)>& task) {
  if (!pool_ || count < 2) return for_each(count, task);
  std::vector<Share> shares(threads_);
  const auto start_of = [&](size_t share) { return (count * share + threads_ - 1) / threads_; };
  for (size_t share = 0; share < threads_; ++share) shares[share].set(start_of(share), start_of(share + 1));
  pool_->run(std::min(threads_, count), [&](size_t number) {
    const size_t thread = Pool::lasting_number(number);
    begin_as(thread);
    for (size_t turn = 0; turn < threads_; ++turn) {
      Share& share = shares[(thread + turn) % threads_];
      while (const std::optional<size_t> index = share.take(turn != 0)) task(*index, thread);
    }
  });
}

}  // namespace halo
