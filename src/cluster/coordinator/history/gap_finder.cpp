#include "cluster/coordinator/history/gap_finder.hpp"

namespace halo {

Gap log_segment_gap(const RunMetadata& run, int log_segment) {
  const History::LogSegment& listed = run.history().log_segments(log_segment);
  return {listed.blob(), log_segment, listed.latest_step()};
}

const std::vector<Gap>& GapFinder::gaps_in(const RunMetadata& run) {
  const Metadata& metadata = registry_.metadata();
  OfRun& known = runs_[run.id()];
  const std::pair versions(metadata.version(), replica_index_.version());
  if (std::exchange(known.versions, versions) == versions) return known.gaps;

  const auto look_up = [&](const std::string& listing, bool is_save) -> const Listed& {
    const auto [entry, is_new] = known.parsed.try_emplace(listing);
    Listed& listed = entry->second;
    listed.seen_in = metadata.version();
    if (!is_new) return listed;
    const Manifest manifest =
        is_save ? Manifest::parse(view_of(listing)) : Manifest{.shards = {parse_shard(view_of(listing))}};
    listed.step = manifest.id.step;
    for (const Shard& shard : manifest.shards) listed.keys.push_back(ReplicaIndex::key_of(shard));
    return listed;
  };
  const auto is_whole = [this](const Listed& listed) {
    return std::ranges::all_of(listed.keys,
                               [this](const std::string& key) { return replica_index_.has_copy(key); });
  };
  known.gaps.clear();
  for (int log_segment = 0; log_segment < run.history().log_segments_size(); ++log_segment) {
    if (!is_whole(look_up(run.history().log_segments(log_segment).blob(), false)))
      known.gaps.push_back(log_segment_gap(run, log_segment));
  }
  for (int save = 0; save < run.saves_size() - (run.phase() == RUN_ACTIVE ? 1 : 0); ++save) {
    const Listed& listed = look_up(run.saves(save), true);
    if (!is_whole(listed)) known.gaps.push_back({run.saves(save), std::nullopt, listed.step});
  }
  if (!known.gaps.empty() && !run.imported().empty() && !is_whole(look_up(run.imported(), true))) {
    uint64_t earliest = UINT64_MAX;
    const auto consider = [&](const Listed& save) {
      if (is_whole(save)) earliest = std::min(earliest, save.step);
    };
    for (const std::string& save : run.saves()) consider(look_up(save, true));
    if (!run.previous_save().empty()) consider(look_up(run.previous_save(), true));
    for (Gap& gap : known.gaps) gap.lacks_source = !Draft(run, gap).can_follow(earliest);
  }
  std::erase_if(known.parsed, [&](const auto& entry) { return entry.second.seen_in != metadata.version(); });
  std::erase_if(runs_, [&](const auto& entry) { return find_run(metadata, entry.first) == nullptr; });
  return known.gaps;
}

}  // namespace halo
