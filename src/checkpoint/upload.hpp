// Streams one shard to a few replicas at once, in aligned slices, at a set pace and with a small window.
#pragma once

#include <deque>

#include "checkpoint/calls.hpp"

namespace halo {

/// The pace for whoever would like to go at `wanted`, within the settings. 0 if there is no pacing.
double paced(const CheckpointSettings& settings, double wanted_bytes_per_second);

class Upload : public StoreOperation {
 public:
  struct Result {
    Shard shard;  ///< its replicas are the targets that have synced it
    std::vector<std::string> failed;
    std::string reason;  ///< for the last of those
  };

  struct Flow {
    size_t window_slices = 0;
    double bytes_per_second = 0;  ///< 0 for no limit
  };

  /// `done` comes after `finish`, or as soon as every target has failed.
  Upload(Calls& calls, std::string name, uint64_t expected_bytes, const Replicas& targets, Flow flow,
         CheckpointStore::Done<Result> done);

  /// Appends an entry. `taken` is told once its memory has been freed.
  void add(StoredEntry entry, std::function<void()> taken);
  void finish();
  void hurry() override;

 private:
  struct Target {
    Replica replica;
    size_t unanswered = 0;
    bool failed = false;
  };
  struct Queued {
    Bytes bytes;
    std::function<void()> taken;
  };

  void pump();
  void keep_alive();
  void fill_slice();
  bool must_wait_for_pace();
  void send(Bytes payload, bool last);
  void answered(Target& target, const checkpoint_wire::Reply& reply);
  void note_who_is_late();
  void end();

  uint64_t expected_bytes_;
  CheckpointStore::Done<Result> done_;
  std::vector<Target> targets_;
  /// No target has answered all that it was sent, so passing over a silent one would gain nothing.
  std::shared_ptr<bool> all_are_late_ = std::make_shared<bool>();
  Result result_;
  ShardIndex index_;

  std::deque<Queued> queue_;
  size_t taken_from_front_ = 0;
  Bytes slice_;
  uint64_t offset_ = 0;
  bool finishing_ = false, index_sent_ = false;

  const size_t window_slices_;
  double bytes_per_second_;
  Duration next_send_{};
  bool sleeping_ = false;
};

}  // namespace halo
