// What waits for what in the making of one state. It knows nothing of threads, frames or agents.
//
// Why nothing is read too early or overwritten too soon:
//   - A block merges the arrivals of a state only when all that can add to it has been stepped or taken in.
//     Those are also all the blocks that read its last state, so it may then sort its slots in place.
//   - So no block is two steps ahead of one within reach, and two generations of columns, arrivals and voxels
//     are enough.
//   - In a state with a sort, a block steps on only when those near it have merged too. In any state it
//     waits so for those that are renewed.
//   - A peer's frame is taken in only after ours for the same state has gone, which is after every block that
//     reads its ghosts has used the last ones.
#pragma once

#include <atomic>

#include "step/transition.hpp"

namespace halo {

/// Where a task also waits for *signals* from outside the graph, they are in brackets.
enum class TaskType : uint8_t {
  // Jobs, which a thread runs.
  step,            ///< of block `index` of Transition::from (the last stage's `release` of it)
  merge_arrivals,  ///< of block `index` of Transition::to; it also takes its snapshot or reports its load
  retire,          ///< frees block `index` of Transition::from, which has been replaced
  send,            ///< ends the frame for peer `index`
  receive,         ///< takes in the frame of peer `index` (its arrival; the end of the one before it)
  close_far,       ///< ends the far frames (one from each block, once it can add nothing to them)

  // Milestones, which take no work.
  begin,  ///< (the stage has been prepared)
  all_stepped,
  gate,  ///< all blocks wait for it (the end of the solver; all far frames being in)
  all_merged,
  next_prepared,  ///< (the next stage has been prepared)
  release,        ///< block `index` of Transition::to may take its next step
  done,

  // Jobs that are not in the graph.
  prepare,         ///< works out the stage's transition and its graph
  receive_far,     ///< takes in one far frame
  unpack,          ///< takes in parcel `index` of Stage::parcels. Its frame's `receive` ends with the last
  solve,           ///< one round. It uses all threads, so no other job runs meanwhile
  capture_solved,  ///< part `index` of Stage::solved_parts
};

inline bool is_job(TaskType type) { return type < TaskType::begin || type > TaskType::done; }

struct StageTask {
  TaskType type = TaskType::begin;
  uint32_t index = 0;

  auto operator<=>(const StageTask&) const = default;
};

class StageGraph {
 public:
  struct Shape {
    bool shows_late =
        false;  ///< blocks show the state to the others only once they have merged and sorted it
    bool solves = false, has_far_moves = false;
    bool has_messages = false;  ///< which may have to follow an agent that has gone far

    bool operator==(const Shape&) const = default;
  };

  StageGraph(const Transition& transition, Shape shape);

  const Shape& shape() const { return shape_; }

 private:
  friend class StageProgress;
  using Edges = std::vector<std::pair<uint32_t, StageTask>>;

  uint32_t number_of(StageTask task) const { return firsts_[static_cast<size_t>(task.type)] + task.index; }
  void link_blocks(const Transition& transition, const auto& link) const;

  Shape shape_;
  std::array<uint32_t, static_cast<size_t>(TaskType::done) + 2> firsts_{};  ///< of each type's numbers
  Array<uint32_t> waits_;                                                   ///< for each task
  Array<uint32_t> first_waiters_;                                           ///< for each task, and the end
  Array<StageTask> waiters_;
};

/// How far one stage has come. Any threads may call it at once, and it takes no lock. Whoever ends a task's
/// last wait calls ready(task), and has then seen all that the others did before they ended theirs.
class StageProgress {
 public:
  /// `graph` must outlive this.
  explicit StageProgress(const StageGraph& graph);

  void signal(StageTask task, const auto& ready) {
    if (waits_[graph_.number_of(task)].fetch_sub(1, std::memory_order_acq_rel) == 1) ready(task);
  }
  /// Says that a task, which was ready, has ended.
  void finish(StageTask task, const auto& ready) {
    const uint32_t number = graph_.number_of(task);
    const StageTask* const all = graph_.waiters_.data();
    for (const StageTask waiter :
         std::span(all + graph_.first_waiters_[number], all + graph_.first_waiters_[number + 1]))
      signal(waiter, ready);
  }
  /// Makes a task that is not yet ready wait for more signals.
  void hold(StageTask task, uint32_t signals) { waits_[graph_.number_of(task)] += signals; }

 private:
  const StageGraph& graph_;
  std::vector<std::atomic<uint32_t>> waits_;
};

}  // namespace halo
