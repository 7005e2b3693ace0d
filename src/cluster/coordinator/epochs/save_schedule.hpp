// Which steps to save: those that the run names, and others as their cost allows.
//
// While nothing fails, saves take 2.5% of the time, and the first comes sooner, since it shows what they
// cost. After faults the interval is the one that wastes the least on saves and repeated steps together
// (Young and Daly), if that is shorter. A run that names its interval follows this schedule too once it has
// had a fault, with unannounced checkpoints. See journal/save-interval.md and journal/recovery-points.md.
#pragma once

#include <optional>

#include "cluster/metadata.pb.h"
#include "platform/loop.hpp"

namespace halo {

/// A run's latest faults.
struct FaultRate {
  int faults = 0;
  double seconds = 0;     ///< of stepping in which they happened, up to the last saved step
  bool is_fresh = false;  ///< no step has been saved since the last one

  /// `unannounced` are the costs of the steps that an unannounced checkpoint holds beyond the saved step.
  static FaultRate of(const RunMetadata& run, const CostSums& unannounced = {});
};

/// An edit of the metadata: the run has to go back to a saved step, or to such a checkpoint.
void note_fault(RunMetadata& run, const CostSums& unannounced = {});

class SaveSchedule {
 public:
  /// `announced_step` is saved again if it has to be recomputed.
  /// `share_of_forecast` is that of the run's last epoch.
  SaveSchedule(RunDefinition definition, uint64_t announced_step, FaultRate faults = {},
               double share_of_forecast = 1);

  /// What the last save has cost, over what was forecast.
  double share_of_forecast() const { return share_of_forecast_; }

  uint64_t last_step() const { return definition_.steps(); }
  void set_last_step(uint64_t step) { definition_.set_steps(step); }

  /// The first step after `step` that must be saved. At most the last step.
  uint64_t next_after(uint64_t step) const;

  /// The epoch has adopted steppers whose last save began so long ago. If each such epoch began the interval
  /// anew, a link that kept breaking would put off every save.
  void backdate(Duration since_save) { since_earlier_save_ = since_save; }
  /// All nodes have reached a step, whose save is forecast to cost so much.
  void reached(Duration now, double forecast_seconds);
  /// A save of `step` is being planned. Returns how many seconds it may take, so that no step is slowed much,
  /// or 0 if it is not to be paced.
  double begin(Duration now, uint64_t step, double step_seconds);
  /// The save is on the disks. It has held the steps up by `cost_seconds` in all.
  void ended(Duration now, double cost_seconds);
  /// Whether it is time for a save that the run does not name.
  bool is_due(Duration now, double seconds_left) const;
  /// Whether the shortest interval of a calm run has passed.
  bool may_announce(Duration now) const;
  /// Whether saves would take next to none of the time, if one began now.
  bool is_cheap(Duration now, double seconds_left) const;

 private:
  double cost_seconds() const;
  double calm_interval_seconds() const;
  double interval_seconds(Duration now) const;
  bool can_wait_for_end(Duration now, double seconds_left) const;

  RunDefinition definition_;
  uint64_t announced_step_;
  FaultRate faults_;
  double share_of_forecast_;
  std::optional<Duration> started_;  ///< the epoch's stepping
  Duration last_begin_{};            ///< of a save, or of the epoch
  Duration last_end_{};
  Duration since_earlier_save_{};
  bool has_saved_ = false;
  double forecast_seconds_ = 0;
  double saved_forecast_seconds_ = 0;  ///< when the last save began
  double saved_cost_seconds_ = 0;
};

}  // namespace halo
