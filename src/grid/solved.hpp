// Which grids are stepped with the blocks, and which by all nodes together, in src/solver.
#pragma once

#include "agents/grid_rule.hpp"

namespace halo {

/// A block hears of its neighbours' deposits only after it has stepped, which is too late for a second
/// sub-step.
inline bool is_solved(const World& world, uint32_t grid) {
  return belongs_to_substance(world, grid) || grid_rule(world, grid).sub_steps > 1;
}

}  // namespace halo
