// The ids under which the plots of `world.add_agents` act as parents. A first state must have no agent with
// such an id, since that agent and the plot would give their children the same ids.
#pragma once

#include "agents/chunk.hpp"

namespace halo {

struct PlotIds {
  uint64_t seed = 0;
  std::vector<uint64_t> plots;  ///< how many each addition has

  static PlotIds of(const World& world, uint64_t seed);
  /// Throws BadInput if an agent has one of these ids.
  void refuse_in(const ChunkView& chunk) const;
};

}  // namespace halo
