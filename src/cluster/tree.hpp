// The tree of an epoch's nodes, whose root is the coordinator. Plans go down it, and reports come up.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "agents/observations.hpp"
#include "cluster/wire.pb.h"
#include "space/layout.hpp"

namespace halo {

constexpr NodeIndex fan_out = 32;

/// Nothing stands for the coordinator, here and below.
std::optional<NodeIndex> parent_of(NodeIndex node);
std::vector<NodeIndex> children_of(std::optional<NodeIndex> node, uint32_t nodes);

/// Imbalance is measured over windows of this many steps, which end at its multiples.
constexpr uint64_t window_steps = 20;

/// A wire::StepSum whose observations are in a form that can be merged.
struct StepTotal {
  wire::StepSum sum;
  Observations observations;
};

/// Adds up what several sources say of each step, and gives out the steps that all have accounted for.
class StepMerger {
 public:
  /// `world` must outlive this.
  StepMerger(const World& world, uint64_t first_step, std::vector<NodeIndex> sources);

  /// Throws Corrupt unless this is the next step of one of the sources.
  void add(NodeIndex source, StepTotal step);
  void add(const wire::Report& report);

  size_t complete_steps() const;
  std::vector<StepTotal> take_complete();

 private:
  const World& world_;
  std::vector<NodeIndex> sources_;
  std::vector<uint64_t> next_steps_;  ///< of each source
  uint64_t first_step_;               ///< of `steps_`
  std::deque<StepTotal> steps_;
};

}  // namespace halo
