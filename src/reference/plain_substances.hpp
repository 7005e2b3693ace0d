// The step of a world's substances, a voxel at a time, as docs/semantics.md defines it.
#pragma once

#include <vector>

#include "reference/plain_grid.hpp"

namespace halo {

/// Advances the substances that do so in that step, with the deposits that their
/// grids have taken. `grids` are all of the world's, each held whole. Throws ModelFailure.
void advance_substances(const World& world, const std::vector<SubstanceRule>& rules, const Moment& moment,
                        std::vector<PlainGrid>& grids);

}  // namespace halo
