// What a job knows of the archives in one folder, and which of them are needed.
#pragma once

#include "job/task.hpp"

namespace halo::job {

struct Series {
  std::optional<uint64_t> start;   ///< the step of the archive, of an earlier job, that the run goes on from
  std::optional<uint64_t> linked;  ///< the step of `latest`
  bool must_link = false;          ///< `latest` may lead to a damaged archive instead
  std::map<uint64_t, bool> archives;   ///< those of this job, by step: whether each has been read back
  std::set<uint64_t> kept;             ///< steps that some run has saved and kept
  std::set<uint64_t> results;          ///< steps at which a run has come to rest, or from which one goes on
  std::set<uint64_t> staying;          ///< results that are no longer marked as periodic
  std::set<uint64_t> spared;           ///< steps that have a spare archive, which counts for nothing else
  std::optional<uint64_t> lost_kept;   ///< a kept step that `latest` has gone back for
  std::optional<uint64_t> making_way;  ///< an archive that no longer counts, and has yet to be deleted

  Duration next_periodic{};
  uint64_t changed = 0, audited = 0;  ///< numbers of tasks: an audit counts if it began after the last change
  int damaged_in_a_row = 0;

  bool lacks_kept(uint64_t step) const { return step > start && !archives.contains(step); }
  bool lacks_last(uint64_t step) const { return step > linked && !archives.contains(step); }
  /// Where `latest` belongs. It passes no kept step until that has been read back, since the next job would
  /// never make the step again.
  std::optional<uint64_t> head() const;
  /// A task that removes periodic archives. It has no steps unless a later archive has been read back.
  Task removal() const;
  /// The archive is deleted, or damaged.
  void note_gone(uint64_t step);
  void link_before(uint64_t step);
  /// The newest archive, unless it has to stay.
  std::optional<uint64_t> periodic() const;
};

}  // namespace halo::job
