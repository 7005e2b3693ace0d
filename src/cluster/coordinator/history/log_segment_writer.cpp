#include "cluster/coordinator/history/log_segment_writer.hpp"

#include "cluster/coordinator/history/outline.hpp"

namespace halo {
namespace {

/// Log segments are merged once they are this long together, or this many.
constexpr uint64_t long_log_segment_bytes = uint64_t{8} << 20;
constexpr size_t most_short_log_segments = 128;

}  // namespace

LogSegmentWriter::LogSegmentWriter(const Services& services, ReplicaIndex& replica_index,
                                   const History& history, Order order, std::function<void()> changed)
    : services_(services),
      replica_index_(replica_index),
      order_(std::move(order)),
      changed_(std::move(changed)) {
  const std::vector<Shard> log_segments = log_segments_to_merge(history);
  if (log_segments.empty()) {
    store();
    return;
  }
  earlier_.resize(awaited_ = log_segments.size());
  for (size_t index = 0; index < log_segments.size(); ++index) {
    const auto fetched = [this, index](const RestoreResult& result, Bytes bytes) {
      earlier_[index] = std::move(bytes);
      if (!result.failure.empty()) earlier_.clear();
      if (earlier_.empty() || --awaited_ == 0) store();
    };
    jobs_.push_back(services_.order(&CheckpointStore::fetch_blob, fetched, log_segments[index],
                                    replica_index_.replicas_of(log_segments[index])));
  }
}

/// They follow the last that is long, of unknown length, on no member, or may have safer copies that are
/// away.
std::vector<Shard> LogSegmentWriter::log_segments_to_merge(const History& history) {
  std::vector<Shard> log_segments;
  uint64_t bytes = 0;
  const auto& listed = history.log_segments();
  for (auto log_segment = listed.rbegin(); log_segment != listed.rend() && bytes < long_log_segment_bytes;
       ++log_segment) {
    Shard blob = parse_shard(view_of(log_segment->blob()));
    if (log_segment->plain_bytes() == 0 || log_segment->plain_bytes() >= long_log_segment_bytes ||
        !replica_index_.locate(blob))
      break;
    const uint32_t safety =
        count_of(replica_index_.holders_of(blob), /*with_draining=*/true).safety(order_.redundancy);
    const uint32_t told = std::min(told_places(*log_segment), order_.redundancy.copies);
    if (safety < told &&
        (!log_segment->spare_blobs().empty() || room_on(*order_.replicas).durable_places < told))
      break;
    bytes += log_segment->plain_bytes();
    earlier_safety_ = std::max({earlier_safety_, safety, told});
    log_segments.push_back(std::move(blob));
  }
  bytes += order_.content.size();
  if ((bytes < long_log_segment_bytes && log_segments.size() < most_short_log_segments) ||
      bytes > max_blob_bytes)
    return {};
  std::ranges::reverse(log_segments);
  return log_segments;
}

void LogSegmentWriter::store() {
  // Lists of events that lie side by side are one list.
  Bytes content;
  for (const Bytes& log_segment : earlier_) content.append(log_segment);
  content.append(order_.content);
  const auto stored = [this, bytes = content.size(), merged = static_cast<int>(earlier_.size()),
                       ordered = services_.loop.now()](SaveResult saved) {
    const CopyCount copies = count_copies(saved.part.shards, *order_.replicas);
    if (merged != 0 && (!saved.failure.empty() || copies.safety(order_.redundancy) < earlier_safety_))
      return store();
    replica_index_.credit(saved.part.shards, ordered);
    result_ = {saved.failure, saved.failure.empty() ? saved.part.shards.front() : Shard(), bytes, merged,
               copies};
    changed_();
  };
  earlier_.clear();
  jobs_.clear();
  jobs_.push_back(services_.order(&CheckpointStore::store_blob, stored, order_.id, std::move(content),
                                  order_.replicas, order_.redundancy));
}

}  // namespace halo
