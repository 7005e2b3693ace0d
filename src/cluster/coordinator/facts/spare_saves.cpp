#include "cluster/coordinator/facts/spare_saves.hpp"

#include <algorithm>

namespace halo {
namespace {

uint64_t step_of(const Manifest& save) { return save.id.step; }

}  // namespace

bool settle_spares(RunRecord& run, Custodian& custodian) {
  if (run.spare_saves().empty()) return false;
  std::vector<Manifest> saves = RunFiles::of(run).saves;
  const Redundancy wanted = redundancy_of(run.definition(), custodian.room().copies);
  const auto has_copies = [&](const Piece& piece) { return custodian.count(piece).meets(wanted); };
  bool has_changed = false;
  for (int index = run.spare_saves_size() - 1; index >= 0; --index) {
    Manifest spare = Manifest::parse(view_of(run.spare_saves(index)));
    const auto save = std::ranges::find(saves, spare.id.step, step_of);
    const bool is_whole = save != saves.end() && custodian.locate(*save);
    if (save == saves.end() || (is_whole && std::ranges::all_of(save->pieces, has_copies))) {
      run.mutable_spare_saves()->DeleteSubrange(index, 1);
      has_changed = true;
    } else if (!is_whole && custodian.locate(spare)) {
      run.mutable_saves(static_cast<int>(save - saves.begin()))->swap(*run.mutable_spare_saves(index));
      *save = std::move(spare);
      has_changed = true;
    }
  }
  return has_changed;
}

RunFiles files_and_spares_of(const RunRecord& run, Custodian& custodian) {
  RunFiles files = custodian.files_of(run);
  for (const std::string& listing : run.spare_saves()) {
    Manifest spare = Manifest::parse(view_of(listing));
    const auto save = std::ranges::find(files.saves, spare.id.step, step_of);
    if (save == files.saves.end() || custodian.locate(*save)) continue;
    custodian.locate(spare);
    files.saves.push_back(std::move(spare));
  }
  return files;
}

}  // namespace halo
