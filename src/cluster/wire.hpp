// Sends and reads the messages of the control lane.
#pragma once

#include <span>
#include <string>

#include "checkpoint/placement.hpp"
#include "cluster/wire.pb.h"
#include "platform/network.hpp"

namespace halo::wire {

Bytes seal(Heartbeat message);
Bytes seal(HeartbeatReply message);
Bytes seal(Begin message);
Bytes seal(Plan message);
Bytes seal(Report message);
Bytes seal(Probe message);
Bytes seal(Directions message);
Bytes seal(LoadTrial message);
Bytes seal(Request message);
Bytes seal(Response message);
Bytes seal(StoreMetadataFile message);
Bytes seal(FetchMetadataFile message);
Bytes seal(FetchManifest message);
Bytes seal(MetadataFile message);

template <class Message>
void send(Network& network, const Address& to, Message message) {
  network.send(to, Lane::control, seal(std::move(message)));
}

/// Sends the metadata file to a few of `nodes`, each of which passes it on to its share of the others.
void broadcast(Network& network, const MetadataFile& metadata_file, std::span<const Address> nodes);

template <class Message>
void pad(Message& message) {
  message.mutable_padding()->resize(padding_bytes);
}

/// Throws Corrupt, also for a message of another version.
Envelope open(ByteView bytes);

inline bool operator==(const Term& a, const Term& b) {
  return a.cluster_id() == b.cluster_id() && a.generation() == b.generation() && a.revision() == b.revision();
}

SaveId encode(const halo::SaveId& id);
halo::SaveId decode(const SaveId& id);

using ReplicaList = google::protobuf::RepeatedPtrField<Replica>;
ReplicaList encode(const Replicas& replicas);
ReplicasPtr decode(const ReplicaList& replicas);

using PairList = google::protobuf::RepeatedField<uint32_t>;
void encode(const ReplicaPairs& pairs, PairList& list);
/// Throws Corrupt unless they are among so many replicas.
std::shared_ptr<const ReplicaPairs> decode(const PairList& list, size_t replicas);

}  // namespace halo::wire
