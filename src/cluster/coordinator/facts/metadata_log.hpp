// The metadata as the agreed store holds it: a snapshot, and a patch for each change since.
//
// etcd keeps its last several thousand writes in memory. If each were the whole metadata, metadata of a few
// hundred kilobytes would take gigabytes there. A patch is a zstd frame that refers to the metadata before
// it.
#pragma once

#include "cluster/metadata.hpp"
#include "platform/store.hpp"

namespace halo {

/// The snapshot's key, with which the patches' keys begin.
inline const std::string metadata_key = "metadata";

class MetadataLog {
 public:
  /// Of a store that has no metadata yet.
  MetadataLog() = default;
  /// From a listing of `metadata_key`. Throws Corrupt.
  explicit MetadataLog(const Store::Listing& listing);

  bool empty() const { return revision_ == 0; }
  /// The metadata's canonical bytes.
  const std::string& plain() const { return plain_; }
  /// Of the last change.
  Store::Revision revision() const { return revision_; }

  /// Makes `plain` the metadata, on condition that the store is as this log knows it. `snapshot` is the same
  /// metadata encoded.
  Store::Transaction change_to(const std::string& plain, const std::string& snapshot) const;
  /// That transaction has been applied.
  void applied(const Store::Transaction& transaction, std::string plain, Store::Revision revision);

 private:
  std::string plain_;
  Store::Revision revision_ = 0;
  Store::Revision snapshot_revision_ = 0;
  size_t patches_ = 0;
  size_t patch_bytes_ = 0;
};

}  // namespace halo
