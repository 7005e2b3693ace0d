#include "base/workers.hpp"

#include <tbb/global_control.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <optional>
#include <vector>

#include "base/activity.hpp"
#include "base/allocator.hpp"
#include "base/numa.hpp"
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

}  // namespace

struct Workers::Pool {
  explicit Pool(size_t threads)
      : limit(tbb::global_control::max_allowed_parallelism, threads), arena(static_cast<int>(threads)) {}

  /// Calls work(0) to work(count - 1), side by side.
  void run(size_t count, const auto& unmarked_work) {
    const auto work = [&, activity = Doing::now()](size_t index) {
      const Doing doing(activity);
      unmarked_work(index);
    };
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

  /// Within work(index).
  void begin_as(size_t index, size_t thread) const {
    ensure_signal_stack();
    enlist_for_profiles();
    use_arena(thread);
    // The caller is not confined, since the threads and processes that it starts would be too.
    const size_t number = lasting_number(index);
    thread_local std::vector<int> confined_to;
    if (!cores.empty() && number != 0 && confined_to != cores[number])
      confine_thread(confined_to = cores[number]);
  }

  std::vector<std::vector<int>> cores;  ///< of each thread's home; empty if there is only one
  tbb::global_control limit;            // lets a node have more threads than the machine has cores
  tbb::global_control stack{tbb::global_control::thread_stack_size, thread_stack_bytes};
  tbb::task_arena arena;
};

Workers::Workers(size_t threads)
    : Workers(threads, threads > 1 ? cores_by_numa_node() : std::vector<std::vector<int>>()) {}

Workers::Workers(size_t threads, std::vector<std::vector<int>> cores_by_node)
    : homes_(std::max<size_t>(threads, 1)) {
  if (threads < 2) return;
  pool_ = std::make_unique<Pool>(threads);
  // Threads that fit in one node are left to the system, which knows what else runs on the machine.
  if (cores_by_node.size() < 2 ||
      std::ranges::any_of(cores_by_node, [&](const auto& cores) { return cores.size() >= threads; }))
    return;
  std::vector<size_t> node_of_core;
  for (size_t node = 0; node < cores_by_node.size(); ++node)
    node_of_core.insert(node_of_core.end(), cores_by_node[node].size(), node);
  for (size_t thread = 0; thread < threads; ++thread) {
    homes_[thread] = node_of_core[thread * node_of_core.size() / threads];
    pool_->cores.push_back(cores_by_node[homes_[thread]]);
  }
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
  const auto drain = [&](size_t number) {
    const size_t thread = count < threads() ? number : Pool::lasting_number(number);
    pool_->begin_as(number, thread);
    for (size_t index = next++; index < count; index = next++) task(index, thread);
  };
  pool_->run(std::min(threads(), count), drain);
}

void Workers::for_each_in_shares(size_t count, const std::function<void(size_t, size_t)>& task) {
  if (!pool_ || count < 2) return for_each(count, task);
  std::vector<Share> shares(threads());
  const auto start_of = [&](size_t share) { return (count * share + threads() - 1) / threads(); };
  for (size_t share = 0; share < threads(); ++share) shares[share].set(start_of(share), start_of(share + 1));
  pool_->run(std::min(threads(), count), [&](size_t number) {
    const size_t thread = Pool::lasting_number(number);
    pool_->begin_as(number, thread);
    for (size_t turn = 0; turn < threads(); ++turn) {
      Share& share = shares[(thread + turn) % threads()];
      while (const std::optional<size_t> index = share.take(turn != 0)) task(*index, thread);
    }
  });
}

}  // namespace halo
