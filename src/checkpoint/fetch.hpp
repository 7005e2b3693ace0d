// Reads entries of pieces from whichever holders can give them, many at once and within a bound on memory.
// Of the holders that answer it asks the nearest, and among equals the one that has the least to do for it.
// What is damaged in every copy is put together from them all, if it can be (splice.hpp).
#pragma once

#include <list>
#include <map>
#include <set>

#include "checkpoint/calls.hpp"

namespace halo {

class Fetch : public VaultJob {
 public:
  enum class Want : uint8_t {
    content,  ///< delivers parcels or blobs
    stored,   ///< delivers entries as they are on disk
    digest,   ///< delivers nothing: checks every byte, and with a model counts and digests

  };
  struct Item {
    size_t number = 0;  ///< in its piece
    IndexEntry entry;
    Bytes bytes;
  };
  struct Order {
    std::vector<Piece> pieces;
    HoldersPtr holders;
    Want want = Want::content;
    std::optional<std::vector<Box>> region;  ///< if not given, everything
    ModelPtr model;                          ///< only for Want::digest
    std::function<void(Item item, std::function<void()> freed)> deliver;
    std::function<Thinning()> thinning;  ///< see RestoreOrder; needs a region
  };
  struct Result : RestoreResult {
    uint64_t agents = 0;
    Digest digest;
  };

  Fetch(Calls& calls, Order order, Vault::Done<Result> done);

  /// May add holders to the pieces, and to the list.
  using Relocate = std::function<void(std::span<Piece> pieces, HoldersPtr& holders)>;
  /// Is called before a piece is given up, since its copies may have moved. Only for a client: it may block.
  void set_relocate(Relocate relocate) { relocate_ = std::move(relocate); }

 private:
  /// A piece whose index has been asked for.
  struct Open {
    const Piece* piece = nullptr;
    std::vector<IndexEntry> entries;
    bool indexed = false;
    size_t next = 0;           ///< the first entry not yet asked for
    uint64_t next_offset = 0;  ///< and where it is
  };
  /// One request: for entries that lie side by side, or for the index if there are none.
  struct Batch {
    std::shared_ptr<Open> from;
    size_t first = 0, count = 0;
    uint64_t offset = 0;
    std::set<std::string> unfit;  ///< holders whose copy of this is damaged or missing
    bool is_spliced = false;

    std::span<const IndexEntry> entries() const { return std::span(from->entries).subspan(first, count); }
  };
  struct Standing {
    int strikes = 0;  ///< times that it fell silent
    size_t unanswered = 0;
  };

  uint64_t breadth() const;
  void pump();
  void open_pieces();
  std::optional<Batch> next_batch(const std::shared_ptr<Open>& open);
  Box wanted_part(const Box& box) const;
  bool wanted(const Box& box) const { return !order_.region || !wanted_part(box).empty(); }

  void ask(Batch batch);
  const Holder* choose_holder(const Batch& batch);
  bool awaits_holder(const Batch& batch);
  vault_wire::Request request_for(const Batch& batch, const Holder& holder) const;
  void take_index(Batch batch, const std::string& holder, ByteView tail);
  void take_entries(Batch batch, const std::string& holder, vault_wire::Reply reply, Bytes payload);
  void hand_over(Item item);
  void release(const IndexEntry& entry);

  void retry_elsewhere(Batch batch, const std::string& holder, CopyFault::Kind kind);
  void gather_versions(Batch batch, std::vector<std::string> holders, std::vector<Bytes> versions);
  void splice(Batch batch, std::vector<Bytes> versions);
  void note(const CopyFault& fault);
  void fail(const Batch& batch);

  Order order_;
  Vault::Done<Result> done_;
  Relocate relocate_;
  const Holder* self_;  ///< null in a client
  Result result_;
  size_t next_piece_ = 0;
  std::list<std::shared_ptr<Open>> open_;  ///< takes turns
  std::map<std::string, Standing> standing_;
  std::optional<Duration> awaiting_since_;           ///< a silent holder, with nothing from any other since
  uint64_t held_bytes_ = 0;                          ///< of entries that are asked for and not yet freed
  uint64_t answered_bytes_ = 0, arrived_bytes_ = 0;  ///< of the entries so far: whole, and as they came
};

}  // namespace halo
