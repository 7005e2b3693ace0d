// Holds every frame that is sent to the rules of logs, hand-overs and replays, which src/exchange/links.hpp,
// heirs.hpp and replay.hpp give. Epochs that adopt each other's steppers count as one.
#pragma once

#include <map>
#include <set>

#include "cluster/wire.pb.h"
#include "exchange/frame.hpp"
#include "findings.hpp"

namespace halo::simulation {

class FrameAuditor {
 public:
  /// The steppers of `epoch` began in `origin`.
  void note_epoch(uint64_t epoch, uint64_t origin) { origins_[epoch] = origin; }
  /// Takes each copy of a Begin that has a replay.
  void note_replay(const wire::Begin& begin, Findings& findings);
  void note(ByteView frame, Findings& findings);

 private:
  using Stepper = std::pair<uint64_t, StepperId>;  ///< with the epoch in which it began

  struct Link {
    std::vector<uint64_t> hashes;  ///< of each frame's state and body
    uint64_t epoch = 0, next_part = 0;
    bool has_near_frame = false;
  };

  bool is_sent_again(Link& link, ByteView frame, Findings& findings);

  std::map<uint64_t, uint64_t> origins_;
  std::set<uint64_t> replays_;  ///< their epochs
  struct Player {
    uint64_t epoch = 0, last_state = 0;  ///< of its replay
    bool is_stand_in = false;
  };
  std::map<Stepper, Player> players_;
  std::map<std::pair<uint64_t, NodeIndex>, uint64_t>
      replaced_in_;  ///< the epoch, by the origin and a lost node
  std::map<std::pair<Stepper, StepperId>, Link> links_;
  std::map<Stepper, uint64_t> last_states_;                         ///< of nodes that have sent their digests
  std::map<Stepper, uint64_t> first_states_;                        ///< of the heirs to which they did
  std::map<std::tuple<Stepper, NodeIndex>, uint64_t> latest_near_;  ///< by the receiver and the sending node
};

}  // namespace halo::simulation
