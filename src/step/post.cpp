#include "step/post.hpp"

#include <algorithm>
#include <bitset>
#include <tuple>

namespace halo {

AddressBook::AddressBook(Array<Departure> departures) : departures_(std::move(departures)) {
  table_.build(departures_.size(), [&](uint32_t place) { return departures_[place].id; });
}

const Departure* AddressBook::find(Id id) const {
  const uint32_t found = table_.find(id, [&](uint32_t place) { return departures_[place].id; });
  return found == IdTable::absent ? nullptr : &departures_[found];
}

uint64_t fill_mailboxes(Block& block, ByteView arrived, size_t agent_message_bytes) {
  block.mailboxes.clear();
  block.agent_messages.clear();
  if (arrived.empty()) return 0;
  thread_local std::vector<const AgentMessage*> agent_messages;
  thread_local IdTable firsts;
  agent_messages.clear();
  // An agent message comes to every block that its recipient may have reached, so a small block gets mostly
  // others'.
  std::bitset<4096> may_be_here;
  if (block.agents() > may_be_here.size()) {
    may_be_here.set();
  } else {
    for (const auto& kind : block.kinds) {
      for (const Id& id : kind.agents.ids) may_be_here[id.low % may_be_here.size()] = true;
    }
  }
  for (size_t at = 0; at < arrived.size(); at += agent_message_bytes) {
    const auto* agent_message = reinterpret_cast<const AgentMessage*>(arrived.data() + at);
    if (may_be_here[agent_message->to.low % may_be_here.size()]) agent_messages.push_back(agent_message);
  }
  if (agent_messages.empty()) return 0;
  const auto name = [](const AgentMessage* agent_message) {
    return std::tie(agent_message->to, agent_message->from, agent_message->sequence);
  };
  std::ranges::sort(agent_messages, {}, name);
  const auto same = [&](const AgentMessage* a, const AgentMessage* b) { return name(a) == name(b); };
  agent_messages.erase(std::unique(agent_messages.begin(), agent_messages.end(), same), agent_messages.end());
  const auto recipient = [&](uint32_t place) { return agent_messages[place]->to; };
  firsts.build(agent_messages.size(), recipient);

  // Most agents get nothing, and one flag each tells so without a probe of the table.
  std::array<bool, 4096> may_have_agent_messages{};
  for (const AgentMessage* agent_message : agent_messages)
    may_have_agent_messages[agent_message->to.low % may_have_agent_messages.size()] = true;

  uint32_t delivered = 0;
  for (uint32_t kind = 0; kind < block.kinds.size(); ++kind) {
    const AgentTable& table = block.kinds[kind].agents;
    const auto is_wanted = [&](const Id& id) {
      return may_have_agent_messages[id.low % may_have_agent_messages.size()];
    };
    for (const Id* next = table.ids.begin();
         (next = std::find_if(next, table.ids.end(), is_wanted)) != table.ids.end(); ++next) {
      const auto agent = static_cast<uint32_t>(next - table.ids.begin());
      const Id id = *next;
      const uint32_t first = delivered;
      for (uint32_t place = firsts.find(id, recipient);
           place < agent_messages.size() && recipient(place) == id; ++place) {
        std::byte* copy = block.agent_messages.extend(agent_message_bytes);
        std::memcpy(copy, agent_messages[place], agent_message_bytes);
        store(copy + offsetof(AgentMessage, place), table.position(agent));
        ++delivered;
      }
      if (delivered != first) block.mailboxes.push_back({kind, agent, first, delivered - first});
    }
  }
  return delivered;
}

}  // namespace halo
