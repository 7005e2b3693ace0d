// Which grids are stepped with the blocks, and which by all nodes together, in src/solver.
#pragma once

#include "agents/substance_rule.hpp"

namespace halo {

/// With more, a margin for all of a step's sub-steps would cost more than exchanging narrower ones.
inline constexpr int most_sub_steps_with_blocks = 4;

inline bool is_solved(const World& world, uint32_t grid) {
  return belongs_to_substance(world, grid) || grid_rule(world, grid).sub_steps > most_sub_steps_with_blocks;
}

}  // namespace halo
