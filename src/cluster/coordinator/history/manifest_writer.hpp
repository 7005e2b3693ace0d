// Stores the manifest of a save, which must be done before the metadata lists the save.
#pragma once

#include "cluster/coordinator/epochs/launch.hpp"

namespace halo {

class ManifestWriter {
 public:
  /// That of a saved step gets a sketch of its `run`: see run_sketch.hpp.
  ManifestWriter(const Services& services, ReplicaIndex& index, Manifest manifest, Ownership ownership,
                 ReplicasPtr replicas, Redundancy redundancy, std::function<void()> changed,
                 std::optional<RunMetadata> run = {});

  /// Nothing until it has ended. Empty if the manifest is stored.
  const std::optional<std::string>& failure() const { return failure_; }
  /// The blob, as the metadata names it.
  const std::string& blob() const { return blob_; }
  const CopyCount& copies() const { return copies_; }

 private:
  std::optional<std::string> failure_;
  std::string blob_;
  CopyCount copies_;
  CheckpointStore::JobPtr storing_;
  Lifetime lifetime_;
};

}  // namespace halo
