// What the members offer as places for copies, and how much of that a confirmation takes.
#include "cluster/coordinator/facts/membership.hpp"
#include "cluster/metadata.hpp"

namespace halo {

CopyCount Membership::room() const {
  if (std::exchange(room_.first, version_) == version_) return room_.second;
  CopyCounter counter;
  for (const Site* site : sites()) {
    if (!site->leaving) counter.add(site->machine_key, site->medium);
  }
  return room_.second = counter.count();
}

uint32_t Membership::disks_needed(const Redundancy& wanted, const SavedStep& last) const {
  if (std::exchange(allows_memory_.first, version_) != version_) {
    allows_memory_.second =
        std::ranges::any_of(members_, [](const auto& entry) { return entry.second.latest.allows_memory(); });
  }
  if (allows_memory_.second) return 0;
  return std::clamp(told_places(last) != 0 ? told_places(last) : room().disks, 1U,
                    wanted.share_machines ? 1 : wanted.copies);
}

uint32_t Membership::disks_needed(const RunMetadata& run) const {
  return disks_needed(redundancy_of(run.definition(), room().copies), run.last_saved());
}

}  // namespace halo
