// A lost chapter of history, as far as it has been recomputed.
#pragma once

#include "cluster/coordinator/epochs/launch.hpp"

namespace halo {

class Draft {
 public:
  Draft(const RunRecord& run, int chapter);

  uint64_t run() const { return run_; }
  int chapter() const { return chapter_; }
  /// The lost chapter's.
  const Piece& blob() const { return blob_; }

  /// Whether the rest of the chapter can be computed from the state at this step.
  bool can_follow(uint64_t step) const;
  /// A run that starts from one of `run`'s states, and saves just the steps that the chapter still lacks.
  RunRecord as_run(const RunRecord& run) const;
  /// Takes the pages off a state of such a run. Those of steps that it has already are dropped.
  void take(StoredState& state);

  bool is_complete() const { return next_ == content_.entries_size(); }
  /// Once complete: the chapter, unless its checksum is not that of the lost one.
  std::optional<Bytes> bytes() const;

 private:
  void skip_recoveries();

  uint64_t run_;
  int chapter_;
  Piece blob_;
  uint64_t step_;  ///< the ledger is whole up to this one
  Announcements content_;
  int next_ = 0;  ///< the first entry that is not filled in
};

}  // namespace halo
