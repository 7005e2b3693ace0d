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
  /// A save that took `seconds` has been committed.
  void saved(Duration now, double seconds);
  /// Whether it is time for a save that the run does not name.
  bool is_due(Duration now, double seconds_left) const;

 private:
  RunDefinition definition_;
  uint64_t announced_step_;
  std::optional<Duration> since_;
  double save_seconds_ = 0;
};

}  // namespace halo
