#include "checkpoint/server/hold_list.hpp"

#include "checkpoint/hold.hpp"

namespace halo {
namespace {

/// Several renewals, and less than a connection takes to time out.
constexpr Duration time_to_seem_cut_off = std::chrono::seconds(8);

}  // namespace

void HoldList::add(const Address& reader, const SaveId& save, uint64_t command) {
  Held& held = holds_[reader];
  held.saves.insert(save);
  held.command = command;
  held.renewed = loop_.now();
  held.has_ended = false;
  held.lapse.reset();
}

std::vector<PlacedHold> HoldList::all() const {
  std::vector<PlacedHold> all;
  for (const auto& [reader, held] : holds_) {
    for (const SaveId& save : held.saves) all.push_back({save, reader, held.lapse != nullptr});
  }
  return all;
}

std::set<SaveId> HoldList::saves() const {
  std::set<SaveId> saves;
  for (const auto& [reader, held] : holds_) saves.insert(held.saves.begin(), held.saves.end());
  return saves;
}

std::set<std::pair<uint64_t, uint64_t>> HoldList::runs() const {
  std::set<std::pair<uint64_t, uint64_t>> runs;
  for (const auto& [reader, held] : holds_) {
    if (held.has_ended) continue;
    for (const SaveId& save : held.saves) runs.emplace(save.run, held.command);
  }
  return runs;
}

void HoldList::broken(const Address& reader) {
  const auto found = holds_.find(reader);
  if (found == holds_.end() || found->second.lapse) return;
  found->second.has_ended = loop_.now() - found->second.renewed < time_to_seem_cut_off;
  found->second.lapse = std::make_unique<Lifetime>();
  loop_.after(Hold::grace, found->second.lapse->guard([this, reader] { holds_.erase(reader); }));
}

}  // namespace halo
