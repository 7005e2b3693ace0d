#include "exchange/ghost_sender.hpp"

#include <algorithm>
#include <set>

#include "exchange/frame.hpp"

namespace halo {
namespace {

double sight_of(const Model& model, uint32_t kind) {
  double sight = model.rules->sight_of(model.world, kind);
  for (const detail::PairSumSpec& sum : model.world.pair_sums) {
    for (const detail::PairTerm& term : sum.terms) {
      if (term.self_kind == kind || term.other_kind == kind)
        sight = std::max(sight, term.range_or(model.world.radius));
    }
  }
  return sight;
}

}  // namespace

std::vector<Box> parts_in_sight(const Domain& domain, const Box& block, const Box& other, double sight) {
  const double reach = sight + domain.slack();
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

GhostSender::GhostSender(const StepRules& rules) : rules_(rules), domain_(rules.model->domain) {
  for (uint32_t kind = 0; kind < rules.formats.size(); ++kind)
    sights_.push_back(sight_of(*rules.model, kind));
}

void GhostSender::aim(const Transition& transition, uint32_t index) {
  block_ = &*(*transition.from)[index].block;
  views_.clear();
  seen_.clear();
  for (const uint32_t place : transition.sources[index].peers) {
    const Transition::Peer& peer = transition.peers[place];
    if (peer.is_deaf || peer.region_after.empty() ||
        !domain_.near(block_->box, peer.region_after, domain_.radius()))
      continue;
    for (uint32_t kind = 0; kind < sights_.size(); ++kind) {
      const AgentTable& agents = block_->kinds[kind].agents;
      if (agents.agents() == 0 || !agents.format.has_ghosts) continue;
      views_.push_back({&peer, kind, parts_in_sight(domain_, block_->box, peer.region_after, sights_[kind]),
                        seen_.size()});
      seen_.resize(seen_.size() + agents.pages().size(), {});
    }
  }
}

void GhostSender::look(uint32_t kind, size_t page, const SlotColumns& columns) {
  for (const View& view : views_) {
    if (view.kind != kind) continue;
    PageBits& seen = seen_[view.first_page + page];
    for (const Box& part : view.parts) {
      const PageBits inside = rules_.kernels.inside(part, block_->kinds[kind].agents.pages()[page], columns);
      std::ranges::transform(seen, inside, seen.begin(), std::bit_or());
    }
  }
}

void GhostSender::look_at_all(const SlotStore::Access& access, uint64_t state) {
  for (uint32_t kind = 0; kind < sights_.size(); ++kind) {
    for (size_t page = 0; page < block_->kinds[kind].agents.pages().size(); ++page)
      look(kind, page, access.columns(kind, state));
  }
}

GhostSection GhostSender::update_rows(const AgentTable& agents, const View& view, SentGhosts& table) {
  table.members.resize(agents.pages().size(), {});
  added_.clear();
  uint64_t leavers = 0;
  for (uint32_t page = 0; page < table.members.size(); ++page) {
    const PageBits& seen = seen_[view.first_page + page];
    PageBits joiners{};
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
    HALO_CHECK(sent.contains(slot) ||
               !domain_.near({at, at}, region, sights_[agents.kind()] - domain_.slack()));
  });
  HALO_CHECK(living == slots_.size());
}

uint64_t GhostSender::encode(const SlotStore::Access& access, const Transition::Peer& peer, uint64_t state,
                             GhostCodec& codec, Bytes& sections) {
  uint64_t ghosts = 0;
  for (const View& view : views_) {
    if (view.peer != &peer) continue;
    const uint32_t kind = view.kind;
    const AgentTable& agents = block_->kinds[kind].agents;
    SentGhosts& table = block_->kinds[kind].sent[peer.node];
    const SlotColumns columns = access.columns(kind, state);
    const GhostSection section = update_rows(agents, view, table);
    if (rules_.testing.audits) audit(agents, columns, peer.region_after);
    if (slots_.empty()) continue;

    const size_t begin = begin_section(sections);
    put(sections, section);
    if (section.rows_before == 0) {
      put(sections, block_->box);
      table.history = std::make_shared<GhostHistory>();
    }
    sections.append(std::as_bytes(std::span(dropped_)));
    pad_to_word(sections);
    const GhostRows rows{kind,   access.columns(kind, state - 1), columns, dropped_,
                         slots_, slots_.size() - section.added};
    codec.encode(rows, *table.history, sections);
    end_section(sections, begin, SectionType::ghosts, kind, block_->serial);

    table.state = state;
    table.memory_bytes = slots_.size() * (rules_.store->slot_bytes(kind) + 3 * sizeof(Slot)) +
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
