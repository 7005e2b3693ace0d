// How a node cuts its region into blocks. It tells no one, and no result depends on it.
#pragma once

#include <vector>

#include "space/layout.hpp"

namespace halo {

/// Agents that are taken to be spread evenly over `occupied`, which may have no volume.
struct Clump {
  Box block;  ///< the block that they are in now
  Box occupied;
  double agents = 0;
};

struct BlockPlanSettings {
  NodeIndex self = 0;
  double reach = 0;  ///< what happens farther than this from another region cannot concern it
  double block_agents = 0;
};

inline double volume(const Box& box) { return box.empty() ? 0 : box.size().x * box.size().y * box.size().z; }

/// Whether a block that was `before` can serve as `after`, with most of its agents left in place.
bool alike(const Box& before, const Box& after);

/// The layout's tree, with this node's leaves cut further. Every leaf's value is still its owner.
/// Where the region meets others it gets a thin shell of blocks, so that little work comes before the
/// halo is sent. The rest is halved until each part holds few enough agents. A block that exists is
/// left as it is until it holds well over that. The cuts of the `last` plan are kept wherever they still
/// serve, so when a face of the region moves, only the blocks near it change.
BoxTree plan_blocks(const Domain& domain, const Layout& layout, const BlockPlanSettings& settings,
                    const std::vector<Clump>& clumps, const BoxTree& last);

}  // namespace halo
