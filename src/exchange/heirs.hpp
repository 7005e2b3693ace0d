// What a stepper must know of the heirs in its epoch.
//
// An *heir* is a second stepper for a node's region. It loads a saved state, and then *catches up*: it takes
// the same steps as the node, from copies of the same frames, while its own frames are dropped. So nobody
// waits for it, and it may fail at no cost.
//
//   1. The plan that names the save also names the heir. The frames that follow the save are *key frames*,
//   which
//      depend on no earlier one, and the node's peers keep them and all later ones in a *log*.
//   2. Once the heir listens, the peers send it their logs, and then each new frame.
//   3. A TakeOver ends the node's steps. It sends the heir the digest of its last state.
//   4. The heir takes the next step only if its own digest is the same. From then on it is the node.
#pragma once

#include "exchange/frame.hpp"

namespace halo {

/// No node has such an index.
constexpr StepperId first_heir_id = 1 << 20;

struct Heir {
  NodeIndex node = 0;
  StepperId id = 0;
  uint64_t saved_state = 0;  ///< it needs the node's frames for all later states
  bool is_listening = false;
};

/// From `first_state` on, the node's frames come from that stepper and go to it.
struct TakeOver {
  NodeIndex node = 0;
  StepperId stepper = 0;
  uint64_t first_state = 0;  ///< 0 if that was so before the stepper that is told of it began
};

}  // namespace halo
