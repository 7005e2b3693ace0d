// Reads entries of shards from whichever replicas can give them, many at once and within a bound on memory.
// Of the replicas that answer it asks the nearest, and among equals the one that has the least to do for it.
// What is damaged in every copy is put together from them all, if it can be (splice.hpp).
// Stored entries, and all that a client reads, are delivered in an order that depends on no timing, unless
// they are thinned. So an export that is repeated has the same bytes.
#pragma once

#include <list>
#include <map>
#include <set>

#include "checkpoint/calls.hpp"

namespace halo {

class Fetch : public StoreOperation {
 public:
  enum class Want : uint8_t {
    content,  ///< delivers chunks or blobs
    stored,   ///< delivers entries as they are on disk
    digest,   ///< delivers nothing: checks every byte, and with a model counts and digests

  };
  /// With Want::content, its bytes are the plain ones.
  using Item = StoredEntry;
  struct Order {
    std::vector<Shard> shards;
    ReplicasPtr replicas;
    Want want = Want::content;
    std::optional<std::vector<Box>> region;  ///< if not given, everything
    ModelPtr model;                          ///< for Want::digest and thinning; replicas are sent its schema
    std::function<void(Item item, std::function<void()> freed)> deliver;
    std::function<Thinning()> thinning;  ///< see RestoreOrder; needs a region
  };
  struct Result : RestoreResult {
    uint64_t agents = 0;
    Digest digest;
  };

  Fetch(Calls& calls, Order order, CheckpointStore::Done<Result> done);

  /// May add replicas to the shards, and to the list.
  using Relocate = std::function<void(std::span<Shard> shards, ReplicasPtr& replicas)>;
  /// Is called before a shard is given up, since its copies may have moved. Only for a client: it may block.
  void set_relocate(Relocate relocate) { relocate_ = std::move(relocate); }

 private:
  /// A shard whose index has been asked for.
  struct Open {
    const Shard* shard = nullptr;
    std::vector<IndexEntry> entries;
    bool indexed = false;
    size_t next = 0;           ///< the first entry not yet asked for
    uint64_t next_offset = 0;  ///< and where it is
  };
  /// One request: for entries that lie side by side, or for the index if there are none.
  struct Batch {
    std::shared_ptr<Open> from;
    size_t first = 0, count = 0;
    uint64_t first_serial = 0;  ///< counts the entries of all shards, as they were first asked for
    uint64_t offset = 0;
    std::set<std::string> unfit;  ///< replicas whose copy of this is damaged or missing
    bool is_spliced = false;

    std::span<const IndexEntry> entries() const { return std::span(from->entries).subspan(first, count); }
  };
  struct Standing {
    int strikes = 0;  ///< times that it fell silent
    size_t unanswered = 0;
    bool has_schema = false;
  };

  uint64_t breadth() const;
  void pump();
  void open_shards();
  std::optional<Batch> next_batch(const std::shared_ptr<Open>& open);
  Box wanted_part(const Box& box) const;
  bool wanted(const Box& box) const { return !order_.region || !wanted_part(box).empty(); }

  void ask(Batch batch);
  const Replica* choose_replica(const Batch& batch);
  bool awaits_replica(const Batch& batch);
  checkpoint_wire::Request request_for(const Batch& batch, const Replica& replica) const;
  void take_index(Batch batch, const std::string& replica, ByteView tail);
  void take_entries(Batch batch, const std::string& replica, checkpoint_wire::Reply reply, Bytes payload);
  bool keeps_order() const;
  void take_item(uint64_t serial, Item item);
  void hand_over(Item item);
  void release(const IndexEntry& entry);

  void retry_elsewhere(Batch batch, const std::string& replica, CopyFault::Kind kind);
  void gather_versions(Batch batch, std::vector<std::string> replicas, std::vector<Bytes> versions);
  void splice(Batch batch, std::vector<Bytes> versions);
  void note(const CopyFault& fault);
  void fail(const Batch& batch);

  Order order_;
  CheckpointStore::Done<Result> done_;
  Relocate relocate_;
  std::string schema_;
  const Replica* self_;  ///< null in a client
  Result result_;
  size_t next_shard_ = 0;
  uint64_t asked_entries_ = 0, next_serial_ = 0;
  std::map<uint64_t, Item> early_;         ///< by serial
  std::list<std::shared_ptr<Open>> open_;  ///< takes turns
  std::map<std::string, Standing> standing_;
  Duration last_silence_{};  ///< if the last call timed out: that counts towards the time to return
  std::optional<Duration> awaiting_since_;           ///< a silent replica, with nothing from any other since
  uint64_t held_bytes_ = 0;                          ///< of entries that are asked for and not yet freed
  uint64_t answered_bytes_ = 0, arrived_bytes_ = 0;  ///< of the entries so far: whole, and as they came
};

}  // namespace halo
