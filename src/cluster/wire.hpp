// Sends and reads the messages of the control lane.
#pragma once

#include <span>
#include <string>
#include <tuple>

#include "checkpoint/placement.hpp"
#include "cluster/wire.pb.h"
#include "platform/network.hpp"
#include "space/layout_path.hpp"

namespace halo::wire {

Bytes seal_envelope(Envelope envelope);

template <class Message>
Bytes seal(Message message) {
  using E = Envelope;
  constexpr auto fields =
      std::make_tuple(&E::mutable_heartbeat, &E::mutable_heartbeat_reply, &E::mutable_begin, &E::mutable_plan,
                      &E::mutable_report, &E::mutable_probe, &E::mutable_directions, &E::mutable_load_trial,
                      &E::mutable_request, &E::mutable_response, &E::mutable_store_metadata_file,
                      &E::mutable_fetch_metadata_file, &E::mutable_fetch_manifest, &E::mutable_metadata_file,
                      &E::mutable_profile_order, &E::mutable_node_profile);
  Envelope envelope;
  (envelope.*std::get<Message* (E::*)()>(fields))()->Swap(&message);
  return seal_envelope(std::move(envelope));
}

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

using LayoutChanges = google::protobuf::RepeatedPtrField<Plan::LayoutChange>;
void encode(const LayoutChange& change, LayoutChanges& list);

using PairList = google::protobuf::RepeatedField<uint32_t>;
void encode(const ReplicaPairs& pairs, PairList& list);
/// Throws Corrupt unless they are among so many replicas.
std::shared_ptr<const ReplicaPairs> decode(const PairList& list, size_t replicas);

}  // namespace halo::wire
