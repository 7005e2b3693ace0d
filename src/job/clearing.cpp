#include "job/clearing.hpp"

#include <algorithm>

namespace halo::job {
namespace {

/// A job that is killed in a save leaves shards of a step that no disk lists. If that step was to be kept,
/// those would hold the disk for good. Returns how far the next few such steps have been archived since.
uint64_t with_unfinished_saves(uint64_t step, const LeftRun& run, const LatestArchive& latest) {
  constexpr int most_unfinished_saves = 4;
  for (int count = 0; count < most_unfinished_saves && step < run.listed.last_step; ++count) {
    const uint64_t next = run.listed.next_stop_after(step);
    if (next > latest.step || !run.has_archive(next)) break;
    step = next;
  }
  return step;
}

}  // namespace

bool is_archived_up_to(uint64_t step, const LeftRun& run, const LatestArchive& latest) {
  const auto lacks_archive = [&](uint64_t save) {
    return run.listed.must_stay(save) && !run.has_archive(save);
  };
  return run.is_of_chain && step <= latest.step && std::ranges::none_of(run.listed.saves, lacks_archive) &&
         latest.is_whole();
}

Coverage coverage_of(const std::vector<LeftRun>& runs, const LatestArchive& latest) {
  Coverage archived;
  std::set<uint64_t> lacking;
  for (const LeftRun& run : runs) {
    const uint64_t id = run.listed.id, step = run.listed.saved_step.value_or(run.listed.first_step);
    if (is_archived_up_to(step, run, latest)) {
      archived[id] = std::max(archived[id], with_unfinished_saves(step, run, latest));
    } else {
      lacking.insert(id);
    }
  }
  for (const uint64_t id : lacking) archived.erase(id);
  return archived;
}

bool is_expendable(const LeftDisk& disk, const Coverage& archived, uint64_t latest_step) {
  // A disk that was away may list a later step than `archived` knows of, and have its other shards. So this
  // disk's shards of such a step go only if the chain has passed it, and it is not one that has to stay.
  const auto is_needed = [&](const Holding& shard) {
    if (covers(archived, shard)) return false;
    // A slow disk may have shards of the run's first save, and list no step. If the run is not archived, as
    // when `latest` is damaged, the other disks stay for that step, and it needs these shards too.
    if (!archived.contains(shard.run)) return true;
    const auto run = std::ranges::find(disk.runs, shard.run, &ListedRun::id);
    return shard.step > latest_step || run == disk.runs.end() || run->must_stay(shard.step);
  };
  const auto is_covered = [&](const ListedRun& run) {
    return !run.saved_step || covers(archived, {.run = run.id, .step = *run.saved_step});
  };
  return !disk.is_in_use && std::ranges::none_of(disk.shards, is_needed) &&
         std::ranges::all_of(disk.runs, is_covered);
}

}  // namespace halo::job
