// What the members offer as places for copies, and how much of that a confirmation takes.
#include "cluster/coordinator/facts/membership.hpp"
#include "cluster/metadata.hpp"

namespace halo {

CopyCount Membership::room() const {
  if (std::exchange(room_.first, version_) == version_) return room_.second;
  CopyCounter counter;
  for (const Site* site : sites()) {
    if (!site->leaving) counter.add(site->machine_key, *site);
  }
  return room_.second = counter.count();
}

uint32_t disks_needed(const RunMetadata& run) { return redundancy_of(run.definition(), 1).disks(); }

}  // namespace halo
