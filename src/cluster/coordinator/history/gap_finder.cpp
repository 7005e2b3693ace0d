#include "cluster/coordinator/history/gap_finder.hpp"

#include "cluster/metadata_file.hpp"

namespace halo {

Gap log_segment_gap(const RunMetadata& run, int log_segment) {
  const History::LogSegment& listed = run.history().log_segments(log_segment);
  return {listed.blob(), log_segment, listed.latest_step()};
}

bool may_be_salvaged(const Gap& gap, ReplicaIndex& index) {
  if (gap.log_segment) return index.may_be_salvaged(parse_shard(view_of(gap.listing)).name);
  const std::optional<SaveId> state = id_in_name(gap.listing + ".manifest");
  return state && index.may_be_salvaged(*state);
}

std::vector<Gap> gaps_in(const RunMetadata& run, ReplicaIndex& index) {
  std::vector<Gap> gaps;
  for (int number = 0; const Shard& log_segment : RunFiles::of(run).log_segments) {
    if (index.holders_of(log_segment).empty()) gaps.push_back(log_segment_gap(run, number));
    ++number;
  }
  if (!index.is_complete()) return gaps;
  std::vector<SaveId> saves = saves_of(run);
  for (const SaveId& save : saves) {
    if (!index.is_whole(save) && (run.phase() != RUN_ACTIVE || save != saves.back()))
      gaps.push_back({name_prefix(save), std::nullopt, save.step});
  }
  for (const auto& [id, first, last] : segments_in(run.recording(), run.id(), 0, progress_of(run))) {
    if (!index.is_whole(id))
      gaps.push_back({.listing = name_prefix(id), .step = last, .recorded_from = first});
  }
  if (gaps.empty() || !run.has_imported() || index.is_whole(*import_of(run))) return gaps;
  if (run.has_previous_save()) saves.push_back(*previous_save_of(run));
  uint64_t earliest = UINT64_MAX;
  for (const SaveId& save : saves) {
    if (index.is_whole(save)) earliest = std::min(earliest, save.step);
  }
  for (Gap& gap : gaps) gap.lacks_source = !Draft(run, gap).can_follow(earliest);
  return gaps;
}

}  // namespace halo
