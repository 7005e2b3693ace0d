#include "checkpoint/wire.hpp"

#include <algorithm>
#include <cmath>

#include "base/checksum.hpp"

namespace halo::checkpoint_wire {
namespace {

template <class T>
T take_last(Bytes& bytes) {
  if (bytes.size() < sizeof(T)) throw Corrupt("a message is too short");
  const auto value = load<T>(bytes.end() - sizeof(T));
  bytes.resize(bytes.size() - sizeof(T));
  return value;
}

}  // namespace

Bytes encode(const Envelope& envelope, Bytes payload) {
  const std::string text = envelope.SerializeAsString();
  payload.reserve(payload.size() + text.size() + sizeof(uint32_t) + sizeof(uint64_t));
  payload.append(view_of(text));
  put(payload, static_cast<uint32_t>(text.size()));
  put(payload, checksum(payload));
  return payload;
}

Message decode(Bytes bytes) {
  Message message;
  message.checksum = take_last<uint64_t>(bytes);
  if (message.checksum != checksum(bytes)) throw Corrupt("a message was damaged on its way");
  const auto length = take_last<uint32_t>(bytes);
  if (length > bytes.size() ||
      !message.envelope.ParseFromArray(bytes.end() - length, static_cast<int>(length))) {
    throw Corrupt("a message has no envelope");
  }
  bytes.resize(bytes.size() - length);
  message.payload = std::move(bytes);
  return message;
}

uint64_t checksum_in(ByteView encoded) { return load<uint64_t>(encoded.last(sizeof(uint64_t)).data()); }

Reply reply_of(Reply::Status status, const std::string& reason) {
  Reply reply;
  reply.set_status(status);
  reply.set_reason(reason);
  return reply;
}

Box to_wire(const halo::Box& box) {
  Box wire;
  for (const Vec3& corner : {box.low, box.high}) {
    for (size_t axis = 0; axis < 3; ++axis) wire.add_corners(corner[axis]);
  }
  return wire;
}

Digest to_wire(const halo::Digest& digest) {
  Digest wire;
  wire.set_high(digest.high);
  wire.set_low(digest.low);
  return wire;
}

Thinning to_wire(const halo::Thinning& thinning) {
  Thinning wire;
  wire.set_has_all_messages(thinning.has_all_messages);
  wire.set_has_all_voxels(thinning.has_all_voxels);
  for (const AgentSample& sample : thinning.agents) {
    Thinning::Agents& agents = *wire.add_agents();
    agents.set_kind(sample.kind);
    *agents.mutable_box() = to_wire(sample.box);
    agents.set_last_rank(sample.last_rank);
    if (sample.root_offset) agents.set_root_offset(*sample.root_offset);
    agents.mutable_blank_fields()->Add(sample.blank_fields.begin(), sample.blank_fields.end());
  }
  for (const VoxelSample& sample : thinning.voxels) {
    Thinning::Voxels& voxels = *wire.add_voxels();
    voxels.set_grid(sample.grid);
    voxels.mutable_first()->Add(sample.first.begin(), sample.first.end());
    voxels.mutable_stride()->Add(sample.stride.begin(), sample.stride.end());
  }
  return wire;
}

halo::Thinning from_wire(const Thinning& thinning) {
  halo::Thinning samples{.has_all_messages = thinning.has_all_messages(),
                         .has_all_voxels = thinning.has_all_voxels()};
  for (const Thinning::Agents& agents : thinning.agents()) {
    const auto& at = agents.box().corners();
    if (at.size() != 6) continue;
    samples.agents.push_back({agents.kind(),
                              {{at[0], at[1], at[2]}, {at[3], at[4], at[5]}},
                              agents.last_rank(),
                              agents.has_root_offset() ? std::optional(agents.root_offset()) : std::nullopt,
                              {agents.blank_fields().begin(), agents.blank_fields().end()}});
  }
  for (const Thinning::Voxels& voxels : thinning.voxels()) {
    const auto &first = voxels.first(), &stride = voxels.stride();
    if (first.size() != 3 || stride.size() != 3) continue;
    samples.voxels.push_back(
        {voxels.grid(), {first[0], first[1], first[2]}, {stride[0], stride[1], stride[2]}});
  }
  return samples;
}

halo::Box from_wire(const Box& box) {
  const auto& at = box.corners();
  if (at.size() != 6 || std::any_of(at.begin(), at.end(), [](double value) { return std::isnan(value); })) {
    throw Corrupt("a box does not have six numbers");
  }
  return {{at[0], at[1], at[2]}, {at[3], at[4], at[5]}};
}

halo::Digest from_wire(const Digest& digest) { return {digest.high(), digest.low()}; }

Node to_wire(const Replica& replica) {
  Node node;
  node.set_name(replica.name);
  node.set_address(replica.address);
  node.set_machine(replica.machine);
  node.set_rack(replica.rack);
  return node;
}

Replica from_wire(const Node& node) { return {node.name(), node.address(), node.machine(), node.rack()}; }

}  // namespace halo::checkpoint_wire
