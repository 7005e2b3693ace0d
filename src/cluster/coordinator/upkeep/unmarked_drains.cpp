#include "cluster/coordinator/upkeep/unmarked_drains.hpp"

#include "cluster/drain_list.hpp"

namespace halo {
namespace {

/// A disk that never took an entry looks wiped without being so.
bool is_wiped(const Member& member, const UnmarkedDrain& drain) {
  const auto& inventory = member.inventory;
  const bool has_no_copies =
      inventory.copies().empty() && inventory.unreadable().empty() && inventory.doubt().empty();
  return !member.leaving && member.latest.began_without_entries() && has_no_copies && drain.had_entries();
}

bool has_mark(const Member& member) { return member.latest.leaving() && !member.latest.lacks_drain_mark(); }

/// Where the drained node is, as far as the roster knows better than the list.
Address address_of(const UnmarkedDrain& drain, const Roster& roster) {
  if (const Member* member = roster.find(drain.name())) return member->address();
  return roster.at(drain.address()) == nullptr ? drain.address() : Address();
}

}  // namespace

bool stays_drained(const Record& record, const Member& member) {
  return has_mark(member) ||
         std::ranges::count(record.drains().open(), member.name(), &UnmarkedDrain::name) > 0;
}

void renew_drains(const Record& record, Roster& roster) {
  for (const UnmarkedDrain& drain : record.drains().open()) {
    const Member* member = roster.find(drain.name());
    if (member != nullptr && !is_wiped(*member, drain)) roster.ask_to_leave(drain.name());
  }
}

void list_unmarked_drains(Registry& registry, const Roster& roster, std::mt19937_64& random) {
  if (!registry.idle()) return;
  for (UnmarkedDrain drain : registry.record().drains().open()) {
    const Member* member = roster.find(drain.name());
    const bool is_over = member != nullptr && (has_mark(*member) || is_wiped(*member, drain));
    if (!is_over && address_of(drain, roster) == drain.address()) continue;
    // What an id stands for never changes, so another address needs another id.
    drain.set_address(address_of(drain, roster));
    return registry.change([&](Record& record) {
      end_drain(*record.mutable_drains(), drain.id());
      if (!is_over) open_drain(*record.mutable_drains(), drain, random());
    });
  }
  for (const auto& [name, member] : roster.members()) {
    if (!member.latest.released() || stays_drained(registry.record(), member)) continue;
    UnmarkedDrain drain;
    drain.set_name(name);
    drain.set_address(member.address());
    drain.set_had_entries(
        std::ranges::any_of(member.entries.items(), &wire::EntryList::Item::has_synced_progress));
    return registry.change([&](Record& record) { open_drain(*record.mutable_drains(), drain, random()); });
  }
}

}  // namespace halo
