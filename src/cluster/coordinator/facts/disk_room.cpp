#include "cluster/coordinator/facts/disk_room.hpp"

namespace halo {

bool needs_previous_save(const RunMetadata& run, const std::function<bool(const SaveId&)>& is_whole) {
  return run.has_previous_save() && run.has_imported() && !run.saves().empty() &&
         !is_whole(*last_save_of(run)) && !is_whole(*import_of(run));
}

uint64_t usable_disk_bytes(const Member& member) {
  const uint64_t free_bytes = member.status().free_disk_bytes();
  return free_bytes - std::min(free_bytes, CheckpointSettings().reserve_bytes);
}

uint64_t usable_disk_bytes(const Membership& membership) {
  uint64_t bytes = 0;
  for (const auto& [name, member] : membership.members()) bytes += usable_disk_bytes(member);
  return bytes;
}

std::set<uint64_t> DiskRoom::runs_with_previous_saves(uint64_t except_run) const {
  std::set<uint64_t> runs;
  for (const RunMetadata& run : registry.metadata().runs()) {
    if (run.id() != except_run && run.has_previous_save() &&
        !needs_previous_save(run, std::bind_front(&ReplicaIndex::is_whole, &index)))
      runs.insert(run.id());
  }
  return runs;
}

/// The nodes of one machine may share a disk, and those on shared storage all report the same room.
bool DiskRoom::takes(uint64_t bytes, const Redundancy& redundancy, const SaveId& just_written) const {
  std::map<const Site*, uint64_t> unreported = index.credited_bytes(just_written);
  std::unordered_map<std::string_view, uint64_t> machines;
  uint64_t shared_bytes = 0, shared_unreported = 0;
  for (const Site* site : membership.sites()) {
    if (site->leaving) continue;
    const uint64_t reported = site->is_over_quota ? 0 : site->free_bytes;
    if (site->medium == Medium::shared) {
      shared_bytes = std::max(shared_bytes, reported);
      shared_unreported += unreported[site];
    } else {
      uint64_t& free_bytes = machines[site->machine];
      free_bytes = std::max(free_bytes, reported - std::min(reported, unreported[site]));
    }
  }
  const uint64_t reserve_bytes = CheckpointSettings().reserve_bytes;
  uint64_t room = shared_bytes - std::min(shared_bytes, shared_unreported + reserve_bytes);
  for (const auto& [machine, free_bytes] : machines) {
    const uint64_t usable = free_bytes - std::min(free_bytes, reserve_bytes);
    room += redundancy.share_machines ? usable : std::min(usable, bytes);
  }
  return room >= bytes * redundancy.copies;
}

bool DiskRoom::previous_saves_are_in_the_way(const RunMetadata& active) const {
  if (!membership.settled() || !membership.roll_answered() || runs_with_previous_saves().empty())
    return false;
  const Redundancy redundancy = redundancy_of(active.definition(), membership.room().copies);
  if (!membership.room().meets(redundancy)) return false;
  const std::optional<SaveId> last = last_save_of(active);
  if (!last) return earlier_runs_are_in_the_way(0, redundancy);
  return index.is_whole(*last) && !takes(index.bytes_of(*last) * 3 / 2, redundancy);
}

/// The margin is for what comes with no forecast, such as an import: those saves take at most half of the
/// room that it would have without them.
bool DiskRoom::earlier_runs_are_in_the_way(uint64_t save_bytes, const Redundancy& redundancy) const {
  const std::set<uint64_t> runs = runs_with_previous_saves(/*except_run=*/registry.active_run()->id());
  uint64_t margin_bytes = 0;
  for (const RunMetadata& run : registry.metadata().runs()) {
    if (runs.contains(run.id())) margin_bytes += index.bytes_of(*previous_save_of(run));
  }
  return !runs.empty() && !takes(2 * save_bytes + margin_bytes, redundancy);
}

}  // namespace halo
