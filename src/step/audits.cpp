#include "step/audits.hpp"

namespace halo {
namespace {

/// Calls visit(the agent's id and the word's number, the target's id) for each link that leads to an agent.
void for_each_link(const SlotStore::Access& access, Block& block, uint64_t state, const auto& visit) {
  for (Block::Kind& linker : block.kinds) {
    AgentTable& table = linker.agents;
    const Id* const ids = access.columns(table.kind(), state).ids;
    table.change_links(0, [&](size_t index, size_t word, uint32_t kind, Slot slot) {
      const SlotColumns targets = access.columns(kind, state);
      if (table.holds(index) && !targets.is_vacant(slot))
        visit(std::pair(ids[table.slot(index)], word), targets.ids[slot]);
      return slot;
    });
  }
}

}  // namespace

void audit_slots(const SlotStore::Access& access, const Block& block, uint64_t state) {
  for (const Block::Kind& kind : block.kinds) {
    const AgentTable& table = kind.agents;
    const SlotColumns columns = access.columns(table.kind(), state);
    for (size_t index = 0; index < table.size(); ++index) {
      HALO_CHECK(table.holds(index) != columns.is_vacant(table.slot(index)));
      HALO_CHECK(!table.holds(index) || block.box.contains(columns.position(table.slot(index))));
    }
    const auto present = std::ranges::count(block.visitors, table.kind(), &Scene::KindSlot::kind);
    for (size_t index = 0; index < kind.visitors.size(); ++index)
      HALO_CHECK(columns.is_vacant(kind.visitors.slot(index)) == (index + present < kind.visitors.size()));
  }
}

void note_links(const SlotStore::Access& access, Block& block, uint64_t state) {
  block.link_targets.clear();
  for_each_link(access, block, state, [&](auto link, Id target) { block.link_targets[link] = target; });
}

void audit_links(const SlotStore::Access& access, Block& block, uint64_t state) {
  for_each_link(access, block, state,
                [&](auto link, Id target) { HALO_CHECK(block.link_targets[link] == target); });
}

}  // namespace halo
