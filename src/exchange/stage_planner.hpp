// Prepares one stage after another: chooses its blocks and its sorts, and works out what waits for what.
#pragma once

#include "exchange/cast.hpp"
#include "exchange/stage.hpp"

namespace halo {

class StagePlanner {
 public:
  /// The first two must outlive this. `cast` is null unless the stepper begins in a replay.
  StagePlanner(const StepRules& rules, const Solver& solver, CastPtr cast)
      : rules_(rules), solver_(solver), cast_(std::move(cast)) {}

  /// See Cast. None outside a replay.
  std::vector<NodeIndex> survivors_near(uint64_t state, double reach) const;
  /// While no stage is being prepared: the next one brings these agents to a node that has had no space.
  void expect(std::vector<Clump> clumps) { expected_ = std::move(clumps); }

  /// For every stage but the first, in order.
  void prepare(const StepJob& job);
  /// From any thread: a block has lost so many agents, and most of those it had, in one step. If many blocks
  /// do, the next stage sorts, without waiting for this one's counts.
  void note_burst(uint64_t agents) { lost_in_bursts_ += agents; }

 private:
  std::shared_ptr<const BlockSet> choose_blocks(const Stage& stage, const Transition& last);
  void estimate_new_blocks(const Transition& transition) const;

  const StepRules& rules_;
  const Solver& solver_;
  const CastPtr cast_;
  std::vector<Clump> expected_;
  std::optional<SortPlanner> sorts_;
  std::vector<Clump> census_;  ///< of the last blocks, if they have been planned anew
  std::atomic<uint64_t> lost_in_bursts_ = 0;
  uint64_t agents_ = 0;  ///< by the last counts
  bool may_hasten_plan_ = true;
  std::vector<std::shared_ptr<const StageGraph>> graphs_;  ///< of the last transition, one for each shape
};

}  // namespace halo
