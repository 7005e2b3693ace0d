// What a stepper can say of the frames that it has had from each node, in case that node is lost.
//
// A sender adds to its frames a hash of who is in them: the migrants with their places, and the agent
// messages. The hash is a sum, so it does not depend on how the sender's region was cut. Whoever replays that
// region must come to the same sum (replay.hpp).
#pragma once

#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "exchange/frame.hpp"

namespace halo {

struct Shipment;
struct StepRules;

/// Appends the section with the shipment's hash, unless nobody is in it.
void add_witness_section(const StepRules& rules, const Shipment& shipment, Bytes& out);
/// The sum of a frame's such sections. Throws Corrupt.
uint64_t witness_of(ByteView frame, size_t kinds);

/// Of the frames that went from one node to another.
struct Testimony {
  NodeIndex node = 0;                          ///< the other of the two
  uint64_t near_through = 0, far_through = 0;  ///< the last states whose rounds came whole
  uint64_t hash = 0;                           ///< of those after a saved state
  bool is_whole = true;                        ///< false if some frames of a far round came, but not its last
};

/// Any thread may call it.
class Witness {
 public:
  explicit Witness(size_t kinds) : kinds_(kinds) {}

  /// Takes every whole frame that the stepper does. Throws Corrupt.
  void note(ByteView frame);
  /// No testimony will be asked for since an earlier state.
  void forget_through(uint64_t state);
  /// One for each node that has sent a frame for a later state.
  std::vector<Testimony> since(uint64_t saved_state) const;

 private:
  struct Sender {
    uint64_t near_through = 0, far_through = 0, far_begun = 0;
    std::map<uint64_t, uint64_t> hashes;  ///< by state
  };

  const size_t kinds_;
  mutable std::mutex mutex_;
  std::map<NodeIndex, Sender> senders_;
};

}  // namespace halo
