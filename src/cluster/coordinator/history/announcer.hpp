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
  const Manifest& manifest() const { return state_.manifest; }
  bool ready() const { return manifest_writer_->failure() && (!writer_ || writer_->result()); }
  /// Once ready: why the step cannot be announced, if that is so.
  std::string failure() const;

  /// Once ready: whether the state, its manifest and the new history have got the disks that they need.
  /// The history is stored again until it has.
  bool has_disks(const Membership& membership, const RunMetadata& run);
  /// Whether that also waits for the copies of a node that was lost during the save.
  bool has_lost_copies() const { return has_lost_copies_; }
  /// Once they have, the event says no more than holds of the manifest, the new history and the `other_files`
  /// too. If that changes the event, the history may have to be stored again.
  void count_in(const CopyCount& other_files, const RunMetadata& run);

  /// Adds the step to the run as it was given to the constructor, and takes off the saves that it supersedes:
  /// those that are neither kept nor safer. With `keeps_previous` the last stays on the disks, to fall back
  /// on.
  void apply(RunMetadata& run, bool keeps_previous) const;

 private:
  void add_step(RunMetadata& run, bool keeps_previous) const;
  void tell(const CopyCount& count);
  Bytes recent_history(const RunMetadata& run) const;
  void store_history(const RunMetadata& run);

  const Services& services_;
  ReplicaIndex& index_;
  ReplicasPtr replicas_;
  Redundancy redundancy_;
  std::function<void()> changed_;
  StoredState state_;
  bool has_lost_copies_;
  RunEvent event_;
  std::optional<LogSegmentWriter> writer_;
  std::optional<ManifestWriter> manifest_writer_;
  std::optional<CopyCount> of_state_;  ///< and of the files that have been counted in
  Duration next_try_{};
};

void announce_rollback(RunMetadata& run, uint64_t from_step, const std::string& reason);

}  // namespace halo
