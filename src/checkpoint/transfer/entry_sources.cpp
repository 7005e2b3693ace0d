#include "checkpoint/transfer/entry_sources.hpp"

#include "checkpoint/fetch.hpp"

namespace halo {
namespace {

/// Has one read under way while the window has room.
class WindowedSource : public StoreOperation {
 protected:
  WindowedSource(Calls& calls, EntryReceiver receiver)
      : StoreOperationOf(calls), receiver_(std::move(receiver)) {}

  /// Ends by calling `read_on` or `end`.
  virtual void read_some() = 0;

  uint64_t window_bytes() const { return calls_.settings().window_slices * calls_.settings().slice_bytes; }

  void read_on() {
    awaits_room_ = held_bytes_ >= window_bytes();
    if (!awaits_room_) tell([this] { read_some(); });
  }

  void deliver(StoredEntry entry) {
    const size_t bytes = entry.bytes.size() + sizeof(IndexEntry);
    held_bytes_ += bytes;
    std::function<void()> freed = lifetime_.guard([this, bytes] {
      held_bytes_ -= bytes;
      if (awaits_room_) read_on();
    });
    tell(receiver_.deliver, std::move(entry), std::move(freed));
  }

  void end(std::string failure) { tell(receiver_.done, RestoreResult{.failure = std::move(failure)}); }

 private:
  EntryReceiver receiver_;
  uint64_t held_bytes_ = 0;
  bool awaits_room_ = false;
};

class FileSource final : public WindowedSource {
 public:
  FileSource(Calls& calls, Shard shard, SharedFiles& files, std::string path, EntryReceiver receiver)
      : WindowedSource(calls, std::move(receiver)),
        shard_(std::move(shard)),
        files_(files),
        path_(std::move(path)) {
    read_last(ShardIndex::trailer_bytes, [this](ByteView trailer) {
      read_last(ShardIndex::tail_bytes(trailer, shard_.bytes), [this](ByteView tail) {
        index_ = ShardIndex::parse(tail);
        if (index_.index_checksum() != shard_.index_checksum) throw Corrupt("it is another shard");
        read_on();
      });
    });
  }

 private:
  /// May throw Corrupt.
  using Take = std::function<void(ByteView)>;

  void read(uint64_t offset, uint64_t count, Take take) {
    files_.read(path_, offset, count,
                lifetime_.guard([this, take = std::move(take)](std::error_code error, const Bytes& bytes) {
                  try {
                    if (error) throw Corrupt(error.message());
                    take(bytes);
                  } catch (const Corrupt&) {
                    end("cannot read a sound copy of " + shard_.name);
                  }
                }));
  }

  void read_last(uint64_t count, Take take) {
    read(shard_.bytes - std::min(shard_.bytes, count), count, std::move(take));
  }

  void read_some() override {
    if (next_entry_ == index_.entries.size()) return end("");
    const size_t first = next_entry_;
    const uint64_t offset = next_offset_;
    while (next_entry_ < index_.entries.size() && next_offset_ - offset < window_bytes() / 2)
      next_offset_ += index_.entries[next_entry_++].stored_bytes;
    read(offset, next_offset_ - offset, [this, first](ByteView bytes) {
      Reader in(bytes);
      for (const IndexEntry& entry : std::span(index_.entries).subspan(first, next_entry_ - first))
        deliver({entry, Bytes(in.take(entry.stored_bytes))});
      read_on();
    });
  }

  const Shard shard_;
  SharedFiles& files_;
  const std::string path_;
  ShardIndex index_;
  size_t next_entry_ = 0;
  uint64_t next_offset_ = 0;
};

class FunctionSource final : public WindowedSource {
 public:
  FunctionSource(Calls& calls, NextEntry next, EntryReceiver receiver)
      : WindowedSource(calls, std::move(receiver)), next_(std::move(next)) {
    read_on();
  }

 private:
  void read_some() override {
    std::optional<StoredEntry> entry;
    try {
      entry = next_();
    } catch (const std::runtime_error& error) {
      return end(error.what());
    }
    if (!entry) return end("");
    deliver(std::move(*entry));
    read_on();
  }

  NextEntry next_;
};

}  // namespace

CheckpointStore::JobPtr read_from_replicas(Calls& calls, const Shard& shard, ReplicasPtr replicas,
                                           EntryReceiver receiver) {
  return std::make_unique<Fetch>(calls,
                                 Fetch::Order{.shards = {shard},
                                              .replicas = std::move(replicas),
                                              .want = Fetch::Want::stored,
                                              .deliver = std::move(receiver.deliver)},
                                 std::move(receiver.done));
}

CheckpointStore::JobPtr read_from_file(Calls& calls, const Shard& shard, SharedFiles& files, std::string path,
                                       EntryReceiver receiver) {
  return std::make_unique<FileSource>(calls, shard, files, std::move(path), std::move(receiver));
}

CheckpointStore::JobPtr read_from_function(Calls& calls, NextEntry next, EntryReceiver receiver) {
  return std::make_unique<FunctionSource>(calls, std::move(next), std::move(receiver));
}

}  // namespace halo
