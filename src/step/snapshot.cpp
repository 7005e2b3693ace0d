#include "step/snapshot.hpp"

#include <algorithm>

namespace halo {
namespace {

/// Every buffer that such a chunk passes through is small enough for the allocator to recycle.
constexpr size_t chunk_payload_bytes = size_t{7} << 19;

/// A little more than the bytes of each of a block's chunks, if they are all alike.
size_t even_share(const Block& block) {
  size_t bytes = block.agent_messages.size();
  for (const Block::Kind& kind : block.kinds)
    bytes += kind.agents.agents() * kind.agents.format.migrant_bytes;
  return bytes / (bytes / chunk_payload_bytes + 1) + 4096;
}

/// Agents of one kind, as a chunk holds them.
class CopiedAgents {
 public:
  /// Takes the next `count` agents of the table from `index` on, and moves that past them.
  AgentColumns copy(const AgentTable& table, const SlotColumns& columns, size_t& index, size_t count) {
    const size_t record_bytes = table.format.record_bytes;
    ids_.resize(count);
    for (Array<double>* axis : {&x_, &y_, &z_}) axis->resize(count);
    records_.resize(count * record_bytes);
    for (size_t done = 0; done < count;) {
      while (!table.holds(index)) ++index;
      const size_t first = index;
      std::byte* const records = records_.data() + done * record_bytes;
      do {
        const Vec3 at = columns.position(table.slot(index));
        ids_[done] = columns.ids[table.slot(index)];
        x_[done] = at.x, y_[done] = at.y, z_[done] = at.z;
        ++index, ++done;
      } while (done < count && index % page_slots != 0 && table.holds(index));
      table.read_records(columns, first, index - first, records);
    }
    return {count, ids_.data(), x_.data(), y_.data(), z_.data(), records_.data()};
  }

 private:
  Array<Id> ids_;
  Array<double> x_, y_, z_;
  Bytes records_;
};

/// Packs the agents and agent messages, which lie in `box`, into chunks of bounded size.
void pack_agents(const World& world, const SlotStore::Access& access, const Block& block, uint64_t state,
                 const Box& box, const ChunkVisitor& visit) {
  ChunkView chunk{box, std::vector<AgentColumns>(block.kinds.size())};
  const size_t share = even_share(block);
  size_t room = share;
  std::vector<CopiedAgents> copies(block.kinds.size());
  const auto flush = [&] {
    if (room != share) visit(chunk);
    chunk = {box, std::vector<AgentColumns>(block.kinds.size())};
    room = share;
  };
  const auto fill = [&](size_t count, size_t row_bytes, const auto& add) {
    for (size_t first = 0; first < count;) {
      const size_t taken = std::min(count - first, std::max<size_t>(room / row_bytes, 1));
      add(first, taken);
      room -= std::min(room, taken * row_bytes);
      first += taken;
      if (first < count) flush();
    }
  };
  for (size_t kind = 0; kind < block.kinds.size(); ++kind) {
    const AgentTable& table = block.kinds[kind].agents;
    size_t index = 0;
    fill(table.agents(), table.format.migrant_bytes, [&](size_t, size_t count) {
      chunk.kinds[kind] = copies[kind].copy(table, access.columns(table.kind(), state), index, count);
    });
  }
  const size_t agent_message_bytes = world.agent_message_bytes();
  fill(block.agent_messages.size() / agent_message_bytes, agent_message_bytes,
       [&](size_t first, size_t count) {
         chunk.agent_messages =
             ByteView(block.agent_messages).subspan(first * agent_message_bytes, count * agent_message_bytes);
       });
  flush();
}

}  // namespace

void capture(const StepRules& rules, const SlotStore::Access& access, Block& block, const Box& region,
             const VoxelStore& voxels, uint64_t state, BlockGrids& grids, const ChunkVisitor& visit) {
  const Box box = intersection(block.box, region);
  if (box.empty()) return;
  pack_agents(rules.model->world, access, block, state, box, visit);
  if (rules.grids.all().empty()) return;
  grids.enter(box, block.voxels, voxels, state);
  std::vector<Bytes> plain;
  grids.capture(plain);
  for (Bytes& chunk : plain) {
    visit(unpack(rules.model->world, chunk));
    chunk = {};
  }
}

}  // namespace halo
