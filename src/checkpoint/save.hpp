// Saves one node's chunks as they come, or one blob, within a bound on memory.
//
// Chunks are dealt to a few shards, which travel side by side, each to replicas of its own, and a faster
// replica gets more. There are two routes:
//   direct    To all replicas at once. It is paced if the whole save fits the bound, since then nobody waits.
//   by disk   Only to this node's disk, at full speed, so that steps wait for no network. The other replicas
//             then copy the shards from there, at a pace. It is for a larger save that is not hurried.
// If the disk fails on the second route, the chunks are gone and the save fails. Later ones go direct, until
// the disk has taken a shard again, and gives shards back.
#pragma once

#include "checkpoint/repair.hpp"
#include "checkpoint/upload.hpp"

namespace halo {

/// What all saves of one checkpoint store know of its disk.
struct OwnDisk {
  const Disk* disk = nullptr;  ///< null in a client
  bool has_failed = false;     ///< to take the last shard that it was given
  std::function<DiskHealth()> health = {};
};

class Save : public StoreOperationOf<CheckpointStore::Saving> {
 public:
  /// Takes the order's chunks as the whole save, if it `is_whole`. With no model, the only one is a blob.
  Save(Calls& calls, OwnDisk& own_disk, SaveOrder order, bool is_whole,
       CheckpointStore::Done<SaveResult> done);

  void add(CompressedChunk chunk, std::function<void()> freed) override;
  void place_as(const SaveOrder& order) override;
  void finish() override;
  void hurry() override;
  bool is_busy() const override { return finished_ || (!uploads_.empty() && held_bytes_ != 0); }

 private:
  struct Held {
    StoredEntry entry;
    std::function<void()> freed;
  };
  struct Stream {
    std::unique_ptr<Upload> upload;
    std::string replica;  ///< its last; empty if the places were chosen by room, for shards of one size
    uint64_t bytes = 0;
  };

  void prepare(std::vector<Bytes> chunks);
  void prepare_blob(Bytes content);
  void hold(StoredEntry entry, std::function<void()> freed);
  void begin();
  uint64_t expected_bytes() const;
  bool goes_by_disk(uint64_t bytes) const;
  double bytes_per_second(uint64_t bytes) const;
  Replicas choose_targets(Shard shard, uint32_t index) const;
  void deal(Held held);
  void uploaded(size_t index, const Upload::Result& result);
  void top_up();
  void end(std::string failure);

  OwnDisk& own_disk_;
  SaveOrder order_;
  CheckpointStore::Done<SaveResult> done_;
  Manifest part_;
  std::vector<Held> early_;  ///< until the uploads begin
  uint64_t held_bytes_ = 0;  ///< that are not yet freed
  std::vector<Stream> uploads_;
  std::map<std::string, uint64_t> waiting_bytes_;  ///< of those, by Stream::replica
  size_t uploads_done_ = 0;
  std::vector<std::string> failed_replicas_;
  std::unique_ptr<Repair> repair_;
  bool hurried_ = false, finished_ = false;
};

}  // namespace halo
