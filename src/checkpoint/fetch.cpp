#include "checkpoint/fetch.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/splice.hpp"
#include "model/schema.hpp"

namespace halo {
namespace {

using checkpoint_wire::Reply;

constexpr size_t most_open_shards = 16;
/// Reading draws on several replicas at once.
constexpr size_t windows = 6;
constexpr size_t most_batch_entries = 1024, most_slices_unpacked = 6;
/// A connection may have broken only because its peer restarted, so a replica gets a second chance.
constexpr int most_strikes = 2;
constexpr Duration pause_for_return = std::chrono::milliseconds(500);

/// Never 0, so that no bytes are held only when no entry is.
uint64_t weight_of(const IndexEntry& entry) { return entry.plain_bytes + sizeof entry; }

/// From 0 for the node itself, by way of its machine and its rack, to 3. `self` may be null.
int distance(const Replica* self, const Replica& other) {
  if (self == nullptr) return 3;
  if (other.name == self->name) return 0;
  if (!self->machine.empty() && other.machine == self->machine) return 1;
  return !self->rack.empty() && other.rack == self->rack ? 2 : 3;
}

/// A clipped chunk travels uncompressed, so a large part of one has more bytes than all of it as it is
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
    const ChunkView chunk = unpack(model->world, item);
    opened.agents += chunk.agents();
    opened.digest += digest_of(model->world, chunk);
    item = {};
  }
  return opened;
}

}  // namespace

Fetch::Fetch(Calls& calls, Order order, CheckpointStore::Done<Result> done)
    : StoreOperationOf(calls),
      order_(std::move(order)),
      done_(std::move(done)),
      schema_(order_.model ? schema_of(*order_.model).SerializeAsString() : ""),
      self_(find_replica(*order_.replicas, calls.settings().name)) {
  pump();
}

/// How many times more shards and entries than usual may be under way. Thinned entries take little room, so
/// all replicas can work at once, on about as much each as in a restore from a few.
uint64_t Fetch::breadth() const {
  if (!order_.thinning) return 1;
  const uint64_t most = std::min(order_.shards.size(), order_.replicas->size()) / windows + 1;
  return std::clamp<uint64_t>(answered_bytes_ / (arrived_bytes_ + calls_.settings().slice_bytes), 1, most);
}

void Fetch::pump() {
  // A replica may be copying several shards, each from one other.
  // Each thread needs a window. A node can spare the memory for that only while it restores its region.
  const size_t threads =
      calls_.settings().name.empty() || order_.region ? calls_.loop().background_threads() : 1;
  const uint64_t open_windows = order_.want == Want::stored ? 1 : std::max(breadth() * windows, threads);
  const uint64_t window_bytes =
      open_windows * calls_.settings().window_slices * calls_.settings().slice_bytes;
  for (open_shards(); done_ && held_bytes_ < window_bytes; open_shards()) {
    const auto ready = std::ranges::find_if(open_, [](const auto& open) { return open->indexed; });
    if (ready == open_.end() || (keeps_order() && ready != open_.begin())) break;
    if (std::optional<Batch> batch = next_batch(*ready)) {
      open_.splice(open_.end(), open_, ready);
      ask(std::move(*batch));
    } else {
      open_.erase(ready);
    }
  }
  if (done_ && open_.empty() && held_bytes_ == 0) tell(std::exchange(done_, nullptr), result_);
}

void Fetch::open_shards() {
  while (done_ && open_.size() < breadth() * most_open_shards && next_shard_ < order_.shards.size()) {
    const Shard& shard = order_.shards[next_shard_++];
    if (wanted(shard.box)) ask({.from = open_.emplace_back(std::make_shared<Open>(Open{&shard}))});
  }
}

