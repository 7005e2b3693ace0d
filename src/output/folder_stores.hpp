// Checkpoint stores over data folders on this machine, so that a finished run is read just as a cluster's is.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "checkpoint/checkpoint_store.hpp"
#include "platform/real/real_loop.hpp"

namespace halo {

/// Writes nothing in the folders, and nodes may be at work in them.
class FolderStores {
 public:
  explicit FolderStores(const std::vector<std::filesystem::path>& folders);
  ~FolderStores();

  RealLoop& loop();
  /// Reaches the others.
  CheckpointStore& client();
  /// Each is named by its folder.
  ReplicasPtr replicas() const;

  /// Lists as the shard's replicas the folders that have all of it. With `pin` these files are kept open,
  /// so that they can still be read after a node has deleted them. That ends before descriptors run short,
  /// and first for further copies.
  void locate(Shard& shard, bool pin);
  /// The blobs that are named as manifests of the state and end in a sound index, with their replicas.
  std::vector<Shard> manifests_of(const SaveId& state);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace halo
