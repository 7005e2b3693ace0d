// How a node cuts its region into blocks. It tells no one, and no result depends on it.
#pragma once

#include <vector>

#include "space/box_tree.hpp"
#include "step/step_rules.hpp"

namespace halo {

/// Agents that are taken to be spread evenly over `occupied`, which may have no volume.
struct Clump {
  Box occupied;
  double agents = 0;
  double seconds = 0;  ///< that their step takes; 0 if that is not known

  double share_in(const Box& box) const;
  double agents_in(const Box& box) const { return agents * share_in(box); }
};

struct BlockPlan {
  /// The values of leaves. No block reaches into a foreign one.
  static constexpr uint32_t block = 0, foreign = ~uint32_t{0};

  BoxTree tree;           ///< over the whole domain
  Box anchor;             ///< the region for which it was last planned afresh
  Box region;             ///< for which it was last revised
  double block_work = 0;  ///< that it aimed at

  /// Whether a block with so many agents should be cut before the next regular plan.
  bool is_overfull(const StepRules& rules, const Box& box, size_t agents) const;
  bool covers(const Box& region) const;
};

/// What a step of these costs, in agents.
inline double work_of(double agents, double voxels) { return agents + voxels / 8; }

/// The time that a block should take, for the threads to share a step whose blocks take `all_seconds`.
double block_seconds_for(const StepRules& rules, double all_seconds);

/// What may change of a plan that is kept. Blocks are always added and dropped where the region's faces move.
enum class Revision : uint8_t { all, splits, faces };

/// Blocks that cover `region`, with at most about StepRules::block_agents each, and fewer where they are
/// costly. As long as the `last` plan, if any, still suits the region, only the blocks that need it change.
/// Space that the region gains is taken to be as dense as the space that it had.
BlockPlan plan_blocks(const StepRules& rules, const Box& region, const std::vector<Clump>& clumps,
                      const BlockPlan* last, Revision revision = Revision::all);

}  // namespace halo
