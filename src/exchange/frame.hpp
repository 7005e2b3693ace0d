// The envelope of every message on the halo lane.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"
#include "space/layout.hpp"

namespace halo {

/// The rounds that can lead to one state, in the order in which they happen. See stepper.hpp.
enum class Round : uint8_t { step, tally_up, tally_down, forward, hand_over, introduce };

struct FrameHeader {
  static constexpr uint16_t current_version = 1;

  uint64_t checksum = 0;  ///< of all that follows it
  uint16_t version = current_version;
  Round round = Round::step;
  uint8_t last = 1;  ///< 0 if the sender has more frames for this node in this round
  NodeIndex sender = 0;
  uint64_t run = 0;
  uint64_t epoch = 0;
  uint64_t step = 0;  ///< the state that it belongs to
  uint64_t part = 0;  ///< how many frames the sender has sent to this node before, in this epoch
};

/// Reads the header without testing the checksum, to find out whose frame this is.
/// Throws Corrupt if the frame is too short or of another version.
FrameHeader peek_frame(ByteView frame);

/// `frame` starts with room for the header. Writes it there, with the checksum.
void seal_frame(FrameHeader header, Bytes& frame);

/// What follows the header. Throws Corrupt if the checksum is wrong.
ByteView frame_body(ByteView frame);

}  // namespace halo
