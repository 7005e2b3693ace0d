// Writes a run's history: the saved steps with their ledgers, and the recoveries between them.
#pragma once

#include <functional>

#include "cluster/coordinator/epochs/launch.hpp"
#include "cluster/coordinator/history/log_segment_writer.hpp"

namespace halo {

/// Makes one stored state a saved step. Dropping it before it has begun to commit changes nothing.
class Announcer {
 public:
  /// If the latest run's history has grown too long for the metadata, starts to store it as a log segment, on
  /// `replicas`. With `is_last` the run is to end or stop at this state, so what is left would stay for good.
  Announcer(const Services& services, ReplicaIndex& replica_index, const Metadata& metadata,
            StoredState state, bool is_last, ReplicasPtr replicas, Redundancy redundancy,
            std::function<void()> changed);

  uint64_t step() const { return state_.manifest.id.step; }
  bool ends_run() const { return state_.ends_run; }
  const Manifest& manifest() const { return state_.manifest; }
  bool ready() const { return !moving_ && (!writer_ || writer_->result()); }
  /// Once ready: why the step cannot be announced, if that is so.
  std::string failure() const { return writer_ ? writer_->result().value().failure : ""; }

  /// Adds the step to the run as it was given to the constructor, and takes off the save that it supersedes.
  /// With `keeps_previous` that one stays on the disks, to fall back on.
  void apply(RunMetadata& run, bool keeps_previous) const;

 private:
  void move_off_draining_nodes(const Services& services, ReplicaIndex& replica_index, const RunMetadata& run,
                               Redundancy redundancy, std::function<void()> changed);

  StoredState state_;
  RunEvent event_;
  std::optional<LogSegmentWriter> writer_;
  CheckpointStore::JobPtr moving_;
};

void announce_rollback(RunMetadata& run, uint64_t from_step, const std::string& reason);

}  // namespace halo
