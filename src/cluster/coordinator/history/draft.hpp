// A lost log segment of history, or a lost saved step, as far as it has been recomputed.
#pragma once

#include "cluster/coordinator/epochs/launch.hpp"

namespace halo {

/// Something that a run lists, and that lacks every copy of some shard.
struct Gap {
  std::string listing;  ///< the log segment's blob as the metadata has it, or the save's name_prefix
  std::optional<int> log_segment;  ///< nothing for a save
  uint64_t step = 0;               ///< the save's, or the log segment's last
  /// Whether no member has a state to recompute it from: neither an earlier save, nor the run's import.
  bool lacks_source = false;
  std::optional<uint64_t>
      recorded_from;  ///< for a segment of the recording: its first step, and `step` its last
};

/// Steps that an earlier release has computed, between two states whose digests are known.
struct TrialSteps {
  uint64_t run = 0, from = 0, to = 0;

  auto operator<=>(const TrialSteps&) const = default;
};

class Draft {
 public:
  Draft(const RunMetadata& run, Gap gap);
  /// Fills no gap, and only shows whether this release gives the bits that `gap` needs.
  Draft(Gap gap, const TrialSteps& trial);

  uint64_t run() const { return run_; }
  const Gap& gap() const { return gap_; }
  const std::optional<TrialSteps>& trial() const { return trial_; }

  /// Whether the rest can be computed from the state at this step.
  bool can_follow(uint64_t step) const;
  /// A run that starts from one of `run`'s states, and saves just the steps that are still lacking.
  RunMetadata as_run(const RunMetadata& run) const;
  /// Takes the pages off a state of such a run. Those of steps that it has already are dropped.
  void take(StoredState& state);

  bool is_complete() const { return next_ == content_.events_size(); }
  /// Once complete: the log segment, and whether its checksum is that of the lost one.
  Bytes bytes() const;
  bool has_lost_checksum() const;

 private:
  void skip_recoveries();

  uint64_t run_;
  Gap gap_;
  std::optional<TrialSteps> trial_;
  uint64_t step_;      ///< the ledger is whole up to this one
  RunEvents content_;  ///< for a save, just its step
  int next_ = 0;       ///< the first event that is not filled in
};

}  // namespace halo
