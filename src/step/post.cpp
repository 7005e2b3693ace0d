#include "step/post.hpp"

#include <algorithm>
#include <tuple>

namespace halo {

AddressBook::AddressBook(Array<Departure> departures) : departures_(std::move(departures)) {
  table_.build(departures_.size(), [&](uint32_t place) { return departures_[place].id; });
}

const Departure* AddressBook::find(Id id) const {
  const uint32_t found = table_.find(id, [&](uint32_t place) { return departures_[place].id; });
  return found == IdTable::absent ? nullptr : &departures_[found];
}

uint64_t fill_mailboxes(const SlotStore::Access& access, Block& block, uint64_t state, ByteView arrived,
                        size_t agent_message_bytes) {
  struct Delivery {
    uint32_t index;
    const AgentMessage* message;

    auto name() const { return std::tie(index, message->from, message->sequence); }
  };
  thread_local Array<Delivery> deliveries;
  block.mailboxes.clear();
  block.agent_messages.clear();
  uint32_t delivered = 0;
  for (Block::Kind& kind : block.kinds) {
    const AgentTable& table = kind.agents;
    if (arrived.empty() || table.agents() == 0) continue;
    const SlotColumns columns = access.columns(table.kind(), state);
    kind.ids.update(table, columns.ids);
    deliveries.clear();
    for_each_row(arrived, agent_message_bytes, [&](const std::byte* row) {
      const auto* message = reinterpret_cast<const AgentMessage*>(row);
      const uint32_t index = kind.ids.find(table, columns.ids, message->to);
      if (index != SlotIndices::absent) deliveries.push_back({index, message});
    });
    // A message that has followed a far move may have come directly too.
    std::ranges::sort(deliveries, {}, &Delivery::name);
    const auto same = [](const Delivery& a, const Delivery& b) { return a.name() == b.name(); };
    deliveries.resize(std::unique(deliveries.begin(), deliveries.end(), same) - deliveries.begin());
    for (uint32_t last = SlotIndices::absent; const auto [index, message] : deliveries) {
      if (std::exchange(last, index) != index) block.mailboxes.push_back({table.kind(), index, delivered});
      ++block.mailboxes.back().count;
      ++delivered;
      std::byte* const copy = block.agent_messages.extend(agent_message_bytes);
      std::memcpy(copy, message, agent_message_bytes);
      store(copy + offsetof(AgentMessage, place), columns.position(table.slot(index)));
    }
  }
  return delivered;
}

}  // namespace halo
