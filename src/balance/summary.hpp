// What a node tells the balancer: its load as a few boxes, each taken to be evenly filled.
// An even region makes few patches and a sharp edge gets a cut of its own, however many blocks there are.
#pragma once

#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "space/layout.hpp"

namespace halo {

/// The time that a place takes is taken to grow as this power of its agents, who have ever more neighbours.
constexpr double crowding = 1.5;

struct Patch {
  Box box;
  double seconds = 0;  ///< of one thread, for one step
  double bytes = 0;    ///< of memory
  double agents = 0;
};

struct LoadSummary {
  /// There are at most this many more patches than the region has boxes.
  static constexpr size_t most_cuts = 63;

  std::vector<Patch> patches;  ///< disjoint, and each inside one box of the region

  double total(double Patch::*amount) const;

  Bytes serialise() const;
  /// Throws Corrupt.
  static LoadSummary parse(ByteView bytes);
};

/// `region` is Layout::region() of the node, in the layout under which the blocks were measured.
LoadSummary summarise(std::span<const Box> region, std::span<const BlockLoad> blocks);

}  // namespace halo
