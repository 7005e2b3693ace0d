// The messages of the bulk lane: a payload, an envelope, the envelope's length, and a checksum of all.
// The payload comes first so that a buffer can be sent, and written to disk, without moving it.
#pragma once

#include "agents/digest.hpp"
#include "agents/thinning.hpp"
#include "base/bytes.hpp"
#include "checkpoint/checkpoint_store.pb.h"
#include "checkpoint/placement.hpp"

namespace halo::checkpoint_wire {

/// Spare capacity that lets most payloads take their envelope in place.
constexpr size_t envelope_room_bytes = 512;

struct Message {
  Envelope envelope;
  Bytes payload;
  uint64_t checksum = 0;
};

Bytes encode(const Envelope& envelope, Bytes payload);
/// Throws Corrupt.
Message decode(Bytes bytes);
/// Of what `encode` returned.
uint64_t checksum_in(ByteView encoded);

Reply reply_of(Reply::Status status, const std::string& reason = "");

Box to_wire(const halo::Box& box);
Digest to_wire(const halo::Digest& digest);
Node to_wire(const Replica& replica);
Thinning to_wire(const halo::Thinning& thinning);
/// Leaves out samples that are malformed.
halo::Thinning from_wire(const Thinning& thinning);
/// Throws Corrupt.
halo::Box from_wire(const Box& box);
halo::Digest from_wire(const Digest& digest);
Replica from_wire(const Node& node);

}  // namespace halo::checkpoint_wire
