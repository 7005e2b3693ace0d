#include "cluster/coordinator/facts/spare_saves.hpp"

#include <algorithm>

namespace halo {
namespace {

uint64_t step_of(const Manifest& save) { return save.id.step; }

}  // namespace

bool settle_spares(RunMetadata& run, ReplicaIndex& replica_index) {
  if (run.spare_saves().empty()) return false;
  std::vector<Manifest> saves = RunFiles::of(run).saves;
  const Redundancy wanted = redundancy_of(run.definition(), replica_index.room().copies);
  const auto has_copies = [&](const Shard& shard) { return replica_index.count(shard).meets(wanted); };
  bool has_changed = false;
  for (int index = run.spare_saves_size() - 1; index >= 0; --index) {
    Manifest spare = Manifest::parse(view_of(run.spare_saves(index)));
    const auto save = std::ranges::find(saves, spare.id.step, step_of);
    const bool is_whole = save != saves.end() && replica_index.locate(*save);
    if (save == saves.end() || (is_whole && std::ranges::all_of(save->shards, has_copies))) {
      run.mutable_spare_saves()->DeleteSubrange(index, 1);
      has_changed = true;
    } else if (!is_whole && replica_index.locate(spare)) {
      run.mutable_saves(static_cast<int>(save - saves.begin()))->swap(*run.mutable_spare_saves(index));
      *save = std::move(spare);
      has_changed = true;
    }
  }
  return has_changed;
}

RunFiles files_and_spares_of(const RunMetadata& run, ReplicaIndex& replica_index) {
  RunFiles files = replica_index.files_of(run);
  for (const std::string& listing : run.spare_saves()) {
    Manifest spare = Manifest::parse(view_of(listing));
    const auto save = std::ranges::find(files.saves, spare.id.step, step_of);
    if (save == files.saves.end() || replica_index.locate(*save)) continue;
    replica_index.locate(spare);
    files.saves.push_back(std::move(spare));
  }
  return files;
}

}  // namespace halo
