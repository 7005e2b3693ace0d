#include "platform/task_joiner.hpp"

#include <mutex>
#include <vector>

namespace halo {
namespace {

/// A task of this size repays its hand-over. Larger batches would only delay the first task's answer.
constexpr size_t most_batch_bytes = size_t{256} << 10;

}  // namespace

struct TaskJoiner::Batch {
  std::mutex mutex;
  bool closed = false;
  size_t bytes = 0;
  std::vector<Loop::Task> works, dones;

  /// Leaves the tasks alone if it returns false.
  bool join(size_t more_bytes, Loop::Task& work, Loop::Task& done) {
    const std::lock_guard lock(mutex);
    if (closed || (!works.empty() && bytes + more_bytes > most_batch_bytes)) return false;
    bytes += more_bytes;
    works.push_back(std::move(work));
    if (done) dones.push_back(std::move(done));
    return true;
  }

  void close_and_run(std::vector<Loop::Task>& tasks) {
    {
      const std::lock_guard lock(mutex);
      closed = true;
    }
    for (const Loop::Task& task : std::exchange(tasks, {})) task();
  }
};

void TaskJoiner::add(size_t bytes, Loop::Task work, Loop::Task done) {
  if (const auto last = last_.lock(); last && last->join(bytes, work, done)) return;
  const auto batch = std::make_shared<Batch>();
  batch->join(bytes, work, done);
  last_ = batch;
  submit_([batch] { batch->close_and_run(batch->works); }, [batch] { batch->close_and_run(batch->dones); });
}

}  // namespace halo
