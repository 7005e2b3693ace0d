// Copies one shard for a transfer, in a node or in the client.
//
// Each entry is compared with its checksum, decompressed and digested while it is being written. The copy
// gets its index, without which it is no shard, only after every entry has passed.
#pragma once

#include "checkpoint/transfer/entry_sinks.hpp"
#include "checkpoint/transfer/entry_sources.hpp"

namespace halo {

class ShardCopy : public StoreOperation {
 public:
  /// What a request cannot carry.
  struct Means {
    ModelPtr model;
    SharedFiles* files = nullptr;
    MakeConverter make_converter;
    NextEntry next_entry;  ///< if given, it is the source
  };

  /// `done` gets DONE; MISSING if the source is at fault; or REFUSED.
  ShardCopy(Calls& calls, const std::string& name, const checkpoint_wire::Transfer& order, Means means,
            CheckpointStore::Done<checkpoint_wire::Reply> done);

  uint64_t copied_bytes() const { return copied_bytes_; }

 private:
  void open_sink(const checkpoint_wire::Transfer& order, const Means& means);
  void open_source(const checkpoint_wire::Transfer& order, Means means);
  void take(StoredEntry entry, std::function<void()> freed);
  void source_ended(const RestoreResult& result);
  void finish_if_checked();
  void end(checkpoint_wire::Reply::Status status, const std::string& reason);

  Shard shard_;
  ModelPtr model_;
  PlotIds refused_ids_;
  CheckpointStore::Done<checkpoint_wire::Reply> done_;
  std::unique_ptr<EntrySink> sink_;
  CheckpointStore::JobPtr source_;

  ShardIndex index_;  ///< of the entries so far
  size_t unchecked_ = 0;
  bool has_all_ = false;
  uint64_t copied_bytes_ = 0;
  Digest digest_;
  checkpoint_wire::Reply reply_;
};

}  // namespace halo
