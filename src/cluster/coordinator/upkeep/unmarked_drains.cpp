#include "cluster/coordinator/upkeep/unmarked_drains.hpp"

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

}  // namespace

bool stays_drained(const Record& record, const Member& member) {
  return has_mark(member) || record.unmarked_drains().contains(member.name());
}

void renew_drains(const Record& record, Roster& roster) {
  // In the order of the roster, since that of a message's map differs from process to process.
  if (record.unmarked_drains().empty()) return;
  for (const auto& [name, member] : roster.members()) {
    const auto listed = record.unmarked_drains().find(name);
    if (listed != record.unmarked_drains().end() && !is_wiped(member, listed->second))
      roster.ask_to_leave(name);
  }
}

void list_unmarked_drains(Registry& registry, const Roster& roster) {
  if (!registry.idle()) return;
  const auto& drains = registry.record().unmarked_drains();
  for (const auto& named : roster.members()) {
    const Member& member = named.second;
    if (!member.leaving && drains.empty()) continue;
    const auto listed = drains.find(member.name());
    if (listed != drains.end() && (has_mark(member) || is_wiped(member, listed->second)))
      return registry.change([&](Record& record) { record.mutable_unmarked_drains()->erase(member.name()); });
    if (listed != drains.end() || !member.latest.released() || has_mark(member)) continue;
    return registry.change([&](Record& record) {
      (*record.mutable_unmarked_drains())[member.name()].set_had_entries(
          std::ranges::any_of(member.entries.items(), &wire::EntryList::Item::has_synced_progress));
    });
  }
}

}  // namespace halo
