// Chooses the states in which each kind is sorted. No result depends on them.
//
// Between sorts, steps grow dearer: slots fall vacant, and arrivals lie out of order. If that waste grows by
// r of a sort's cost in each step, sorting every sqrt(2 / r) steps costs least. The period is rounded to a
// power of two, and a kind is sorted in the states that it divides. So nodes sort in the same steps without
// telling each other, and none waits for another's sort.
#pragma once

#include <optional>
#include <vector>

#include "step/step_rules.hpp"

namespace halo {

/// For each kind, whether it is sorted.
using SortedKinds = std::vector<bool>;

/// Of one kind in one state, before any sort.
struct SlotCounts {
  uint64_t agents = 0, vacant = 0, unsorted = 0;
  uint64_t tables = 0;
  double turning_fast = 0;  ///< as in SearchSource

  SlotCounts& operator+=(const SlotCounts& other);
};

class SortPlanner {
 public:
  /// `rules` must outlive this. All kinds are sorted in the first state.
  SortPlanner(const StepRules& rules, uint64_t first_state);

  /// States must rise from call to call, in both. The counts may be some states behind the choices.
  void learn(uint64_t state, std::span<const SlotCounts> counts);
  /// The cuts move in this state. The waste that this makes does not go on growing.
  void note_move(uint64_t state) { moved_state_ = state; }
  /// For the state that the step at `moment` makes.
  SortedKinds choose(const Moment& moment, bool sorts_all);

 private:
  struct Kind {
    std::vector<uint64_t> sorts;  ///< from the last before the state that was counted
    uint64_t period = 0;          ///< 0 while sorting would gain nothing
    uint64_t calm_period = 0;     ///< the last that no move had a part in
    bool went_far = false;        ///< or could, in the last step
  };

  const StepRules& rules_;
  std::vector<Kind> kinds_;
  std::optional<uint64_t> moved_state_;  ///< the last
};

}  // namespace halo
