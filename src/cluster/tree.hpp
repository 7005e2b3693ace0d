// The tree of an epoch's nodes, whose root is the coordinator. Plans go down it, and reports come up.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "agents/observations.hpp"
#include "cluster/wire.pb.h"
#include "space/layout.hpp"

namespace halo {

constexpr NodeIndex fan_out = 32;

/// These two take places in the list of nodes (topology.hpp). Nothing stands for the coordinator.
std::optional<NodeIndex> parent_of(NodeIndex node);
std::vector<NodeIndex> children_of(std::optional<NodeIndex> node, uint32_t nodes);

/// Imbalance is measured over windows of this many steps, which end at its multiples.
constexpr uint64_t window_steps = 20;

/// A wire::StepSum whose observations are in a form that can be merged.
struct StepTotal {
  wire::StepSum sum;
  Observations observations;
  size_t packed_bytes = 0;  ///< of the largest part that has come in a report
};

/// Throws Corrupt.
StepTotal unpack(const World& world, const wire::StepSum& sum);

/// Adds up what several sources say of each step, and gives out the steps that all have accounted for.
class StepMerger {
 public:
  /// `world` must outlive this.
  StepMerger(const World& world, uint64_t first_step, const std::vector<NodeIndex>& sources);

  /// From `step` on the sources are these. No source may have come to it, nor lack an earlier change's.
  void change_sources(uint64_t step, const std::vector<NodeIndex>& sources);

  /// Throws Corrupt unless this is the next step of one of the sources.
  void add(NodeIndex source, StepTotal step);
  void add(const wire::Report& report);

  size_t complete_steps() const;
  std::vector<StepTotal> take_complete();

 private:
  struct Source {
    uint64_t next_step = 0, end_step = UINT64_MAX;
  };

  const World& world_;
  std::map<NodeIndex, Source> sources_;
  uint64_t first_step_;  ///< that has not been given out
  std::map<uint64_t, StepTotal> steps_;
};

}  // namespace halo
