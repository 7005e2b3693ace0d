#include "cluster/wire.hpp"

#include <fmt/format.h>

#include "cluster/tree.hpp"

namespace halo::wire {
namespace {

constexpr uint32_t current_version = 1;

template <class Message>
Bytes seal_in(Message* (Envelope::*field)(), Message& message) {
  Envelope envelope;
  envelope.set_version(current_version);
  (envelope.*field)()->Swap(&message);
  Bytes bytes(envelope.ByteSizeLong());
  envelope.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(bytes.data()));
  return bytes;
}

}  // namespace

Bytes seal(Heartbeat message) { return seal_in(&Envelope::mutable_heartbeat, message); }
Bytes seal(Pulse message) { return seal_in(&Envelope::mutable_pulse, message); }
Bytes seal(Begin message) { return seal_in(&Envelope::mutable_begin, message); }
Bytes seal(Plan message) { return seal_in(&Envelope::mutable_plan, message); }
Bytes seal(Report message) { return seal_in(&Envelope::mutable_report, message); }
Bytes seal(Probe message) { return seal_in(&Envelope::mutable_probe, message); }
Bytes seal(Directions message) { return seal_in(&Envelope::mutable_directions, message); }
Bytes seal(LoadTrial message) { return seal_in(&Envelope::mutable_load_trial, message); }
Bytes seal(Request message) { return seal_in(&Envelope::mutable_request, message); }
Bytes seal(Response message) { return seal_in(&Envelope::mutable_response, message); }
Bytes seal(StoreEntry message) { return seal_in(&Envelope::mutable_store_entry, message); }
Bytes seal(FetchEntry message) { return seal_in(&Envelope::mutable_fetch_entry, message); }
Bytes seal(Entry message) { return seal_in(&Envelope::mutable_entry, message); }

void broadcast(Network& network, const Entry& entry, std::span<const Address> nodes) {
  const size_t share = (nodes.size() + fan_out - 1) / fan_out;
  while (!nodes.empty()) {
    const std::span<const Address> group = nodes.first(std::min(share, nodes.size()));
    StoreEntry message;
    *message.mutable_entry() = entry;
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
  return encoded;
}

halo::SaveId decode(const SaveId& id) { return {id.run(), id.step(), id.epoch()}; }

HolderList encode(const Holders& holders) {
  HolderList list;
  for (const halo::Holder& holder : holders) {
    Holder& encoded = *list.Add();
    encoded.set_name(holder.name);
    encoded.set_address(holder.address);
    encoded.set_machine(holder.machine);
    encoded.set_rack(holder.rack);
    encoded.set_free_bytes(holder.free_bytes);
    encoded.set_leaving(holder.leaving);
    encoded.set_last_resort(holder.last_resort);
    encoded.set_storage(static_cast<Storage>(holder.medium));
  }
  return list;
}

HoldersPtr decode(const HolderList& list) {
  auto holders = std::make_shared<Holders>();
  holders->reserve(list.size());
  for (const Holder& holder : list) {
    holders->push_back({holder.name(), holder.address(), holder.machine(), holder.rack(), holder.free_bytes(),
                        holder.leaving(), holder.last_resort(), static_cast<Medium>(holder.storage())});
  }
  return holders;
}

void encode(const HolderPairs& pairs, PairList& list) {
  for (const auto& [one, other] : pairs) {
    list.Add(one);
    list.Add(other);
  }
}

std::shared_ptr<const HolderPairs> decode(const PairList& list, size_t holders) {
  auto pairs = std::make_shared<HolderPairs>();
  for (int at = 0; at + 1 < list.size(); at += 2) {
    if (std::max(list[at], list[at + 1]) >= holders)
      throw Corrupt("a plan names a holder that is not listed");
    pairs->emplace_back(list[at], list[at + 1]);
  }
  return pairs;
}

}  // namespace halo::wire
