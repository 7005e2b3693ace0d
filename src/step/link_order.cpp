#include "step/link_order.hpp"

#include <algorithm>
#include <numeric>

namespace halo {
namespace {

/// A longer chain leaves its first agent's surroundings, and pairs of neighbours then lie far apart.
constexpr size_t longest_chain = page_slots;

/// Two bits for each of the first four links: the kind that it leads to, or that it is null.
uint8_t link_pattern(const AgentTable& table, uint32_t index) {
  uint32_t pattern = 0;
  for (size_t link = 0; link < std::min<size_t>(table.links().size(), 4); ++link) {
    const uint32_t word = table.link_word(index, link);
    pattern = pattern << 2 | (word == detail::unknown_link ? 0 : word >> detail::link_slot_bits);
  }
  return static_cast<uint8_t>(pattern);
}

/// Each agent of `order` that is in no chain yet begins one, depth first.
Array<uint32_t> in_chains(const AgentTable& table, const SlotIndices& indices,
                          std::span<const uint32_t> order) {
  Array<uint8_t> is_waiting;
  is_waiting.assign(table.size(), 0);
  for (const uint32_t index : order) is_waiting[index] = 1;
  Array<uint32_t> chained, reached;
  chained.reserve(order.size());
  for (const uint32_t first : order) {
    reached.assign(1, first);
    for (const size_t end = chained.size() + longest_chain; !reached.empty() && chained.size() < end;) {
      const uint32_t index = reached.back();
      reached.resize(reached.size() - 1);
      if (std::exchange(is_waiting[index], 0) == 0) continue;
      chained.push_back(index);
      for (size_t link = 0; link < table.links().size(); ++link) {
        const uint32_t word = table.link_word(index, link);
        if (word >= detail::unknown_link ||
            table.links()[link].kinds[word >> detail::link_slot_bits] != table.kind())
          continue;
        const uint32_t other = indices.index_of(word & detail::link_slot_mask);
        if (other < is_waiting.size() && is_waiting[other] != 0) reached.push_back(other);
      }
    }
  }
  return chained;
}

}  // namespace

void order_by_links(const AgentTable& table, const SlotIndices& indices, std::span<uint32_t> order) {
  if (table.links().empty()) return;
  const Array<uint32_t> chained = in_chains(table, indices, order);
  for (size_t first = 0; first < order.size(); first += page_slots) {
    const size_t count = std::min<size_t>(page_slots, order.size() - first);
    std::array<uint8_t, page_slots> patterns{};
    std::array<uint16_t, 256> next{};
    for (size_t i = 0; i < count; ++i) ++next[patterns[i] = link_pattern(table, chained[first + i])];
    std::exclusive_scan(next.begin(), next.end(), next.begin(), 0);
    for (size_t i = 0; i < count; ++i) order[first + next[patterns[i]]++] = chained[first + i];
  }
}

}  // namespace halo
