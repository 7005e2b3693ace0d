#include "agents/thinning.hpp"

#include <map>

#include "base/checksum.hpp"

namespace halo {
namespace {

uint64_t hash_of(Id id) { return checksum(std::as_bytes(std::span(&id, 1))); }

/// The least of first + n * stride that is not below `low`.
int64_t first_from(int64_t low, int64_t first, int64_t stride) {
  return low <= first ? first : first + (low - first + stride - 1) / stride * stride;
}

}  // namespace

uint64_t rank_of(Id id, Id root) {
  if (!root || root == id) return hash_of(id) & ~rank_in_tree;
  return (hash_of(root) & ~rank_in_tree) | (hash_of(id) & rank_in_tree);
}

void AgentSample::for_each(const World& world, const ChunkView& chunk,
                           const std::function<void(size_t, uint64_t)>& visit) const {
  if (kind >= chunk.kinds.size() || intersection(box, chunk.box).empty()) return;
  const size_t record_bytes = world.kinds[kind].bytes;
  if (root_offset && *root_offset + sizeof(Id) > record_bytes) return;
  const AgentColumns& agents = chunk.kinds[kind];
  for (size_t index = 0; index < agents.count; ++index) {
    if (!box.contains(agents.position(index))) continue;
    const Id root = root_offset ? load<Id>(agents.records + index * record_bytes + *root_offset) : Id{};
    const uint64_t rank = rank_of(agents.ids[index], root);
    if (rank <= last_rank) visit(index, rank);
  }
}

void VoxelSample::for_each(const ChunkView& chunk,
                           const std::function<void(std::array<int32_t, 3>, const double&)>& visit) const {
  if (std::ranges::count(stride, 0U) != 0) return;
  for (const GridPart& part : chunk.grids) {
    if (part.grid != grid) continue;
    const auto [low, high] = part.range;
    const int64_t width = high[0] - low[0], depth = high[1] - low[1];
    for (int64_t z = first_from(low[2], first[2], stride[2]); z < high[2]; z += stride[2]) {
      for (int64_t y = first_from(low[1], first[1], stride[1]); y < high[1]; y += stride[1]) {
        const double* row = part.values + ((z - low[2]) * depth + (y - low[1])) * width;
        for (int64_t x = first_from(low[0], first[0], stride[0]); x < high[0]; x += stride[0])
          visit({static_cast<int32_t>(x), static_cast<int32_t>(y), static_cast<int32_t>(z)}, row[x - low[0]]);
      }
    }
  }
}

Bytes thin(const World& world, const ChunkView& chunk, const Thinning& thinning) {
  ChunkView kept{.box = chunk.box};
  std::vector<AgentRows> rows(chunk.kinds.size());
  for (size_t kind = 0; kind < rows.size(); ++kind) {
    const AgentColumns& agents = chunk.kinds[kind];
    const size_t record_bytes = world.kinds[kind].bytes;
    std::vector<bool> taken(agents.count);
    const auto& fields = world.kinds[kind].fields;
    Bytes record(record_bytes);
    for (const AgentSample& sample : thinning.agents) {
      if (sample.kind != kind) continue;
      sample.for_each(world, chunk, [&](size_t index, uint64_t) {
        if (taken[index]) return;
        taken[index] = true;
        std::copy_n(agents.records + index * record_bytes, record_bytes, record.data());
        for (const uint32_t blank : sample.blank_fields) {
          if (blank < fields.size())
            std::fill_n(&record[fields[blank].offset], fields[blank].bytes, std::byte{});
        }
        rows[kind].add(agents.ids[index], agents.position(index), record);
      });
    }
    kept.kinds.push_back(rows[kind].columns());
  }

  // Each voxel becomes a part of its own, unless it continues the row of the one before.
  std::map<const double*, GridPart> voxels;
  for (const VoxelSample& sample : thinning.voxels) {
    sample.for_each(chunk, [&](std::array<int32_t, 3> at, const double& value) {
      voxels[&value] = {sample.grid, {at, {at[0] + 1, at[1] + 1, at[2] + 1}}, &value};
    });
  }
  for (const auto& [value, voxel] : voxels) {
    GridPart* row = kept.grids.empty() ? nullptr : &kept.grids.back();
    if (row != nullptr && row->grid == voxel.grid && row->values + row->range.count() == value &&
        voxel.range.low == std::array{row->range.high[0], row->range.low[1], row->range.low[2]}) {
      ++row->range.high[0];
    } else {
      kept.grids.push_back(voxel);
    }
  }
  if (thinning.has_all_voxels) kept.grids = chunk.grids;
  if (thinning.has_all_messages) kept.agent_messages = chunk.agent_messages;
  return kept.agents() == 0 && kept.grids.empty() && kept.agent_messages.empty() ? Bytes()
                                                                                 : pack(world, kept);
}

}  // namespace halo