std::optional<Fetch::Batch> Fetch::next_batch(const std::shared_ptr<Open>& open) {
  Batch batch{.from = open, .first_serial = asked_entries_};
  const size_t slice_bytes = calls_.settings().slice_bytes;
  const bool restores_region = order_.region && !calls_.settings().name.empty();
  uint64_t bytes = 0;
  for (; open->next < open->entries.size(); open->next_offset += open->entries[open->next++].stored_bytes) {
    const IndexEntry& entry = open->entries[open->next];
    // A disk serves a short read through the page cache, and a very short one alone. So a node that restores
    // its region, and has the memory for it, asks for at least a slice as it is stored.
    const bool full = restores_region ? open->next_offset - batch.offset >= slice_bytes ||
                                            bytes >= most_slices_unpacked * slice_bytes
                                      : bytes + weight_of(entry) > slice_bytes;
    if (batch.count != 0 && (full || batch.count == most_batch_entries || !wanted(entry.box))) break;
    if (!wanted(entry.box)) continue;
    if (batch.count++ == 0) {
      batch.first = open->next;
      batch.offset = open->next_offset;
    }
    bytes += weight_of(entry);
  }
  held_bytes_ += bytes;
  asked_entries_ += batch.count;
  return batch.count == 0 ? std::nullopt : std::optional(batch);
}

Box Fetch::wanted_part(const Box& box) const {
  Box part;
  for (const Box& ours : *order_.region) part = hull(part, intersection(ours, box));
  return part;
}

void Fetch::ask(Batch batch) {
  if (!done_) return;
  const Replica* replica = choose_replica(batch);
  if (replica == nullptr) {
    if (awaits_replica(batch)) return;
    if (batch.count > 1 || batch.unfit.size() < 2 || std::exchange(batch.is_spliced, true))
      return fail(batch);
    return gather_versions(batch, {batch.unfit.begin(), batch.unfit.end()}, {});
  }
  Standing& standing = standing_[replica->name];
  ++standing.unanswered;
  auto answer = [this, batch, &standing, name = replica->name, strikes = standing.strikes,
                 asked_at = calls_.loop().now()](Reply reply, Bytes payload) mutable {
    --standing.unanswered;
    last_silence_ = {};
    if (batch.count != 0) standing.has_schema = reply.status() == Reply::DONE;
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
        last_silence_ = std::min(calls_.loop().now() - asked_at, calls_.settings().patience);
        return ask(std::move(batch));
    }
  };
  calls_.call(*replica, request_for(batch, *replica), {}, lifetime_.guard(std::move(answer)),
              /*last_resort=*/standing.strikes == most_strikes - 1);
}

const Replica* Fetch::choose_replica(const Batch& batch) {
  const Replica* best = nullptr;
  std::tuple<int, bool, int, size_t> best_cost{most_strikes, false, 0, 0};
  for (const std::string& name : batch.from->shard->replicas) {
    const Replica* replica = find_replica(*order_.replicas, name);
    if (replica == nullptr || batch.unfit.contains(name)) continue;
    const Standing& standing = standing_[name];
    const std::tuple cost{standing.strikes, calls_.has_fallen_silent(replica->address),
                          distance(self_, *replica), standing.unanswered};
    if (cost < best_cost) std::tie(best, best_cost) = std::pair(replica, cost);
  }
  return best;
}

/// If a silent replica still has time to return, gives it another chance in a moment.
bool Fetch::awaits_replica(const Batch& batch) {
  std::vector<Standing*> awaited;
  for (const std::string& name : batch.from->shard->replicas) {
    if (standing_.contains(name) && !batch.unfit.contains(name)) awaited.push_back(&standing_[name]);
  }
  if (awaited.empty()) return false;
  if (!awaiting_since_) awaiting_since_ = calls_.loop().now() - last_silence_;
  if (calls_.loop().now() - *awaiting_since_ >= calls_.settings().time_to_return) return false;
  calls_.loop().after(pause_for_return, lifetime_.guard([this, batch, awaited] {
    for (Standing* standing : awaited) standing->strikes = std::min(standing->strikes, most_strikes - 1);
    ask(batch);
  }));
  return true;
}

