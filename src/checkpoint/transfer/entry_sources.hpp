// Three ways to read one shard's entries in order: from its replicas, from a file, or from a function.
#pragma once

#include "checkpoint/calls.hpp"
#include "checkpoint/transfer/order.hpp"

namespace halo {

/// A source stops reading while a few megabytes that it has delivered are not yet `freed`. It checks no
/// entry.
struct EntryReceiver {
  std::function<void(StoredEntry entry, std::function<void()> freed)> deliver;
  /// Comes after the last entry, or with a failure.
  CheckpointStore::Done<RestoreResult> done;
};

CheckpointStore::JobPtr read_from_replicas(Calls& calls, const Shard& shard, ReplicasPtr replicas,
                                           EntryReceiver receiver);
/// Delivers nothing unless the file has the shard's length and index checksum, and fails in the same words
/// whatever is wrong. So a caller learns nothing of a file whose manifest it cannot read.
CheckpointStore::JobPtr read_from_file(Calls& calls, const Shard& shard, SharedFiles& files, std::string path,
                                       EntryReceiver receiver);
CheckpointStore::JobPtr read_from_function(Calls& calls, NextEntry next, EntryReceiver receiver);

}  // namespace halo
