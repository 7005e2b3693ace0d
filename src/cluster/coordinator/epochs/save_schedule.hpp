// Which steps to save: those that the run names and, if it names no interval, others as their cost allows.
#pragma once

#include <optional>

#include "cluster/record.pb.h"
#include "platform/loop.hpp"

namespace halo {

class SaveSchedule {
 public:
  /// `announced_step` is saved again if it has to be recomputed.
  SaveSchedule(RunDefinition definition, uint64_t announced_step);

  uint64_t last_step() const { return definition_.steps(); }
  void set_last_step(uint64_t step) { definition_.set_steps(step); }

  /// The first step after `step` that must be saved. At most the last step.
  uint64_t next_after(uint64_t step) const;

  /// The epoch's first state is there, and takes this much memory on the mean node.
  void started(Duration now, double bytes_per_node);
  /// A save of `step` is being planned. Returns how many seconds it may take: a slow one costs less, since
  /// it fills time in which nodes would wait for each other.
  double begin(Duration now, uint64_t step, double step_seconds);
  /// The save has held the steps up by this much in all.
  void cost(double seconds, double bytes_per_node);
  /// Whether it is time for a save that the run does not name.
  bool is_due(Duration now, double seconds_left) const;

 private:
  double interval_seconds() const;

  RunDefinition definition_;
  uint64_t announced_step_;
  std::optional<Duration> since_;  ///< the start of the last save
  double cost_seconds_ = 0;
};

}  // namespace halo
