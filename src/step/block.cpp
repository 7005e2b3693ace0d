#include "step/block.hpp"

#include <algorithm>

namespace halo {

Block::Block(const StepRules& rules, const Box& its_box, uint32_t its_serial)
    : box(its_box), serial(its_serial), shown(rules.search) {
  for (uint32_t kind = 0; kind < rules.formats.size(); ++kind)
    kinds.push_back({AgentTable(rules, kind), SlotTable(*rules.store, kind)});
  for (Arrivals& come : arrivals) come.kinds.resize(kinds.size());
}

void Block::inherit_costs(const Block& ancestor, size_t taken) {
  const double share = static_cast<double>(taken + 1) / static_cast<double>(ancestor.agents() + 1);
  seconds += share * ancestor.seconds;
  for (double& one : step_seconds) one += share * std::ranges::min(ancestor.step_seconds);
  pairs += share * ancestor.pairs;
  work_done += share * ancestor.work_done;
  link_targets.insert(ancestor.link_targets.begin(), ancestor.link_targets.end());
}

void Block::retire() {
  for (Kind& kind : kinds) {
    kind.agents.clear();
    kind.ids.clear();
  }
  kept = {};
}

size_t Block::agents() const {
  size_t count = 0;
  for (const Kind& kind : kinds) count += kind.agents.agents();
  return count;
}

size_t Block::memory_bytes() const {
  size_t bytes = sizeof(Block) + agent_messages.capacity() + voxels.memory_bytes() + shown.bytes();
  size_t buffer_bytes = 0;
  for (const Kind& kind : kinds) {
    const AgentTable& table = kind.agents;
    // So many vacant slots are left only by a burst of moves or deaths, and bring on a sort at once.
    const size_t lasting_slots = 4 * table.size() > 5 * table.agents() ? table.agents() : table.size();
    bytes += sizeof(Kind) + table.memory_bytes() * (lasting_slots + 1) / (table.size() + 1) +
             kind.ids.memory_bytes();
    for (const auto& [node, sent] : kind.sent) bytes += sent.memory_bytes;
    // The last page of each table is half empty.
    const size_t tables =
        kind.sent.size() + (table.size() != 0 ? 1 : 0) + (kind.visitors.size() != 0 ? 1 : 0);
    buffer_bytes += kind.visitors.memory_bytes() + tables * table.page_bytes() / 2;
  }
  // A quarter is within the margin that memory_budget() leaves for buffers.
  return bytes + buffer_bytes - std::min(buffer_bytes, bytes / 4);
}

Box Block::occupied(const SlotStore::Access& access, uint64_t state) const {
  Box bounds{box.high, box.low};
  for (const Kind& kind : kinds) {
    const SlotColumns columns = access.columns(kind.agents.kind(), state);
    kind.agents.for_each([&](uint32_t, Slot slot) {
      const Vec3 at = columns.position(slot);
      for (size_t axis = 0; axis < 3; ++axis) {
        bounds.low[axis] = std::min(bounds.low[axis], at[axis]);
        bounds.high[axis] = std::max(bounds.high[axis], at[axis]);
      }
    });
  }
  return bounds;
}

}  // namespace halo
