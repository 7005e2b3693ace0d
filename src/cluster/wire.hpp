// Sends and reads the messages of the control lane.
#pragma once

#include <span>
#include <string>

#include "checkpoint/placement.hpp"
#include "cluster/wire.pb.h"
#include "platform/network.hpp"

namespace halo::wire {

Bytes seal(Heartbeat message);
Bytes seal(Pulse message);
Bytes seal(Begin message);
Bytes seal(Plan message);
Bytes seal(Report message);
Bytes seal(Probe message);
Bytes seal(Directions message);
Bytes seal(LoadTrial message);
Bytes seal(Request message);
Bytes seal(Response message);
Bytes seal(StoreEntry message);
Bytes seal(FetchEntry message);
Bytes seal(Entry message);

template <class Message>
void send(Network& network, const Address& to, Message message) {
  network.send(to, Lane::control, seal(std::move(message)));
}

/// Sends the entry to a few of `nodes`, each of which passes it on to its share of the others.
void broadcast(Network& network, const Entry& entry, std::span<const Address> nodes);

template <class Message>
void pad(Message& message) {
  message.mutable_padding()->resize(padding_bytes);
}

/// Throws Corrupt, also for a message of another version.
Envelope open(ByteView bytes);

inline bool operator==(const Term& a, const Term& b) {
  return a.lineage() == b.lineage() && a.generation() == b.generation() && a.revision() == b.revision();
}

SaveId encode(const halo::SaveId& id);
halo::SaveId decode(const SaveId& id);

using HolderList = google::protobuf::RepeatedPtrField<Holder>;
HolderList encode(const Holders& holders);
HoldersPtr decode(const HolderList& holders);

using PairList = google::protobuf::RepeatedField<uint32_t>;
void encode(const HolderPairs& pairs, PairList& list);
/// Throws Corrupt unless they are among so many holders.
std::shared_ptr<const HolderPairs> decode(const PairList& list, size_t holders);

}  // namespace halo::wire
