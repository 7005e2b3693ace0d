// Holds every frame that is sent to the rules of a hand-over, which src/exchange/heirs.hpp gives.
#pragma once

#include <map>
#include <set>

#include "exchange/frame.hpp"
#include "findings.hpp"

namespace halo::simulation {

class FrameAuditor {
 public:
  void note(ByteView frame, Findings& findings);

 private:
  using Stepper = std::pair<uint64_t, StepperId>;  ///< with its epoch

  struct Link {
    uint64_t frames = 0;
    bool has_near_frame = false;
  };

  std::map<std::pair<Stepper, StepperId>, Link> links_;
  std::map<Stepper, uint64_t> last_states_;                         ///< of nodes that have sent their digests
  std::map<Stepper, uint64_t> first_states_;                        ///< of the heirs to which they did
  std::map<std::tuple<Stepper, NodeIndex>, uint64_t> latest_near_;  ///< by the receiver and the sending node
};

}  // namespace halo::simulation
