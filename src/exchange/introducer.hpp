// Makes an heir's frames for the saved state, from the chunks round its region.
//
// The frames that the peers sent for that state will not do. They are differences from the state before, and
// lack the agents that left the region in that step.
#pragma once

#include <map>

#include "exchange/frame.hpp"
#include "step/step_rules.hpp"

namespace halo {

class Introducer {
 public:
  /// `rules` must outlive this. The layout is that of the saved state.
  Introducer(const StepRules& rules, std::shared_ptr<const Layout> layout);

  /// Takes the other nodes' agents that can be seen from the region.
  void add(const ChunkView& chunk);
  /// It has only ghosts, since the voxels of the margins are loaded like the region's own.
  Bytes take_frame(NodeIndex peer, uint64_t state);

 private:
  const StepRules& rules_;
  std::shared_ptr<const Layout> layout_;
  Box region_;
  std::map<std::pair<NodeIndex, uint32_t>, Bytes> ghosts_;  ///< by owner and kind
};

}  // namespace halo