checkpoint_wire::Request Fetch::request_for(const Batch& batch, const Replica& replica) const {
  const Shard& shard = *batch.from->shard;
  checkpoint_wire::Request request;
  request.set_shard(shard.name);
  if (batch.count == 0) {
    request.mutable_read_index()->set_bytes(shard.bytes);
    request.mutable_read_index()->set_index_checksum(shard.index_checksum);
    return request;
  }
  checkpoint_wire::Read& read = *request.mutable_read();
  if (!standing_.at(replica.name).has_schema) request.set_schema(schema_);
  read.set_offset(batch.offset);
  if (order_.want == Want::digest)
    read.set_want(order_.model ? checkpoint_wire::Read::DIGEST : checkpoint_wire::Read::NOTHING);
  if (order_.thinning) *read.mutable_thinning() = checkpoint_wire::to_wire(order_.thinning());
  const bool may_clip = order_.region && replica.name != calls_.settings().name;
  for (const IndexEntry& entry : batch.entries()) {
    checkpoint_wire::Read::Entry& asked = *read.add_entries();
    asked.set_stored_bytes(entry.stored_bytes);
    asked.set_plain_bytes(entry.plain_bytes);
    asked.set_checksum(entry.checksum);
    const Box part = may_clip ? wanted_part(entry.box) : entry.box;
    if (part != entry.box && !is_shorter_whole(entry, part))
      *asked.mutable_clip() = checkpoint_wire::to_wire(part);
  }
  return request;
}

void Fetch::take_index(Batch batch, const std::string& replica, ByteView tail) {
  Open& open = *batch.from;
  try {
    ShardIndex index = ShardIndex::parse(tail);
    if (index.index_checksum() != open.shard->index_checksum) throw Corrupt("the index is another shard's");
    open.entries = std::move(index.entries);
  } catch (const Corrupt&) {
    return retry_elsewhere(std::move(batch), replica, CopyFault::Kind::damaged);
  }
  open.indexed = true;
  pump();
}

void Fetch::take_entries(Batch batch, const std::string& replica, Reply reply, Bytes payload) {
  (replica == calls_.settings().name ? result_.own_bytes : result_.fetched_bytes) += payload.size();
  uint64_t bytes = 0;
  for (const IndexEntry& entry : batch.entries()) bytes += weight_of(entry);
  auto work = [reply = std::move(reply), payload = std::move(payload), want = order_.want,
               model = order_.model]() mutable { return open_reply(reply, std::move(payload), want, model); };
  auto done = [this, batch = std::move(batch), replica](std::optional<Opened> opened) {
    if (!opened || opened->items.size() != batch.count) {
      return retry_elsewhere(batch, replica, CopyFault::Kind::damaged);
    }
    result_.agents += opened->agents;
    result_.digest += opened->digest;
    for (size_t index = 0; index < batch.count; ++index) {
      take_item(batch.first_serial + index, {batch.entries()[index], std::move(opened->items[index])});
    }
  };
  in_background(calls_, bytes, std::move(work), lifetime_.guard(std::move(done)));
}

bool Fetch::keeps_order() const {
  return order_.deliver && !order_.thinning &&
         (order_.want == Want::stored || calls_.settings().name.empty());
}

