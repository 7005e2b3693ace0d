#include "step/between_steps.hpp"

#include <algorithm>

#include "step/audits.hpp"

namespace halo {
namespace {

/// Against 1 for an agent that is appended. A kind that refills has no links or kept pairs, so order gains it
/// less.
constexpr double disorder_of_a_refill = 1.0 / 16;
/// Agents that a cut has passed come in the order that they had.
constexpr double disorder_of_a_move = 1.0 / 8;

/// From a sample of the agents, of which there must be some.
void find_spread(const SlotStore::Access& access, const Block& block, uint64_t state, BlockLoad& load) {
  constexpr size_t fewest_sampled = 512;
  const size_t stride = std::max<size_t>(block.agents() / fewest_sampled, 1);
  Vec3 scale;
  for (size_t axis = 0; axis < 3; ++axis)
    scale[axis] = BlockLoad::slices * (1 - 1e-9) / load.box.size()[axis];
  float sampled = 0;
  Array<Slot> sample;
  for (const Block::Kind& kind : block.kinds) {
    const SlotColumns columns = access.columns(kind.agents.kind(), state);
    size_t skips = 0;
    sample.clear();
    kind.agents.for_each([&](uint32_t, Slot slot) {
      if (skips-- != 0) return;
      skips = stride - 1;
      sample.push_back(slot);
      detail::prefetch(columns.position_at(slot), 0);
    });
    for (const Slot slot : sample) {
      ++sampled;
      const Vec3 at = columns.position(slot) - load.box.low;
      for (size_t axis = 0; axis < 3; ++axis)
        ++load.spread[axis][static_cast<int32_t>(at[axis] * scale[axis])];
    }
  }
  for (auto& shares : load.spread) {
    for (float& share : shares) share /= sampled;
  }
}

/// The visitors get slots that are already vacant in the next state.
void add_visitors(SlotStore::Access& access, Block& block, uint32_t kind, uint64_t state, ByteView rows) {
  const RowFormat& format = block.kinds[kind].agents.format;
  SlotTable& table = block.kinds[kind].visitors;
  if (!format.is_link_target) table.rewind();
  if (rows.empty()) return;
  size_t index = table.extend(access, rows.size() / format.ghost_bytes);
  const SlotColumns now = access.columns(kind, state), next = access.columns(kind, state + 1);
  for_each_row(rows, format.ghost_bytes, [&](const std::byte* row) {
    const Slot slot = table.slot(index++);
    now.ids[slot] = load<Id>(row);
    now.set_position(slot, format.ghost_position(row));
    copy_small(now.visible_at(slot), row + format.visible_at, format.visible_bytes);
    next.vacate(slot);
    block.visitors.push_back({kind, slot});
  });
}

void show_kind(const SlotStore::Access& access, Block& block, uint32_t kind, uint64_t state,
               const StepTraits& step) {
  const bool has_new_slots = step.sorted[kind] || step.renews;
  if (has_new_slots) block.shown.restart(kind, /*may_pause=*/step.sorted[kind]);
  const detail::Crowd now = access.columns(kind, state).crowd();
  const void* const before = has_new_slots ? nullptr : access.columns(kind, state - 1).positions;
  for (const PageSlots& page : block.kinds[kind].agents.pages()) block.shown.add(kind, now, before, page);
}

void take_in_agents(const MergeTools& tools, Block& block, uint64_t state, const StepTraits& step,
                    Tally& tally) {
  Arrivals& arrived = block.arrivals[state % 2];
  thread_local Array<uint32_t> filled;
  if (step.shows_late) block.shown.begin(state, block.box);
  for (uint32_t index = 0; index < block.kinds.size(); ++index) {
    Block::Kind& kind = block.kinds[index];
    AgentTable& table = kind.agents;
    const bool shows_arrivals = step.sorted[index] || step.renews;
    if (step.shows_late && !shows_arrivals) show_kind(tools.access, block, index, state, step);
    Bytes& migrants = arrived.kinds[index].migrants;
    tools.sorter.note_linkable(table);
    // Only links and kept pairs remember a slot. Pairs are kept only where anchors were set, and until
    // they are next set.
    const bool refills =
        !table.format.is_link_target && (shows_arrivals || block.shown.shown(state, index).anchoring == 0);
    const size_t size_before = table.size();
    table.add_rows(tools.access, state, migrants, refills, filled);
    kind.unsorted += std::lerp(static_cast<double>(table.size() - size_before),
                               static_cast<double>(filled.size()), disorder_of_a_refill) *
                     (step.renews ? disorder_of_a_move : 1);
    if (!shows_arrivals) {
      for (const uint32_t one : filled) block.arrived.push_back({index, table.slot(one)});
    }
    if (refills && !step.sorted[index])
      kind.ids.note_refilled(table, tools.access.columns(index, state).ids, filled);
    release(migrants);
    const size_t spent_visitors = table.format.is_link_target ? kind.visitors.size() : 0;
    tally.slots[index] += {.agents = table.agents(),
                           .vacant = table.size() - table.agents() + spent_visitors / 2,
                           .unsorted = static_cast<uint64_t>(kind.unsorted),
                           .tables = table.size() != 0 ? 1U : 0U};
  }
  tools.sorter.sort(tools.access, tools.search, block, state, step.sorted, step.is_at_home);
  for (uint32_t index = 0; index < block.kinds.size(); ++index) {
    if (step.shows_late && (step.sorted[index] || step.renews))
      show_kind(tools.access, block, index, state, step);
    Bytes& ghosts = arrived.kinds[index].loose_ghosts;
    add_visitors(tools.access, block, index, state, ghosts);
    release(ghosts);
  }
  if (step.shows_late) block.shown.end();
}

/// A source that the block no longer reads may be changed at any time, so no link may lead there.
void take_ghost_sources(Sorter& sorter, Block& block, std::vector<GhostSource>& sources) {
  std::ranges::sort(sources, {}, &GhostSource::serial);
  if (!std::ranges::includes(sources, block.ghost_sources, {}, &GhostSource::serial, &GhostSource::serial))
    sorter.forget_outward_links(block);
  block.ghost_sources.swap(sources);
  sources.clear();
}

}  // namespace

void merge_arrivals(const MergeTools& tools, Block& block, uint64_t state, const StepTraits& step,
                    Tally& tally) {
  const Model& model = *tools.rules.model;
  Arrivals& arrived = block.arrivals[state % 2];
  if (step.replaced_neighbour) tools.sorter.forget_outward_links(block);
  for (uint32_t kind = 0; kind < block.kinds.size(); ++kind)
    tally.slots[kind].turning_fast += block.shown.turning_fast(kind);
  take_ghost_sources(tools.sorter, block, arrived.ghost_sources);
  take_in_agents(tools, block, state, step, tally);
  if (tools.rules.testing.audits) audit_slots(tools.access, block, state);
  tally.agent_messages_delivered +=
      fill_mailboxes(tools.access, block, state, arrived.agent_messages, model.world.agent_message_bytes());
  release(arrived.agent_messages);
  tools.grids.take_deposits(arrived.deposits, block.voxels);
  arrived.deposits.clear();
  tally.agents += block.agents();
  tally.memory_bytes += block.memory_bytes();
}

BlockLoad report_load(const SlotStore::Access& access, Block& block, const Box& region, uint64_t state) {
  BlockLoad load{intersection(block.box, region), block.agents(), block.memory_bytes()};
  if (block.work_done > 0) {
    load.seconds = block.seconds / block.work_done * work_of(block);
    load.counts.of[WorkCounts::pairs] = static_cast<float>(block.pairs / block.work_done * work_of(block));
  }
  block.seconds = block.work_done = block.pairs = 0;
  for (size_t kind = 0; kind < block.kinds.size(); ++kind)
    load.counts.of[std::min(kind, WorkCounts::kinds - 1)] +=
        static_cast<float>(block.kinds[kind].agents.agents());
  if (load.agents != 0) find_spread(access, block, state, load);
  return load;
}

}  // namespace halo
