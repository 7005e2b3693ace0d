#include "step/between_steps.hpp"

#include <algorithm>

#include "step/sorting.hpp"

namespace halo {
namespace {

constexpr uint64_t steps_between_sorts = 32;
/// Every buffer that such a chunk passes through is small enough for the allocator to recycle.
constexpr size_t chunk_payload_bytes = size_t{7} << 19;

/// A little more than the bytes of each of a block's chunks, if they are all alike.
size_t even_share(const Block& block) {
  size_t bytes = block.agent_messages.size();
  for (const Block::Kind& kind : block.kinds) bytes += kind.agents.size() * kind.agents.format.migrant_bytes;
  return bytes / (bytes / chunk_payload_bytes + 1) + 4096;
}

/// Packs the agents and agent messages, which lie in `box`, into chunks of bounded size.
void pack_agents(const World& world, const Block& block, const Box& box,
                 std::vector<CompressedChunk>& chunks) {
  ChunkView chunk{box, std::vector<AgentColumns>(block.kinds.size())};
  const size_t share = even_share(block);
  size_t room = share;
  std::vector<Bytes> records(block.kinds.size());
  const auto flush = [&] {
    if (room != share) chunks.push_back(compress_chunk(world, chunk));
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
    fill(table.size(), table.format.migrant_bytes, [&](size_t first, size_t count) {
      records[kind].clear();
      records[kind].reserve(count * table.format.record_bytes);
      table.records.copy_out(first, count, records[kind]);
      chunk.kinds[kind] = table.columns(first, count);
      chunk.kinds[kind].records = records[kind].data();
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

/// From a sample of the agents, of which there must be some.
std::array<float, BlockLoad::slices> spread_along(const Block& block, const Box& box, size_t axis) {
  constexpr size_t fewest_sampled = 512;
  const size_t stride = std::max<size_t>(block.agents() / fewest_sampled, 1);
  const double low = box.low[axis];
  const double scale = BlockLoad::slices * (1 - 1e-9) / box.size()[axis];
  std::array<float, BlockLoad::slices> shares{};
  float sampled = 0;
  for (const Block::Kind& kind : block.kinds) {
    const Array<double>& places = axis == 0 ? kind.agents.x : axis == 1 ? kind.agents.y : kind.agents.z;
    for (size_t i = 0; i < places.size(); i += stride, ++sampled)
      ++shares[static_cast<int32_t>((places[i] - low) * scale)];
  }
  for (float& share : shares) share /= sampled;
  return shares;
}

}  // namespace

void merge_arrivals(const StepRules& rules, Block& block, uint64_t state, StepTraits step, BlockGrids& grids,
                    Tally& tally) {
  const Model& model = *rules.model;
  Arrivals& arrived = block.arrivals[state % 2];
  size_t moved_bytes = 0;
  for (uint32_t index = 0; index < block.kinds.size(); ++index) {
    Block::Kind& kind = block.kinds[index];
    Bytes& migrants = arrived.kinds[index].migrants;
    kind.agents.append_rows(migrants);
    kind.agents.trim();
    kind.unsorted += migrants.size() / kind.agents.format.migrant_bytes;
    moved_bytes += migrants.size() + arrived.kinds[index].loose_ghosts.size();
    release(migrants);
    // Blocks take turns, so that no step is much slower than the rest.
    if (block.serial % steps_between_sorts == state % steps_between_sorts &&
        8 * kind.unsorted > kind.agents.size())
      sort_by_place(kind);
  }
  tally.agent_messages_delivered +=
      fill_mailboxes(block, arrived.agent_messages, model.world.agent_message_bytes());
  // A hand-over passes, and the balancer bounds it.
  block.moved_bytes = step.moved_cuts ? std::min(moved_bytes, block.moved_bytes) : moved_bytes;
  // So may a burst of moves, which has found room by now. It counts if it comes again, or begins the epoch.
  const size_t lasting =
      block.has_stepped ? std::min(block.moved_bytes, block.most_moved_bytes) : block.moved_bytes;
  block.most_moved_bytes = std::max(block.most_moved_bytes, block.moved_bytes);
  block.has_stepped = !step.only_loaded;
  // The agent messages that came have taken the room of the last state's. With far moves the node held copies
  // too.
  block.transit_bytes =
      lasting + arrived.agent_messages.size() - (step.had_far_moves ? 0 : block.agent_messages.size());
  release(arrived.agent_messages);
  grids.take_deposits(arrived.deposits, block.voxels);
  arrived.deposits.clear();
  tally.agents += block.agents();
  tally.memory_bytes += block.memory_bytes();
}

void capture(const StepRules& rules, Block& block, const Box& region, const VoxelStore& voxels,
             uint64_t state, BlockGrids& grids, std::vector<CompressedChunk>& chunks) {
  const Box box = intersection(block.box, region);
  if (box.empty()) return;
  pack_agents(rules.model->world, block, box, chunks);
  if (rules.grids.all().empty()) return;
  grids.enter(box, block.voxels, voxels, state);
  std::vector<Bytes> plain;
  grids.capture(plain);
  const World& world = rules.model->world;
  for (Bytes& chunk : plain) {
    chunks.push_back(compress_chunk(world, unpack(world, chunk)));
    chunk = {};
  }
}

BlockLoad report_load(Block& block, const Box& region) {
  BlockLoad load{intersection(block.box, region), block.agents(), block.memory_bytes()};
  if (block.work_done > 0) {
    load.seconds = block.seconds / block.work_done * work_of(block);
    load.counts.of[WorkCounts::pairs] = static_cast<float>(block.pairs / block.work_done * work_of(block));
  }
  block.seconds = block.work_done = block.pairs = 0;
  for (size_t kind = 0; kind < block.kinds.size(); ++kind)
    load.counts.of[std::min(kind, WorkCounts::kinds - 1)] +=
        static_cast<float>(block.kinds[kind].agents.size());
  for (size_t axis = 0; axis < 3 && load.agents != 0; ++axis)
    load.spread[axis] = spread_along(block, load.box, axis);
  return load;
}

}  // namespace halo
