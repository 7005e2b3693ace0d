#include "cluster/coordinator/upkeep/unmarked_drains.hpp"

#include "cluster/drain_list.hpp"

namespace halo {
namespace {

uint64_t folder_of(const Member& member) { return member.latest.folder_id(); }

bool has_mark(const Member& member) { return member.latest.leaving() && !member.latest.lacks_drain_mark(); }

/// A disk that never took a write looks wiped without being so.
bool is_wiped(const Member& member, const UnmarkedDrain& drain) {
  const auto& inventory = member.inventory;
  const bool has_no_copies =
      inventory.copies().empty() && inventory.unreadable().empty() && inventory.doubt().empty();
  return !member.leaving && member.latest.began_without_entries() && has_no_copies &&
         (drain.had_entries() || drain.folder_id() != 0);
}

bool is_of(const UnmarkedDrain& drain, const Member& member) {
  if (drain.folder_id() != 0 && folder_of(member) != 0) return drain.folder_id() == folder_of(member);
  return drain.name() == member.name() && !is_wiped(member, drain);
}

bool has_open_drain(const DrainList& list, const Member& member) {
  return std::ranges::any_of(list.open(), [&](const UnmarkedDrain& drain) { return is_of(drain, member); });
}

/// A cluster is founded by its first submission, and not by this.
bool awaits_retirement(const Record& record, const Member& member) {
  return record.version() != 0 && folder_of(member) != 0 &&
         !is_retired(record.drains(), folder_of(member), member.name());
}

/// The drain as the members show it now, or nothing if it need not be open any more.
std::optional<UnmarkedDrain> as_seen(UnmarkedDrain drain, const Roster& roster) {
  for (const auto& [name, member] : roster.members()) {
    if (!is_of(drain, member)) continue;
    if (has_mark(member)) return std::nullopt;
    drain.set_name(name);
    drain.set_address(member.address());
    return drain;
  }
  if (roster.at(drain.address()) != nullptr) drain.clear_address();
  if (roster.find(drain.name()) == nullptr) return drain;
  if (drain.folder_id() == 0) return std::nullopt;
  drain.clear_name();  // Another folder has it. The drained one may still be somewhere.
  return drain;
}

UnmarkedDrain drain_of(const Member& leaver, const Roster& roster) {
  UnmarkedDrain drain;
  drain.set_name(leaver.name());
  drain.set_address(leaver.address());
  drain.set_had_entries(
      std::ranges::any_of(leaver.entries.items(), &wire::EntryList::Item::has_synced_progress));
  const auto has_its_id = [&](const auto& member) { return folder_of(member.second) == folder_of(leaver); };
  if (std::ranges::count_if(roster.members(), has_its_id) == 1) drain.set_folder_id(folder_of(leaver));
  return drain;
}

}  // namespace

bool stays_drained(const Record& record, const Member& member) {
  return !awaits_retirement(record, member) && (has_mark(member) || has_open_drain(record.drains(), member));
}

void renew_drains(const Record& record, Roster& roster) {
  if (!record.has_drains()) return;
  for (const auto& [name, member] : roster.members()) {
    if (is_retired(record.drains(), folder_of(member), name) || has_open_drain(record.drains(), member))
      roster.ask_to_leave(name);
  }
}

void list_unmarked_drains(Registry& registry, const Roster& roster, std::mt19937_64& random) {
  if (!registry.idle()) return;
  const DrainList& list = registry.record().drains();
  std::optional<DrainList> next;
  const auto edited = [&]() -> DrainList& { return next ? *next : next.emplace(list); };
  for (const UnmarkedDrain& drain : list.open()) {
    const std::optional<UnmarkedDrain> seen = as_seen(drain, roster);
    if (seen && seen->name() == drain.name() && seen->address() == drain.address()) continue;
    // What a drain's id stands for never changes, so another name or address needs another id.
    end_drain(edited(), drain.id());
    if (seen) open_drain(edited(), *seen, random());
  }
  for (const auto& [name, member] : roster.members()) {
    if (!member.latest.released() && !has_mark(member)) continue;
    if (awaits_retirement(registry.record(), member)) retire(edited(), folder_of(member), name);
    if (!has_mark(member) && !has_open_drain(list, member))
      open_drain(edited(), drain_of(member, roster), random());
  }
  if (next) registry.change([&](Record& record) { *record.mutable_drains() = *next; });
}

}  // namespace halo
