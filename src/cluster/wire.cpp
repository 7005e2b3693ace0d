#include "cluster/wire.hpp"

#include <fmt/format.h>

#include "cluster/tree.hpp"

namespace halo::wire {
namespace {

constexpr uint32_t current_version = 1;

}  // namespace

Bytes seal_envelope(Envelope envelope) {
  envelope.set_version(current_version);
  Bytes bytes(envelope.ByteSizeLong());
  envelope.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(bytes.data()));
  return bytes;
}

void broadcast(Network& network, const MetadataFile& metadata_file, std::span<const Address> nodes) {
  const size_t share = (nodes.size() + fan_out - 1) / fan_out;
  while (!nodes.empty()) {
    const std::span<const Address> group = nodes.first(std::min(share, nodes.size()));
    StoreMetadataFile message;
    *message.mutable_metadata_file() = metadata_file;
    message.mutable_forward_to()->Assign(group.begin() + 1, group.end());
    send(network, group.front(), std::move(message));
    nodes = nodes.subspan(group.size());
  }
}

Envelope open(ByteView bytes) {
  Envelope envelope;
  if (!envelope.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw Corrupt("a control message cannot be read");
  }
  if (envelope.version() != current_version) {
    throw Corrupt(
        fmt::format("a control message has version {}, not {}", envelope.version(), current_version));
  }
  return envelope;
}

SaveId encode(const halo::SaveId& id) {
  SaveId encoded;
  encoded.set_run(id.run);
  encoded.set_step(id.step);
  encoded.set_epoch(id.epoch);
  encoded.set_is_recording(id.is_recording);
  return encoded;
}

halo::SaveId decode(const SaveId& id) { return {id.run(), id.step(), id.epoch(), id.is_recording()}; }

ReplicaList encode(const Replicas& replicas) {
  ReplicaList list;
  for (const halo::Replica& replica : replicas) {
    Replica& encoded = *list.Add();
    encoded.set_name(replica.name);
    encoded.set_address(replica.address);
    encoded.set_machine(replica.machine);
    encoded.set_rack(replica.rack);
    encoded.set_free_bytes(replica.free_bytes);
    encoded.set_leaving(replica.leaving);
    encoded.set_last_resort(replica.last_resort);
    encoded.set_storage(static_cast<Storage>(replica.medium));
    encoded.set_allows_memory(replica.allows_memory);
  }
  return list;
}

ReplicasPtr decode(const ReplicaList& list) {
  auto replicas = std::make_shared<Replicas>();
  replicas->reserve(list.size());
  for (const Replica& replica : list) {
    replicas->push_back({replica.name(), replica.address(), replica.machine(), replica.rack(),
                         replica.free_bytes(), replica.leaving(), replica.last_resort(),
                         static_cast<Medium>(replica.storage()), replica.allows_memory()});
  }
  return replicas;
}

void encode(const LayoutChange& change, LayoutChanges& list) {
  Plan::LayoutChange& added = *list.Add();
  added.set_step(change.first_step);
  added.set_steps(change.steps);
  added.set_layout(string_of(change.layout->serialise()));
}

void encode(const ReplicaPairs& pairs, PairList& list) {
  for (const auto& [one, other] : pairs) {
    list.Add(one);
    list.Add(other);
  }
}

std::shared_ptr<const ReplicaPairs> decode(const PairList& list, size_t replicas) {
  auto pairs = std::make_shared<ReplicaPairs>();
  for (int at = 0; at + 1 < list.size(); at += 2) {
    if (std::max(list[at], list[at + 1]) >= replicas)
      throw Corrupt("a plan names a replica that is not listed");
    pairs->emplace_back(list[at], list[at + 1]);
  }
  return pairs;
}

}  // namespace halo::wire
