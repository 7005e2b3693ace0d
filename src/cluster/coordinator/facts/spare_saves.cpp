#include "cluster/coordinator/facts/spare_saves.hpp"

namespace halo {

bool settle_spares(RunMetadata& run, ReplicaIndex& index, const CopyCount& room) {
  const std::vector<SaveId> before = spares_of(run);
  if (before.empty()) return false;
  const Redundancy wanted = redundancy_of(run.definition(), room.copies);
  std::vector<SaveId> saves = saves_of(run), spares;
  for (SaveId spare : before) {
    const auto save = std::ranges::find(saves, spare.step, &SaveId::step);
    if (save == saves.end()) continue;
    bool has_copies = true;
    index.for_each_file(*save,
                        [&](const LocatedFile& file) { has_copies &= count_of(file.holders).meets(wanted); });
    if (!index.is_whole(*save) && index.is_whole(spare)) std::swap(*save, spare);
    if (!has_copies) spares.push_back(spare);
  }
  set_saves(run, saves);
  set_spares(run, spares);
  return spares != before;
}

}  // namespace halo
