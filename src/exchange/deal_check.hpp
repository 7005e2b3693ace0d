// Shows that each stand-in has got all that the survivors' frames had for it, and nothing else (replay.hpp).
//
// Wrong inputs may change only fields that no survivor sees, so neither the ledger nor the witnesses would
// tell. Here the heir decodes the frames as they were logged, and sums for each stand-in the hashes of every
// ghost, migrant, agent message, deposit and voxel that can concern its region. A stand-in does the same with
// the frames that it was dealt. This shares no code with the Dealer, and asks the layout's tree, as a sender
// does, whom a thing concerns.
#pragma once

#include <map>
#include <mutex>

#include "exchange/cast.hpp"
#include "exchange/ghost_receiver.hpp"

namespace halo {

/// Any thread may call it.
class DealCheck {
 public:
  /// `rules` are the heir's or a stand-in's. Both must outlive this.
  DealCheck(const StepRules& rules, const Cast& cast);

  /// Takes every frame that the stepper takes in. For a near one, `ghosts` has been brought to its state.
  /// Throws Corrupt.
  void add(ByteView frame, const SlotStore::Access& access, const GhostReceiver* ghosts);
  /// At the heir, one for each of its stand-ins; at a stand-in, only its own.
  std::vector<uint64_t> take(uint64_t state);

 private:
  class Sums;

  const StepRules& rules_;
  const Cast& cast_;
  const std::vector<NodeIndex> stand_ins_;
  std::mutex mutex_;
  std::map<uint64_t, std::vector<uint64_t>> sums_;
};

}  // namespace halo
