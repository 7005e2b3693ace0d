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

uint64_t fill_mailboxes(Block& block, ByteView arrived, size_t letter_bytes) {
  block.mailboxes.clear();
  block.letters.clear();
  if (arrived.empty()) return 0;
  thread_local std::vector<const Letter*> letters;
  thread_local IdTable firsts;
  letters.clear();
  // A letter comes to every block that its recipient may have reached, so a small block gets mostly others'.
  std::bitset<4096> may_be_here;
  if (block.agents() > may_be_here.size()) {
    may_be_here.set();
  } else {
    for (const auto& kind : block.kinds) {
      for (const Id& id : kind.agents.ids) may_be_here[id.low % may_be_here.size()] = true;
    }
  }
  for (size_t at = 0; at < arrived.size(); at += letter_bytes) {
    const auto* letter = reinterpret_cast<const Letter*>(arrived.data() + at);
    if (may_be_here[letter->to.low % may_be_here.size()]) letters.push_back(letter);
  }
  if (letters.empty()) return 0;
  const auto name = [](const Letter* letter) { return std::tie(letter->to, letter->from, letter->sequence); };
  std::ranges::sort(letters, {}, name);
  const auto same = [&](const Letter* a, const Letter* b) { return name(a) == name(b); };
  letters.erase(std::unique(letters.begin(), letters.end(), same), letters.end());
  const auto recipient = [&](uint32_t place) { return letters[place]->to; };
  firsts.build(letters.size(), recipient);

  // Most agents get nothing, and one flag each tells so without a probe of the table.
  std::array<bool, 4096> may_have_letters{};
  for (const Letter* letter : letters) may_have_letters[letter->to.low % may_have_letters.size()] = true;

  uint32_t delivered = 0;
  for (uint32_t kind = 0; kind < block.kinds.size(); ++kind) {
    const AgentTable& table = block.kinds[kind].agents;
    const auto is_wanted = [&](const Id& id) { return may_have_letters[id.low % may_have_letters.size()]; };
    for (const Id* next = table.ids.begin();
         (next = std::find_if(next, table.ids.end(), is_wanted)) != table.ids.end(); ++next) {
      const auto agent = static_cast<uint32_t>(next - table.ids.begin());
      const Id id = *next;
      const uint32_t first = delivered;
      for (uint32_t place = firsts.find(id, recipient); place < letters.size() && recipient(place) == id;
           ++place) {
        std::byte* copy = block.letters.extend(letter_bytes);
        std::memcpy(copy, letters[place], letter_bytes);
        store(copy + offsetof(Letter, place), table.position(agent));
        ++delivered;
      }
      if (delivered != first) block.mailboxes.push_back({kind, agent, first, delivered - first});
    }
  }
  return delivered;
}

}  // namespace halo
