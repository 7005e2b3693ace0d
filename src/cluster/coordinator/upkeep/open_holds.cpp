#include "cluster/coordinator/upkeep/open_holds.hpp"

#include "checkpoint/hold.hpp"

namespace halo {

bool OpenHolds::look(const Membership& membership, Duration now) {
  std::set<Key> open, broken;
  for (const auto& [name, member] : membership.members()) {
    for (const wire::Hold& hold : member.latest.holds())
      (hold.is_broken() ? broken : open).insert(key_of(hold));
    for (const wire::Hold& hold : member.latest.told_holds()) {
      if (hold.is_broken()) broken.insert(key_of(hold));
      // Later the members only repeat this coordinator's list, and would bring back what it has just ended.
      if (!has_inherited_) last_seen_[key_of(hold)] = now;
    }
  }
  bool has_changed = !std::exchange(has_inherited_, true);
  for (const Key& hold : open) has_changed |= last_seen_.insert_or_assign(hold, now).second;
  for (const Key& hold : broken) has_changed |= !open.contains(hold) && last_seen_.erase(hold) != 0;
  return has_changed;
}

size_t OpenHolds::end_unseen(Duration now, const std::function<bool(const SaveId&)>& may_go) {
  return std::erase_if(last_seen_, [&](const auto& hold) {
    return now - hold.second >= Hold::grace && may_go(hold.first.first);
  });
}

std::set<SaveId> OpenHolds::saves() const {
  std::set<SaveId> saves;
  for (const auto& [hold, seen] : last_seen_) saves.insert(hold.first);
  return saves;
}

std::set<uint64_t> OpenHolds::runs_with_unseen(const Membership& membership) const {
  std::set<Key> unseen, seen;
  for (const auto& [hold, time] : last_seen_) unseen.insert(hold);
  for (const auto& [name, member] : membership.members()) {
    for (const wire::Hold& hold : member.latest.holds()) seen.insert(key_of(hold));
    if (has_inherited_) continue;
    for (const wire::Hold& hold : member.latest.told_holds()) unseen.insert(key_of(hold));
  }
  std::set<uint64_t> runs;
  for (const Key& hold : unseen) {
    if (!seen.contains(hold)) runs.insert(hold.first.run);
  }
  return runs;
}

void OpenHolds::add_to(wire::Housekeeping& housekeeping) const {
  for (const auto& [hold, seen] : last_seen_) {
    wire::Hold& listed = *housekeeping.add_open_holds();
    *listed.mutable_save() = wire::encode(hold.first);
    listed.set_reader(hold.second);
  }
}

}  // namespace halo
