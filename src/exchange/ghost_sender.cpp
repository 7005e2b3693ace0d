#include "exchange/ghost_sender.hpp"

#include <algorithm>
#include <set>

#include "exchange/frame.hpp"

namespace halo {
namespace {

/// The parts of `block` within a radius of `other` or of its periodic images, faces included.
std::vector<Box> parts_in_sight(const Domain& domain, const Box& block, const Box& other) {
  const double reach = domain.radius() + domain.slack();
  std::vector<Box> parts{block};
  for (size_t axis = 0; axis < 3; ++axis) {
    std::vector<Box> narrowed;
    for (const int image : {0, -1, 1}) {
      if (image != 0 && !domain.periodic(axis)) break;
      const double shift = image * domain.size()[axis];
      for (Box part : parts) {
        part.low[axis] = std::max(part.low[axis], other.low[axis] + shift - reach);
        part.high[axis] = std::min(part.high[axis], other.high[axis] + shift + reach);
        if (part.low[axis] <= part.high[axis]) narrowed.push_back(part);
      }
    }
    parts = std::move(narrowed);
  }
  return parts;
}

}  // namespace

GhostSection GhostSender::update_rows(const AgentTable& agents, const SlotColumns& columns,
                                      std::span<const Box> in_sight, SentGhosts& table) {
  table.members.resize(agents.pages().size(), {});
  added_.clear();
  uint64_t leavers = 0;
  for (uint32_t page = 0; page < table.members.size(); ++page) {
    PageBits seen{}, joiners{};
    for (const Box& part : in_sight) {
      const PageBits inside = rules_.kernels.inside(part, agents.pages()[page], columns);
      std::ranges::transform(seen, inside, seen.begin(), std::bit_or());
    }
    const PageBits before = std::exchange(table.members[page], seen);
    for (size_t word = 0; word < seen.size(); ++word) {
      joiners[word] = seen[word] & ~before[word];
      leavers |= before[word] & ~seen[word];
    }
    for_each_bit(joiners, [&](uint32_t at) { added_.push_back(page * page_slots + at); });
  }

  const auto rows_before = static_cast<uint32_t>(table.indices.size());
  dropped_.clear();
  for (uint32_t row = 0; leavers != 0 && row < rows_before; ++row) {
    const uint32_t index = table.indices[row - dropped_.size()] = table.indices[row];
    if ((table.members[index / page_slots][index % page_slots / 64] >> index % 64 & 1) == 0)
      dropped_.push_back(row);
  }
  table.indices.resize(rows_before - dropped_.size());
  table.indices.append(added_);
  slots_.resize(table.indices.size());
  std::ranges::transform(table.indices, slots_.begin(), [&](uint32_t index) { return agents.slot(index); });
  return {rows_before, static_cast<uint32_t>(dropped_.size()), static_cast<uint32_t>(added_.size())};
}

void GhostSender::audit(const AgentTable& agents, const SlotColumns& columns, const Box& region) const {
  const std::set<Slot> sent(slots_.begin(), slots_.end());
  size_t living = 0;
  agents.for_each([&](uint32_t, Slot slot) {
    const Vec3 at = columns.position(slot);
    living += sent.count(slot);
    HALO_CHECK(sent.contains(slot) || !domain_.near({at, at}, region, domain_.radius() - domain_.slack()));
  });
  HALO_CHECK(living == slots_.size());
}

uint64_t GhostSender::encode(const SlotStore::Access& access, Block& block, const Transition::Peer& peer,
                             uint64_t state, const Output& out) {
  if (peer.region_after.empty() || !domain_.near(block.box, peer.region_after, domain_.radius())) return 0;
  const std::vector<Box> in_sight = parts_in_sight(domain_, block.box, peer.region_after);
  uint64_t ghosts = 0;
  for (uint32_t kind = 0; kind < block.kinds.size(); ++kind) {
    const AgentTable& agents = block.kinds[kind].agents;
    if (agents.agents() == 0 || !agents.format.has_ghosts) continue;
    SentGhosts& table = block.kinds[kind].sent[peer.node];
    const SlotColumns columns = access.columns(kind, state);
    const GhostSection section = update_rows(agents, columns, in_sight, table);
    if (rules_.testing.audits) audit(agents, columns, peer.region_after);
    if (slots_.empty()) continue;

    const size_t begin = begin_section(out.sections);
    put(out.sections, section);
    if (section.rows_before == 0) {
      put(out.sections, block.box);
      table.history = std::make_shared<GhostHistory>();
    }
    out.sections.append(std::as_bytes(std::span(dropped_)));
    pad_to_word(out.sections);
    const GhostRows rows{kind,   access.columns(kind, state - 1), columns, dropped_,
                         slots_, slots_.size() - section.added};
    out.codec.encode(rows, *table.history, out.sections);
    end_section(out.sections, begin, SectionType::ghosts, kind, block.serial);

    table.state = state;
    table.memory_bytes =
        round_up(slots_.size(), page_slots) * (rules_.store->slot_bytes(kind) + 3 * sizeof(Slot)) +
        2 * table.history->memory_bytes();
    ghosts += slots_.size();
  }
  return ghosts;
}

void GhostSender::forget_others(Block& block, uint64_t state) {
  for (Block::Kind& kind : block.kinds)
    std::erase_if(kind.sent, [&](const auto& entry) { return entry.second.state != state; });
}

}  // namespace halo
