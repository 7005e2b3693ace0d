#include "agents/chunk.hpp"

#include <algorithm>
#include <cmath>

#include "agents/bools.hpp"
#include "agents/chunk_layout.hpp"

namespace halo {
namespace {

using namespace chunk_layout;

template <class T>
void put_column(Bytes& out, const T* items, size_t count) {
  out.append(std::as_bytes(std::span(items, count)));
  pad_to_word(out);
}

template <class T>
const T* take_column(Reader& in, size_t count, size_t item_bytes = sizeof(T)) {
  const auto* items = reinterpret_cast<const T*>(in.take(count, item_bytes).data());
  in.skip_padding();
  return items;
}

AgentColumns take_agents(Reader& in, const Schema& schema, KindHeader header, const Box& box) {
  if (header.record_bytes != schema.bytes) throw Corrupt("a chunk has another model's agents");
  AgentColumns agents{.count = header.count};
  agents.ids = take_column<Id>(in, agents.count);
  agents.x = take_column<double>(in, agents.count);
  agents.y = take_column<double>(in, agents.count);
  agents.z = take_column<double>(in, agents.count);
  agents.records = take_column<std::byte>(in, agents.count, schema.bytes);
  for (size_t index = 0; index < agents.count; ++index) {
    if (!agents.ids[index]) throw Corrupt("a chunk has an agent with no id");
    if (!box.contains(agents.position(index))) throw Corrupt("a chunk has an agent outside its box");
  }
  Bools::of_record(schema).check({agents.records, agents.count * schema.bytes}, schema.bytes);
  return agents;
}

ByteView take_agent_messages(Reader& in, const World& world, const Header& header) {
  const ByteView agent_messages = in.take(header.agent_messages, header.agent_message_bytes);
  check_agent_messages(world, agent_messages);
  for (size_t at = 0; at < agent_messages.size(); at += header.agent_message_bytes) {
    const auto agent_message = load<AgentMessage>(&agent_messages[at]);
    if (!header.box.contains(agent_message.place))
      throw Corrupt("a chunk has an agent message outside its box");
  }
  return agent_messages;
}

GridPart take_voxels(Reader& in, const World& world, const GridHeader& header, const Box& box) {
  if (header.grid >= world.grids.size()) throw Corrupt("a chunk has an unknown grid");
  const auto grid = static_cast<uint32_t>(header.grid);
  const VoxelRange allowed = voxels_in(world, grid, box);
  for (size_t axis = 0; axis < 3; ++axis) {
    const int32_t low = header.range.low[axis], high = header.range.high[axis];
    if (low < allowed.low[axis] || low >= high || high > allowed.high[axis]) {
      throw Corrupt("a chunk has voxels outside its box");
    }
  }
  return {grid, header.range, take_column<double>(in, header.range.count())};
}

std::span<const GlobalValue> take_globals(Reader& in, const World& world, const Box& box) {
  const size_t count = in.left() / sizeof(GlobalValue);
  const std::span globals(take_column<GlobalValue>(in, count), count);
  for (const GlobalValue& value : globals) {
    const bool known = value.type == GlobalValue::Type::observed
                           ? value.index < world.observables.size()
                           : value.type == GlobalValue::Type::met && value.index < world.conditions.size();
    if (!known || !box.contains({})) throw Corrupt("a chunk has a reading or a condition of another model");
  }
  return globals;
}

/// The first voxel whose centre is at or past `place`, or the number of voxels.
int32_t first_voxel_from(double place, double side, int32_t voxels) {
  int32_t low = 0;
  for (int32_t high = voxels; low < high;) {
    const int32_t middle = low + (high - low) / 2;
    if ((middle + 0.5) * (side / voxels) >= place) {
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  return low;
}

Array<double> voxels_of(const GridPart& part, const VoxelRange& range) {
  const auto [low, high] = part.range;
  const size_t width = high[0] - low[0], depth = high[1] - low[1];
  Array<double> values;
  for (int32_t z = range.low[2]; z < range.high[2]; ++z) {
    for (int32_t y = range.low[1]; y < range.high[1]; ++y) {
      const double* row = part.values + ((z - low[2]) * depth + (y - low[1])) * width;
      values.append({row + (range.low[0] - low[0]), row + (range.high[0] - low[0])});
    }
  }
  return values;
}

}  // namespace

VoxelRange voxels_in(const World& world, uint32_t grid, const Box& box) {
  VoxelRange range;
  for (size_t axis = 0; axis < 3; ++axis) {
    const int32_t voxels = world.grids[grid].voxels[axis];
    range.low[axis] = first_voxel_from(box.low[axis], world.size[axis], voxels);
    range.high[axis] = first_voxel_from(box.high[axis], world.size[axis], voxels);
  }
  return range;
}

VoxelRange intersection(const VoxelRange& a, const VoxelRange& b) {
  VoxelRange both;
  for (size_t axis = 0; axis < 3; ++axis) {
    both.low[axis] = std::max(a.low[axis], b.low[axis]);
    both.high[axis] = std::min(a.high[axis], b.high[axis]);
  }
  return both;
}

void split_for_chunks(const VoxelRange& range, std::vector<VoxelRange>& parts) {
  constexpr size_t most_bytes = size_t{2} << 20;
  const bool is_row = range.high[2] - range.low[2] == 1 && range.high[1] - range.low[1] == 1;
  if (range.count() * sizeof(double) <= most_bytes || is_row) {
    if (range.count() != 0) parts.push_back(range);
    return;
  }
  const size_t axis = range.high[2] - range.low[2] > 1 ? 2 : 1;
  VoxelRange lower = range, upper = range;
  lower.high[axis] = upper.low[axis] = (range.low[axis] + range.high[axis]) / 2;
  split_for_chunks(lower, parts);
  split_for_chunks(upper, parts);
}

Box box_of(const World& world, uint32_t grid, const VoxelRange& range) {
  Box box = everywhere;
  for (size_t axis = 0; axis < 3; ++axis) {
    const double side = world.size[axis] / world.grids[grid].voxels[axis];
    if (side == 0) continue;
    box.low[axis] = range.low[axis] * side;
    box.high[axis] = range.high[axis] * side;
  }
  return box;
}

uint64_t ChunkView::agents() const {
  uint64_t count = 0;
  for (const AgentColumns& kind : kinds) count += kind.count;
  return count;
}

void AgentRows::add(Id id, Vec3 position, ByteView record) {
  ids_.push_back(id);
  x_.push_back(position.x);
  y_.push_back(position.y);
  z_.push_back(position.z);
  records_.append(record);
}

AgentColumns AgentRows::columns() const {
  return {ids_.size(), ids_.data(), x_.data(), y_.data(), z_.data(), records_.data()};
}

size_t packed_bytes(const World& world, const ChunkView& chunk) {
  size_t bytes = sizeof(Header) + chunk.agent_messages.size() + chunk.globals.size_bytes();
  for (size_t kind = 0; kind < chunk.kinds.size(); ++kind)
    bytes += sizeof(KindHeader) + agent_bytes(chunk.kinds[kind].count, world.kinds[kind].bytes);
  for (const GridPart& part : chunk.grids) {
    if (part.range.count() != 0) bytes += sizeof(GridHeader) + part.range.count() * sizeof(double);
  }
  return bytes;
}

Bytes pack(const World& world, const ChunkView& chunk, Bytes room) {
  HALO_CHECK(chunk.kinds.size() == world.kinds.size());
  std::vector<GridPart> grids = chunk.grids;
  std::erase_if(grids, [](const GridPart& part) { return part.range.count() == 0; });
  Bytes out = std::move(room);
  out.clear();
  out.reserve(packed_bytes(world, chunk));
  put(out, Header{static_cast<uint32_t>(chunk.kinds.size()), static_cast<uint32_t>(grids.size()),
                  static_cast<uint32_t>(chunk.agent_messages.size() / world.agent_message_bytes()),
                  static_cast<uint32_t>(world.agent_message_bytes()), chunk.box});
  for (size_t kind = 0; kind < chunk.kinds.size(); ++kind) {
    put(out, KindHeader{static_cast<uint32_t>(chunk.kinds[kind].count), world.kinds[kind].bytes});
  }
  for (const GridPart& part : grids) put(out, GridHeader{part.grid, part.range});
  for (size_t kind = 0; kind < chunk.kinds.size(); ++kind) {
    const AgentColumns& agents = chunk.kinds[kind];
    put_column(out, agents.ids, agents.count);
    for (const double* axis : {agents.x, agents.y, agents.z}) put_column(out, axis, agents.count);
    put_column(out, agents.records, agents.count * world.kinds[kind].bytes);
  }
  out.append(chunk.agent_messages);
  for (const GridPart& part : grids) put_column(out, part.values, part.range.count());
  put_column(out, chunk.globals.data(), chunk.globals.size());
  out.trim();
  return out;
}

Bytes pack_globals(const World& world, std::span<const GlobalValue> globals) {
  return pack(
      world, {.box = origin_box, .kinds = std::vector<AgentColumns>(world.kinds.size()), .globals = globals});
}

Box box_of(ByteView chunk) { return Reader(chunk).get<Header>().box; }

ChunkView unpack(const World& world, ByteView bytes) {
  HALO_CHECK(reinterpret_cast<uintptr_t>(bytes.data()) % 8 == 0);
  Reader in(bytes);
  const auto header = in.get<Header>();
  if (header.kinds != world.kinds.size() || header.agent_message_bytes != world.agent_message_bytes()) {
    throw Corrupt("a chunk is of another model");
  }
  if (std::isnan(dot(header.box.low, header.box.low) + dot(header.box.high, header.box.high))) {
    throw Corrupt("a chunk's box is not a number");
  }
  Reader kinds(in.take(header.kinds, sizeof(KindHeader)));
  Reader grids(in.take(header.grid_parts, sizeof(GridHeader)));
  ChunkView chunk{.box = header.box};
  for (const Schema& schema : world.kinds) {
    chunk.kinds.push_back(take_agents(in, schema, kinds.get<KindHeader>(), header.box));
  }
  chunk.agent_messages = take_agent_messages(in, world, header);
  while (grids.left() != 0)
    chunk.grids.push_back(take_voxels(in, world, grids.get<GridHeader>(), header.box));
  chunk.globals = take_globals(in, world, header.box);
  if (in.left() != 0) throw Corrupt("a chunk is followed by stray bytes");
  return chunk;
}

Bytes clip(const World& world, const ChunkView& chunk, const Box& box) {
  ChunkView inside{.box = intersection(chunk.box, box)};
  if (inside.box.empty()) return {};

  std::vector<AgentRows> rows(chunk.kinds.size());
  for (size_t kind = 0; kind < rows.size(); ++kind) {
    const AgentColumns& agents = chunk.kinds[kind];
    const size_t record_bytes = world.kinds[kind].bytes;
    for (size_t index = 0; index < agents.count; ++index) {
      if (!box.contains(agents.position(index))) continue;
      rows[kind].add(agents.ids[index], agents.position(index),
                     {agents.records + index * record_bytes, record_bytes});
    }
    inside.kinds.push_back(rows[kind].columns());
  }

  Bytes agent_messages;
  const size_t agent_message_bytes = world.agent_message_bytes();
  for (size_t at = 0; at < chunk.agent_messages.size(); at += agent_message_bytes) {
    const ByteView agent_message = chunk.agent_messages.subspan(at, agent_message_bytes);
    if (box.contains(load<AgentMessage>(agent_message.data()).place)) agent_messages.append(agent_message);
  }
  inside.agent_messages = agent_messages;

  std::vector<Array<double>> voxels;
  voxels.reserve(chunk.grids.size());
  for (const GridPart& part : chunk.grids) {
    const VoxelRange range = intersection(part.range, voxels_in(world, part.grid, box));
    if (range.count() == 0) continue;
    inside.grids.push_back({part.grid, range, voxels.emplace_back(voxels_of(part, range)).data()});
  }

  if (inside.box.contains({})) inside.globals = chunk.globals;

  if (inside.agents() == 0 && agent_messages.empty() && inside.grids.empty() && inside.globals.empty())
    return {};
  return pack(world, inside);
}

}  // namespace halo
