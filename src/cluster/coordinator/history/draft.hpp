// A lost chapter of history, or a lost saved step, as far as it has been recomputed.
#pragma once

#include "cluster/coordinator/epochs/launch.hpp"

namespace halo {

/// Something that a run lists, and that lacks every copy of some piece.
struct Gap {
  std::string listing;         ///< the chapter's blob or the save's manifest, as the record has it
  std::optional<int> chapter;  ///< nothing for a save
  uint64_t step = 0;           ///< the save's, or the chapter's last
  /// Whether no member has a state to recompute it from: neither an earlier save, nor the run's import.
  bool lacks_source = false;
};

class Draft {
 public:
  Draft(const RunRecord& run, Gap gap);

  uint64_t run() const { return run_; }
  const Gap& gap() const { return gap_; }

  /// Whether the rest can be computed from the state at this step.
  bool can_follow(uint64_t step) const;
  /// A run that starts from one of `run`'s states, and saves just the steps that are still lacking.
  RunRecord as_run(const RunRecord& run) const;
  /// Takes the pages off a state of such a run. Those of steps that it has already are dropped.
  void take(StoredState& state);

  bool is_complete() const { return next_ == content_.entries_size(); }
  /// Once complete: the chapter, unless its checksum is not that of the lost one.
  std::optional<Bytes> bytes() const;

 private:
  void skip_recoveries();

  uint64_t run_;
  Gap gap_;
  uint64_t step_;          ///< the ledger is whole up to this one
  Announcements content_;  ///< for a save, just its step
  int next_ = 0;           ///< the first entry that is not filled in
};

}  // namespace halo
