// How a node cuts its region into blocks. It tells no one, and no result depends on it.
//
// Where the region meets others it is cut into nested *shells*. A block waits only for those next to it, so
// the block in the nth shell may be n steps ahead of the border or behind it. That is the node's slack.
#pragma once

#include <vector>

#include "space/box_tree.hpp"
#include "step/step_rules.hpp"

namespace halo {

/// Agents that are taken to be spread evenly over `occupied`, which may have no volume.
struct Clump {
  Box occupied;
  double agents = 0;

  double agents_in(const Box& box) const;
};

struct BlockPlan {
  /// The values of leaves. No block reaches into a foreign one.
  static constexpr uint32_t block = 0, foreign = ~uint32_t{0};

  BoxTree tree;                ///< over the whole domain
  Box anchor;                  ///< the region for which it was last planned afresh
  double shell_thickness = 0;  ///< 0 if it has no shells
  double block_work = 0;       ///< that it aimed at

  /// Whether a block with so many agents should be cut before the next regular plan.
  bool is_overfull(const StepRules& rules, const Box& box, size_t agents) const;
  bool covers(const Box& region) const;
};

/// What a step of these costs, in agents.
inline double work_of(double agents, double voxels) { return agents + voxels / 8; }

/// Blocks that cover `region`, with at most about StepRules::block_agents each. As long as the `last` plan,
/// if any, still suits the region, only the blocks that need it change. Unless it `may_merge`, it only adds
/// cuts.
BlockPlan plan_blocks(const StepRules& rules, const Box& region, const std::vector<Clump>& clumps,
                      const BlockPlan* last, bool may_merge = true);

}  // namespace halo
