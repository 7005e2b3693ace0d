// The envelope of every message on the halo lane.
#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.hpp"
#include "space/layout.hpp"

namespace halo {

/// Names one stepper of an epoch. It is the index of its node, unless the stepper began as an heir.
using StepperId = uint32_t;

/// Stands for all of a node's peers in Plan::key_frames.
constexpr NodeIndex every_peer = UINT32_MAX;

/// What a frame is for. See stepper.hpp.
enum class Round : uint8_t {
  introduce,  ///< a peer's frame for an epoch's first state
  step,       ///< for any other
  hand_over,  ///< the same, in a step that changes the layout
  far,
  far_end,  ///< the last far frame that one node sends another in a step
  tally_up,
  tally_down,
  solve,
  digest,   ///< of a node's last state, for its heir
  ask,      ///< how many fragments have come. These two are not counted: see links.hpp
  answer,   ///< as many as `part` says
  account,  ///< from a stand-in to its heir: see replay.hpp
};

inline bool has_sections(Round round) { return round <= Round::far_end; }

struct FrameHeader {
  static constexpr uint16_t current_version = 6;

  uint64_t checksum = 0;  ///< of all that follows it
  uint16_t version = current_version;
  Round round = Round::step;
  uint8_t last = 1;  ///< 0 if this is a fragment of a very long frame, and more follow
  NodeIndex sender = 0;
  uint64_t run = 0;
  uint64_t epoch = 0;
  uint64_t step = 0;  ///< the state that it belongs to
  uint64_t part = 0;  ///< how many frames have gone from the one stepper to the other before
  StepperId from_stepper = 0, to_stepper = 0;
};

/// Reads the header without testing the checksum, to find out whose frame this is.
/// Throws Corrupt if the frame is too short or of another version.
FrameHeader peek_frame(ByteView frame);

/// `frame` starts with room for the header. Writes it there, with the checksum.
void seal_frame(FrameHeader header, Bytes& frame);

/// What follows the header. Throws Corrupt if the checksum is wrong.
ByteView frame_body(ByteView frame);

/// What follows the header, unchecked.
inline ByteView after_header(ByteView frame) { return frame.subspan(sizeof(FrameHeader)); }

/// Room for a header, to which a body is appended.
inline Bytes new_frame() { return Bytes(sizeof(FrameHeader)); }

/// The body of a frame from a peer, or of a far one, is a list of sections, each aligned to eight bytes.
enum class SectionType : uint16_t {
  ghosts,  ///< of the sender's block `key`: see ghost_sender.hpp
  loose_ghosts,
  migrants,
  agent_messages,
  deposits,
  voxels,
  packed_migrants,
  witness,  ///< see witness.hpp
};

struct Section {
  SectionType type = SectionType::ghosts;
  uint32_t kind = 0, key = 0;
  ByteView bytes;
};

/// Append a section's bytes between these two calls. The second takes what the first returned.
size_t begin_section(Bytes& out);
void end_section(Bytes& out, size_t begin, SectionType type, uint32_t kind = 0, uint32_t key = 0);
void add_section(Bytes& out, SectionType type, uint32_t kind, ByteView bytes, uint32_t key = 0);

/// Points into `frame`. Throws Corrupt.
std::vector<Section> sections_of(ByteView frame, size_t kinds);

}  // namespace halo
