// Decides when boundaries move, and where to. Loads in, layout out: it has no clock and does no I/O.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "balance/capacity.hpp"
#include "balance/summary.hpp"
#include "space/layout.hpp"

namespace halo {

/// All nodes' loads at one step.
struct Survey {
  uint64_t step = 0;
  uint64_t steps_left = 0;
  uint64_t lead_steps = 0;         ///< how long after `step` a new layout could start
  std::vector<LoadSummary> loads;  ///< one for each node
};

struct Advice {
  std::optional<Layout> layout;  ///< nothing: keep the one in use
  /// If not 0, no layout fits any longer, and the sum of Capacity::memory_bytes would have to be this.
  uint64_t bytes_needed = 0;
  /// From the survey or, if there is a new layout, from the step at which that starts.
  uint64_t steps_to_next_survey = 1;
};

/// Serves one epoch. Ask for one survey at a time, and adopt each advised layout before the next.
class Balancer {
 public:
  /// From the start of an epoch.
  static constexpr uint64_t steps_to_first_survey = 4;

  /// Unless it `may_move`, it only watches memory.
  Balancer(const Domain& domain, std::vector<Capacity> nodes, bool may_move = true);

  /// `layout` is the one under which the survey was taken.
  Advice advise(const Layout& layout, const Survey& survey);

  /// Tells what adopting the last advised layout cost: the largest StepTimes::hand_over of any node.
  void handed_over(double seconds);

 private:
  Domain domain_;
  std::vector<Capacity> nodes_;
  bool may_move_;
};

}  // namespace halo
