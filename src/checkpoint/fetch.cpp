#include "checkpoint/fetch.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/splice.hpp"

namespace halo {
namespace {

using vault_wire::Reply;

constexpr size_t most_open_pieces = 16;
/// Reading draws on several holders at once.
constexpr size_t windows = 6;
constexpr size_t most_batch_entries = 1024;
/// A connection may have broken only because its peer restarted, so a holder gets a second chance.
constexpr int most_strikes = 2;
constexpr Duration pause_for_return = std::chrono::milliseconds(500);

/// Never 0, so that no bytes are held only when no entry is.
uint64_t weight_of(const IndexEntry& entry) { return entry.plain_bytes + sizeof entry; }

/// From 0 for the node itself, by way of its machine and its rack, to 3. `self` may be null.
int distance(const Holder* self, const Holder& other) {
  if (self == nullptr) return 3;
  if (other.name == self->name) return 0;
  if (!self->machine.empty() && other.machine == self->machine) return 1;
  return !self->rack.empty() && other.rack == self->rack ? 2 : 3;
}

/// A clipped parcel travels uncompressed, so a large part of one has more bytes than all of it as it is
/// stored.
bool is_shorter_whole(const IndexEntry& entry, const Box& part) {
  return entry.stored_bytes < volume(part) / volume(entry.box) * entry.plain_bytes;
}

struct Opened {
  std::vector<Bytes> items;
  uint64_t agents = 0;
  Digest digest;
};

/// Cuts a reply's payload into its items, in the form that is wanted. Throws Corrupt.
Opened open_reply(const Reply& reply, Bytes payload, Fetch::Want want, const ModelPtr& model) {
  Opened opened{.agents = reply.agents(), .digest = from_wire(reply.digest())};
  if (reply.items_size() == 1 && reply.items(0).stored_bytes() == payload.size()) {
    opened.items.push_back(std::move(payload));
  } else {
    Reader in(payload);
    for (const Reply::Item& item : reply.items()) opened.items.emplace_back(in.take(item.stored_bytes()));
  }
  if (want == Fetch::Want::stored) return opened;
  for (int index = 0; index < reply.items_size(); ++index) {
    Bytes& item = opened.items[index];
    item = to_plain(std::move(item), reply.items(index).plain_bytes());
    if (want != Fetch::Want::digest || !model || item.empty()) continue;
    const ParcelView parcel = unpack(model->world, item);
    opened.agents += parcel.agents();
    opened.digest += digest_of(model->world, parcel);
    item = {};
  }
  return opened;
}

}  // namespace

Fetch::Fetch(Calls& calls, Order order, Vault::Done<Result> done)
    : VaultJobOf(calls),
      order_(std::move(order)),
      done_(std::move(done)),
      self_(find_holder(*order_.holders, calls.settings().name)) {
  pump();
}

/// How many times more pieces and entries than usual may be under way. Thinned entries take little room, so
/// all holders can work at once, on about as much each as in a restore from a few.
uint64_t Fetch::breadth() const {
  if (!order_.thinning) return 1;
  const uint64_t most = std::min(order_.pieces.size(), order_.holders->size()) / windows + 1;
  return std::clamp<uint64_t>(answered_bytes_ / (arrived_bytes_ + calls_.settings().chunk_bytes), 1, most);
}

void Fetch::pump() {
  // A holder may be copying several pieces, each from one other.
  const uint64_t open_windows = order_.want == Want::stored ? 1 : breadth() * windows;
  const uint64_t window_bytes =
      open_windows * calls_.settings().window_chunks * calls_.settings().chunk_bytes;
  for (open_pieces(); done_ && held_bytes_ < window_bytes; open_pieces()) {
    const auto ready = std::ranges::find_if(open_, [](const auto& open) { return open->indexed; });
    if (ready == open_.end()) break;
    if (std::optional<Batch> batch = next_batch(*ready)) {
      open_.splice(open_.end(), open_, ready);
      ask(std::move(*batch));
    } else {
      open_.erase(ready);
    }
  }
  if (done_ && open_.empty() && held_bytes_ == 0) tell(std::exchange(done_, nullptr), result_);
}

void Fetch::open_pieces() {
  while (done_ && open_.size() < breadth() * most_open_pieces && next_piece_ < order_.pieces.size()) {
    const Piece& piece = order_.pieces[next_piece_++];
    if (wanted(piece.box)) ask({.from = open_.emplace_back(std::make_shared<Open>(Open{&piece}))});
  }
}

std::optional<Fetch::Batch> Fetch::next_batch(const std::shared_ptr<Open>& open) {
  Batch batch{.from = open};
  uint64_t bytes = 0;
  for (; open->next < open->entries.size(); open->next_offset += open->entries[open->next++].stored_bytes) {
    const IndexEntry& entry = open->entries[open->next];
    const bool full =
        bytes + weight_of(entry) > calls_.settings().chunk_bytes || batch.count == most_batch_entries;
    if (batch.count != 0 && (full || !wanted(entry.box))) break;
    if (!wanted(entry.box)) continue;
    if (batch.count++ == 0) {
      batch.first = open->next;
      batch.offset = open->next_offset;
    }
    bytes += weight_of(entry);
  }
  held_bytes_ += bytes;
  return batch.count == 0 ? std::nullopt : std::optional(batch);
}

Box Fetch::wanted_part(const Box& box) const {
  Box part;
  for (const Box& ours : *order_.region) part = hull(part, intersection(ours, box));
  return part;
}

void Fetch::ask(Batch batch) {
  if (!done_) return;
  const Holder* holder = choose_holder(batch);
  if (holder == nullptr) {
    if (awaits_holder(batch)) return;
    if (batch.count > 1 || batch.unfit.size() < 2 || std::exchange(batch.is_spliced, true))
      return fail(batch);
    return gather_versions(batch, {batch.unfit.begin(), batch.unfit.end()}, {});
  }
  Standing& standing = standing_[holder->name];
  ++standing.unanswered;
  auto answer = [this, batch, &standing, name = holder->name, strikes = standing.strikes](
                    Reply reply, Bytes payload) mutable {
    --standing.unanswered;
    switch (reply.status()) {
      case Reply::DONE:
        awaiting_since_.reset();
        if (batch.count == 0) return take_index(std::move(batch), name, payload);
        return take_entries(std::move(batch), name, std::move(reply), std::move(payload));
      case Reply::MISSING:
        return retry_elsewhere(std::move(batch), name, CopyFault::Kind::missing);
      case Reply::DAMAGED:
        return retry_elsewhere(std::move(batch), name, CopyFault::Kind::damaged);
      default:
        standing.strikes = std::max(standing.strikes, strikes + 1);
        return ask(std::move(batch));
    }
  };
  calls_.call(*holder, request_for(batch, *holder), {}, lifetime_.guard(std::move(answer)),
              /*last_resort=*/standing.strikes == most_strikes - 1);
}

const Holder* Fetch::choose_holder(const Batch& batch) {
  const Holder* best = nullptr;
  std::tuple<int, int, size_t> best_cost{most_strikes, 0, 0};
  for (const std::string& name : batch.from->piece->holders) {
    const Holder* holder = find_holder(*order_.holders, name);
    if (holder == nullptr || batch.unfit.contains(name)) continue;
    const Standing& standing = standing_[name];
    const std::tuple cost{standing.strikes, distance(self_, *holder), standing.unanswered};
    if (cost < best_cost) std::tie(best, best_cost) = std::pair(holder, cost);
  }
  return best;
}

/// If a silent holder still has time to return, gives it another chance in a moment.
bool Fetch::awaits_holder(const Batch& batch) {
  std::vector<Standing*> awaited;
  for (const std::string& name : batch.from->piece->holders) {
    if (standing_.contains(name) && !batch.unfit.contains(name)) awaited.push_back(&standing_[name]);
  }
  if (awaited.empty()) return false;
  if (!awaiting_since_) awaiting_since_ = calls_.loop().now();
  if (calls_.loop().now() - *awaiting_since_ >= calls_.settings().time_to_return) return false;
  calls_.loop().after(pause_for_return, lifetime_.guard([this, batch, awaited] {
    for (Standing* standing : awaited) standing->strikes = std::min(standing->strikes, most_strikes - 1);
    ask(batch);
  }));
  return true;
}

vault_wire::Request Fetch::request_for(const Batch& batch, const Holder& holder) const {
  const Piece& piece = *batch.from->piece;
  vault_wire::Request request;
  request.set_piece(piece.name);
  if (batch.count == 0) {
    request.mutable_read_index()->set_bytes(piece.bytes);
    request.mutable_read_index()->set_seal(piece.seal);
    return request;
  }
  vault_wire::Read& read = *request.mutable_read();
  read.set_offset(batch.offset);
  if (order_.want == Want::digest)
    read.set_want(order_.model ? vault_wire::Read::DIGEST : vault_wire::Read::NOTHING);
  if (order_.thinning) *read.mutable_thinning() = vault_wire::to_wire(order_.thinning());
  const bool may_clip = order_.region && holder.name != calls_.settings().name;
  for (const IndexEntry& entry : batch.entries()) {
    vault_wire::Read::Entry& asked = *read.add_entries();
    asked.set_stored_bytes(entry.stored_bytes);
    asked.set_plain_bytes(entry.plain_bytes);
    asked.set_checksum(entry.checksum);
    const Box part = may_clip ? wanted_part(entry.box) : entry.box;
    if (part != entry.box && !is_shorter_whole(entry, part))
      *asked.mutable_clip() = vault_wire::to_wire(part);
  }
  return request;
}

void Fetch::take_index(Batch batch, const std::string& holder, ByteView tail) {
  Open& open = *batch.from;
  try {
    PieceIndex index = PieceIndex::parse(tail);
    if (index.seal() != open.piece->seal) throw Corrupt("the index is another piece's");
    open.entries = std::move(index.entries);
  } catch (const Corrupt&) {
    return retry_elsewhere(std::move(batch), holder, CopyFault::Kind::damaged);
  }
  open.indexed = true;
  pump();
}

void Fetch::take_entries(Batch batch, const std::string& holder, Reply reply, Bytes payload) {
  (holder == calls_.settings().name ? result_.own_bytes : result_.fetched_bytes) += payload.size();
  uint64_t bytes = 0;
  for (const IndexEntry& entry : batch.entries()) bytes += weight_of(entry);
  auto work = [reply = std::move(reply), payload = std::move(payload), want = order_.want,
               model = order_.model]() mutable { return open_reply(reply, std::move(payload), want, model); };
  auto done = [this, batch = std::move(batch), holder](std::optional<Opened> opened) {
    if (!opened || opened->items.size() != batch.count) {
      return retry_elsewhere(batch, holder, CopyFault::Kind::damaged);
    }
    result_.agents += opened->agents;
    result_.digest += opened->digest;
    for (size_t index = 0; index < batch.count; ++index) {
      hand_over({batch.first + index, batch.entries()[index], std::move(opened->items[index])});
    }
  };
  in_background(calls_, bytes, std::move(work), lifetime_.guard(std::move(done)));
}

void Fetch::hand_over(Item item) {
  answered_bytes_ += item.entry.plain_bytes;
  arrived_bytes_ += item.bytes.size();
  const bool clipped_away = order_.region && item.bytes.empty();
  if (!done_ || !order_.deliver || clipped_away) return release(item.entry);
  std::function<void()> freed = lifetime_.guard([this, entry = item.entry] { release(entry); });
  tell(order_.deliver, std::move(item), std::move(freed));
}

void Fetch::release(const IndexEntry& entry) {
  held_bytes_ -= weight_of(entry);
  pump();
}

void Fetch::retry_elsewhere(Batch batch, const std::string& holder, CopyFault::Kind kind) {
  note({batch.from->piece->name, holder, kind});
  if (kind == CopyFault::Kind::missing || batch.count <= 1) {
    batch.unfit.insert(holder);
    return ask(std::move(batch));
  }
  // Each copy may be damaged in a different entry.
  Batch single = batch;
  single.count = 1;
  for (const IndexEntry& entry : batch.entries()) {
    ask(single);
    ++single.first;
    single.offset += entry.stored_bytes;
  }
}

/// Asks each of the holders for what it has in the place of the batch's one entry, or of the index.
void Fetch::gather_versions(Batch batch, std::vector<std::string> holders, std::vector<Bytes> versions) {
  if (!done_) return;
  if (holders.empty()) return splice(std::move(batch), std::move(versions));
  const Piece& piece = *batch.from->piece;
  const auto bytes =
      static_cast<uint32_t>(batch.count == 0 ? bytes_around_index(piece) : batch.entries()[0].stored_bytes);
  vault_wire::Request request;
  request.set_piece(piece.name);
  vault_wire::Read& read = *request.mutable_read();
  read.set_want(vault_wire::Read::UNCHECKED);
  read.set_offset(batch.count == 0 ? piece.bytes - bytes : batch.offset);
  vault_wire::Read::Entry& asked = *read.add_entries();
  asked.set_stored_bytes(bytes);
  asked.set_plain_bytes(batch.count == 0 ? bytes : batch.entries()[0].plain_bytes);
  const Holder& holder = *find_holder(*order_.holders, holders.back());
  auto answer = [this, batch = std::move(batch), holders = std::move(holders),
                 versions = std::move(versions)](const Reply& reply, Bytes payload) mutable {
    if (reply.status() == Reply::DONE) versions.push_back(std::move(payload));
    if (reply.status() == Reply::SILENT || reply.status() == Reply::REFUSED)
      batch.unfit.erase(holders.back());
    holders.pop_back();
    gather_versions(std::move(batch), std::move(holders), std::move(versions));
  };
  calls_.call(holder, std::move(request), {}, lifetime_.guard(std::move(answer)));
}

void Fetch::splice(Batch batch, std::vector<Bytes> versions) {
  if (versions.size() < 2) return fail(batch);
  const std::optional<IndexEntry> entry = batch.count == 0 ? std::nullopt : std::optional(batch.entries()[0]);
  const size_t bytes = versions.front().size();
  auto work = [piece = *batch.from->piece, entry, offset = batch.offset, versions = std::move(versions)] {
    if (entry) {
      if (std::optional<Bytes> stored = splice_entry(*entry, offset, versions)) return std::move(*stored);
    } else if (const std::optional<PieceIndex> index = splice_index(piece, versions)) {
      return index->serialise();
    }
    throw Corrupt("the copies are damaged in the same place");
  };
  auto done = [this, entry, batch = std::move(batch)](std::optional<Bytes> sound) {
    if (!done_) return;
    if (!sound) return fail(batch);
    const std::string& holder = *batch.unfit.begin();
    if (!entry) return take_index(batch, holder, *sound);
    Reply reply;
    Reply::Item& item = *reply.add_items();
    item.set_stored_bytes(entry->stored_bytes);
    item.set_plain_bytes(entry->plain_bytes);
    take_entries(batch, holder, std::move(reply), std::move(*sound));
  };
  in_background(calls_, bytes, std::move(work), lifetime_.guard(std::move(done)));
}

void Fetch::note(const CopyFault& fault) {
  const auto same_copy = [&](const CopyFault& known) {
    return known.piece == fault.piece && known.holder == fault.holder;
  };
  if (std::ranges::none_of(result_.faults, same_copy)) result_.faults.push_back(fault);
}

void Fetch::fail(const Batch& batch) {
  if (relocate_) {
    const size_t known = batch.from->piece->holders.size();
    relocate_(order_.pieces, order_.holders);
    awaiting_since_.reset();
    if (batch.from->piece->holders.size() > known) return ask(batch);
  }
  const Piece& piece = *batch.from->piece;
  result_.lost = true;
  for (const std::string& name : piece.holders) {
    if (batch.unfit.contains(name)) continue;
    note({piece.name, name, CopyFault::Kind::silent});
    result_.lost = false;
  }
  result_.failure = fmt::format(
      "no {} of {}", result_.lost ? "sound copy is left" : "holder answers that may have a sound copy",
      piece.name);
  tell(std::exchange(done_, nullptr), result_);
}

}  // namespace halo
