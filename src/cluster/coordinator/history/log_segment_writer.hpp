// Stores a new log segment of a run's history, and now and then merges the short log segments before it into
// it.
//
// The metadata lists every log segment, so their number must not follow the number of saves. A merged log
// segment is what one long log segment would have been. It replaces the short ones in the commit that
// announces the step, after which they are deleted: see SavedRun for readers that still list them.
#pragma once

#include <functional>

#include "cluster/coordinator/facts/replica_index.hpp"

namespace halo {

class LogSegmentWriter {
 public:
  struct Order {
    SaveId id;
    Bytes content;  ///< RunEvents
    ReplicasPtr replicas;
    Redundancy redundancy;
  };
  struct Result {
    std::string failure;
    Shard blob;
    uint64_t plain_bytes = 0;
    int merged = 0;  ///< how many of the run's last log segments come first in it
    CopyCount copies;
  };

  /// If a merge fails for any reason, or is less safe than what it would replace, the new log segment is
  /// stored alone.
  LogSegmentWriter(const Services& services, ReplicaIndex& replica_index, const History& history, Order order,
                   std::function<void()> changed);
  LogSegmentWriter(const LogSegmentWriter&) = delete;

  /// Nothing until it has ended.
  const std::optional<Result>& result() const { return result_; }

 private:
  std::vector<Shard> log_segments_to_merge(const History& history);
  void store();

  const Services& services_;
  ReplicaIndex& replica_index_;
  Order order_;
  std::function<void()> changed_;
  std::vector<Bytes> earlier_;   ///< the contents of the log segments that are being merged
  uint32_t earlier_safety_ = 0;  ///< of the safest of those
  size_t awaited_ = 0;
  std::vector<CheckpointStore::JobPtr> jobs_;
  std::optional<Result> result_;
};

}  // namespace halo