void Fetch::take_item(uint64_t serial, Item item) {
  if (!keeps_order()) return hand_over(std::move(item));
  early_[serial] = std::move(item);
  while (auto next = early_.extract(next_serial_)) {
    ++next_serial_;
    hand_over(std::move(next.mapped()));
  }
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

void Fetch::retry_elsewhere(Batch batch, const std::string& replica, CopyFault::Kind kind) {
  note({batch.from->shard->name, replica, kind});
  if (kind == CopyFault::Kind::missing || batch.count <= 1) {
    batch.unfit.insert(replica);
    return ask(std::move(batch));
  }
  // Each copy may be damaged in a different entry.
  Batch single = batch;
  single.count = 1;
  for (const IndexEntry& entry : batch.entries()) {
    ask(single);
    ++single.first;
    ++single.first_serial;
    single.offset += entry.stored_bytes;
  }
}

/// Asks each of the replicas for what it has in the place of the batch's one entry, or of the index.
void Fetch::gather_versions(Batch batch, std::vector<std::string> replicas, std::vector<Bytes> versions) {
  if (!done_) return;
  if (replicas.empty()) return splice(std::move(batch), std::move(versions));
  const Shard& shard = *batch.from->shard;
  const auto bytes =
      static_cast<uint32_t>(batch.count == 0 ? bytes_around_index(shard) : batch.entries()[0].stored_bytes);
  checkpoint_wire::Request request;
  request.set_shard(shard.name);
  checkpoint_wire::Read& read = *request.mutable_read();
  read.set_want(checkpoint_wire::Read::UNCHECKED);
  read.set_offset(batch.count == 0 ? shard.bytes - bytes : batch.offset);
  checkpoint_wire::Read::Entry& asked = *read.add_entries();
  asked.set_stored_bytes(bytes);
  asked.set_plain_bytes(batch.count == 0 ? bytes : batch.entries()[0].plain_bytes);
  const Replica& replica = *find_replica(*order_.replicas, replicas.back());
  auto answer = [this, batch = std::move(batch), replicas = std::move(replicas),
                 versions = std::move(versions)](const Reply& reply, Bytes payload) mutable {
    if (reply.status() == Reply::DONE) versions.push_back(std::move(payload));
    if (reply.status() == Reply::SILENT || reply.status() == Reply::REFUSED)
      batch.unfit.erase(replicas.back());
    replicas.pop_back();
    gather_versions(std::move(batch), std::move(replicas), std::move(versions));
  };
  calls_.call(replica, std::move(request), {}, lifetime_.guard(std::move(answer)));
}

void Fetch::splice(Batch batch, std::vector<Bytes> versions) {
  if (versions.size() < 2) return fail(batch);
  const std::optional<IndexEntry> entry = batch.count == 0 ? std::nullopt : std::optional(batch.entries()[0]);
  const size_t bytes = versions.front().size();
  auto work = [shard = *batch.from->shard, entry, offset = batch.offset, versions = std::move(versions)] {
    if (entry) {
      if (std::optional<Bytes> stored = splice_entry(*entry, offset, versions)) return std::move(*stored);
    } else if (const std::optional<ShardIndex> index = splice_index(shard, versions)) {
      return index->serialise();
    }
    throw Corrupt("the copies are damaged in the same place");
  };
  auto done = [this, entry, batch = std::move(batch)](std::optional<Bytes> sound) {
    if (!done_) return;
    if (!sound) return fail(batch);
    const std::string& replica = *batch.unfit.begin();
    if (!entry) return take_index(batch, replica, *sound);
    Reply reply;
    Reply::Item& item = *reply.add_items();
    item.set_stored_bytes(entry->stored_bytes);
    item.set_plain_bytes(entry->plain_bytes);
    take_entries(batch, replica, std::move(reply), std::move(*sound));
  };
  in_background(calls_, bytes, std::move(work), lifetime_.guard(std::move(done)));
}

void Fetch::note(const CopyFault& fault) {
  const auto same_copy = [&](const CopyFault& known) {
    return known.shard == fault.shard && known.replica == fault.replica;
  };
  if (std::ranges::none_of(result_.faults, same_copy)) result_.faults.push_back(fault);
}

void Fetch::fail(const Batch& batch) {
  if (relocate_) {
    const size_t known = batch.from->shard->replicas.size();
    relocate_(order_.shards, order_.replicas);
    awaiting_since_.reset();
    if (batch.from->shard->replicas.size() > known) return ask(batch);
  }
  const Shard& shard = *batch.from->shard;
  result_.lost = true;
  for (const std::string& name : shard.replicas) {
    if (batch.unfit.contains(name)) continue;
    note({shard.name, name, CopyFault::Kind::silent});
    result_.lost = false;
  }
  result_.failure = fmt::format(
      "no {} of {}", result_.lost ? "sound copy is left" : "replica answers that may have a sound copy",
      shard.name);
  tell(std::exchange(done_, nullptr), result_);
}

}  // namespace halo
