// Finds where two saved steps differ, however each is cut into chunks.
#pragma once

#include "output/tables/selection.hpp"

namespace halo {

struct Difference {
  /// How many agents differ, then how many agents' waiting messages, then how many voxels.
  std::array<uint64_t, all_groups.size()> counts{};
  /// The first of these, by id, with its first field that differs, in words. Empty if there is none.
  std::string first;
};

/// Throws BadInput unless the runs have the same space, and the same kinds, messages and grids in one order.
void require_comparable(SavedRun& a, SavedRun& b);

/// Reads each state twice. Throws BadInput if they are not of the same kinds, fields and grids.
Difference compare(SavedRun& a, const Manifest& state_a, SavedRun& b, const Manifest& state_b,
                   Workers& workers);

}  // namespace halo
