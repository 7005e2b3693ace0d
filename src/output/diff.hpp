// Finds where two saved steps differ, however each is cut into chunks.
#pragma once

#include "output/tables/selection.hpp"

namespace halo {

struct Difference {
  /// How many agents differ, then how many agents' waiting messages, then how many voxels.
  std::array<uint64_t, all_groups.size()> counts{};
  /// The first of these, by id, with its first field that differs, in words. Empty if there is none.
  std::string first;
  /// So many differ that only a random share was compared. `counts` are scaled up, and `first` is of that
  /// share.
  bool is_estimate = false;
};

/// Throws BadInput unless the runs have the same space, and the same kinds, messages and grids in one order.
void require_comparable(SavedRun& a, SavedRun& b);

/// Reads each state two or three times, and compares at most about `most_rows` rows one by one, each of which
/// takes 32 bytes of temporary files. Throws BadInput if the states are not of the same kinds, fields and
/// grids.
Difference compare(SavedRun& a, const Manifest& state_a, SavedRun& b, const Manifest& state_b,
                   Workers& workers, uint64_t most_rows = uint64_t{1} << 25);

}  // namespace halo
