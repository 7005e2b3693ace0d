// What a node tells the balancer: its load as a few boxes, each taken to be evenly filled.
// An even region makes few patches and a sharp edge gets a cut of its own, however many blocks there are.
#pragma once

#include <span>
#include <vector>

#include "balance/loads.hpp"
#include "base/bytes.hpp"
#include "space/layout.hpp"

namespace halo {

/// The time that a place takes is taken to grow as this power of its agents, who have ever more neighbours.
constexpr double crowding = 1.5;

/// Its work is the time that it took on its node.
struct LoadPatch : Load {
  WorkCounts counts;
};

struct LoadSummary {
  static constexpr size_t most_cuts = 63;

  std::vector<LoadPatch> patches;  ///< disjoint, and inside the region

  Bytes serialise() const;
  /// Throws Corrupt.
  static LoadSummary parse(ByteView bytes);
};

/// The coordinator's time grows with the patches of all `nodes`, so in a large cluster each makes fewer.
LoadSummary summarise(std::span<const BlockLoad> blocks, size_t nodes = 1);

}  // namespace halo
