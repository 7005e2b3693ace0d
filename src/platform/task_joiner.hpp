// Hands small tasks to another thread together.
//
// On a busy machine each hand-over may wait long for a processor, however little there is to do. So a task
// joins the one before it, if that has not begun and both together are small. No task is held back for this.
#pragma once

#include "platform/loop.hpp"

namespace halo {

class TaskJoiner {
 public:
  /// Runs `work` on the other thread and then `done` on the loop, as Loop::compute does.
  using Submit = std::function<void(Loop::Task work, Loop::Task done)>;

  explicit TaskJoiner(Submit submit) : submit_(std::move(submit)) {}

  /// `bytes` is about how much `work` reads, and `done` may be empty. Tasks keep their order if `submit`
  /// does.
  void add(size_t bytes, Loop::Task work, Loop::Task done);

 private:
  struct Batch;

  Submit submit_;
  std::weak_ptr<Batch> last_;
};

}  // namespace halo
