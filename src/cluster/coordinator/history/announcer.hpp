// Writes a run's history: the saved steps with their ledgers, and the recoveries between them.
#pragma once

#include <functional>

#include "cluster/coordinator/epochs/launch.hpp"
#include "cluster/coordinator/history/log_segment_writer.hpp"
#include "cluster/coordinator/history/manifest_writer.hpp"

namespace halo {

/// Makes one stored state a saved step. Dropping it before it has begun to commit changes nothing.
class Announcer {
 public:
  /// Starts to store the manifest on `replicas`, and the latest run's history if that has grown too long for
  /// the
  /// metadata. With `is_last` the run is to end or stop at this state, so what is left would stay for good.
  Announcer(const Services& services, ReplicaIndex& replica_index, const Metadata& metadata,
            StoredState state, bool is_last, ReplicasPtr replicas, Redundancy redundancy,
            std::function<void()> changed);

  uint64_t step() const { return state_.manifest.id.step; }
  bool ends_run() const { return state_.ends_run; }
  const Manifest& manifest() const { return state_.manifest; }
  bool ready() const { return manifest_writer_.failure() && (!writer_ || writer_->result()); }
  /// Once ready: why the step cannot be announced, if that is so.
  std::string failure() const;

  /// Adds the step to the run as it was given to the constructor, and takes off the save that it supersedes.
  /// With `keeps_previous` that one stays on the disks, to fall back on.
  void apply(RunMetadata& run, bool keeps_previous) const;

 private:
  StoredState state_;
  RunEvent event_;
  std::optional<LogSegmentWriter> writer_;
  ManifestWriter manifest_writer_;
};

void announce_rollback(RunMetadata& run, uint64_t from_step, const std::string& reason);

}  // namespace halo
