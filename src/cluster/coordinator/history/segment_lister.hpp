// The coordinator's part in recording. A segment (recording/segments.hpp) is listed before any job is given
// the state that ends it. So no epoch begins, and no step is announced, beyond the steps that are recorded.
#pragma once

#include "cluster/coordinator/epochs/epoch.hpp"
#include "cluster/coordinator/history/manifest_writer.hpp"

namespace halo {

/// The first step whose rows an epoch that begins at `step` is to store. Nothing if the run records nothing.
std::optional<uint64_t> first_step_to_record(const RunMetadata& run, uint64_t step, ReplicaIndex& index);

class SegmentLister {
 public:
  SegmentLister(const Services& services, ReplicaIndex& index, const Epoch& epoch, StoredState state,
                std::function<void()> changed);

  /// Empty unless the segment's manifest could not be stored.
  std::string failure() const { return writer_ ? writer_->failure().value_or("") : ""; }
  /// Call it while the registry is idle, until it gives the state back.
  std::optional<StoredState> advance(Registry& registry);

 private:
  ReplicaIndex& index_;
  Redundancy redundancy_;
  CopyCount room_;
  StoredState state_;
  std::optional<ManifestWriter> writer_;
};

}  // namespace halo
