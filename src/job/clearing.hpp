// The rule by which a later job of a chain deletes what an earlier one has left on disks that no node uses.
//
// The later job reads the runs that the disks list, and works out how far its archives make each one needless
// (`coverage_of`). Each disk is then judged alone, by that and by what it holds (`is_expendable`). A disk may
// be out of date, or may have been away when the others were read. See journal/job-policy.md.
#pragma once

#include <functional>

#include "job/task.hpp"

namespace halo::job {

/// A run as one disk lists it.
struct ListedRun {
  uint64_t id = 0;
  uint64_t first_step = 0, last_step = 0;
  std::optional<uint64_t> saved_step;
  std::vector<uint64_t> saves;  ///< the steps that it still has
  std::function<bool(uint64_t step)> keeps;
  /// The first later step of which a job must leave an archive.
  std::function<uint64_t(uint64_t step)> next_stop_after;

  bool must_stay(uint64_t step) const { return keeps(step) || step == last_step; }
};

/// Such a run, with what the chain's folder has of it.
struct LeftRun {
  ListedRun listed;
  bool is_of_chain = false;                        ///< the chain's archives have this run's bits
  std::function<bool(uint64_t step)> has_archive;  ///< one that reads back sound
};

struct LatestArchive {
  uint64_t step = 0;
  /// Whether it has all recorded rows, and reads back sound. That is slow, so it is asked last.
  std::function<bool()> is_whole;
};

/// Whether the archives make the run's steps needless, up to this one. That also decides on a spare archive.
bool is_archived_up_to(uint64_t step, const LeftRun& run, const LatestArchive& latest);

/// By run. It leaves out a run of which any disk lists a step that lacks its archive.
Coverage coverage_of(const std::vector<LeftRun>& runs, const LatestArchive& latest);

struct LeftDisk {
  std::vector<ListedRun> runs;
  std::vector<Holding> shards;  ///< the run and the step of each file that is part of a state
  bool is_in_use = false;
};

/// Whether all that the disk has may be deleted. `archived` is from `coverage_of`.
bool is_expendable(const LeftDisk& disk, const Coverage& archived, uint64_t latest_step);

}  // namespace halo::job
