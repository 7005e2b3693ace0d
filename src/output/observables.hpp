// The ledger and the observables of a run's steps, as one table.
//
// A run that starts from a saved step stores the rows up to that step with its model, as its *past*. So it
// has its whole series when the runs before it are gone. See journal/pasts-of-branches.md.
#pragma once

#include "output/saved_run.hpp"

namespace halo {

/// The past that is stored in `model`, with the columns of that model. It has no rows if none is stored.
SavedStep past_in(ByteView model);

/// The rows of `origin`, with those of its own past, up to `step`. They have the columns of `world`, which
/// are matched by name; those that `origin` lacks, or bins otherwise, are NaN. Throws if it cannot read them
/// all, or if they take more than `most_bytes`.
SavedStep past_for(const World& world, SavedRun& origin, uint64_t step, size_t most_bytes);

/// Writes rows as CSV. All must have the same columns.
class ObservablesCsv {
 public:
  /// The last column is the time, if that has a unit.
  ObservablesCsv(std::function<void(std::string_view)> write, TimeAxis time)
      : write_(std::move(write)), time_(std::move(time)) {}

  /// Writes a line of "# " and JSON. Call it first, or never.
  void add_labels(const World& world);
  void add(const SavedStep& rows, uint64_t last_step = UINT64_MAX);
  /// Writes the columns' names if there has been no row.
  void finish(const World& world);

 private:
  std::function<void(std::string_view)> write_;
  TimeAxis time_;
  bool has_header_ = false;
};

}  // namespace halo
