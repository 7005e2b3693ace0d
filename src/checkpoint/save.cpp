#include "checkpoint/save.hpp"

#include <fmt/format.h>

#include <cmath>

namespace halo {
namespace {

/// Widens a box to numbers with few bits, which take less room in a manifest.
Box coarse(Box box) {
  const Vec3 size = box.size();
  for (size_t axis = 0; axis < 3 && !box.empty(); ++axis) {
    if (!std::isnormal(size[axis] / 256)) continue;
    const double unit = std::ldexp(1.0, std::ilogb(size[axis] / 256));
    box.low[axis] = std::min(box.low[axis], std::floor(box.low[axis] / unit) * unit);
    box.high[axis] = std::max(box.high[axis], std::ceil(box.high[axis] / unit) * unit);
  }
  return box;
}

}  // namespace

Save::Save(Calls& calls, OwnDisk& own_disk, SaveOrder order, bool is_whole,
           CheckpointStore::Done<SaveResult> done)
    : StoreOperationOf(calls),
      own_disk_(own_disk),
      order_(std::move(order)),
      done_(std::move(done)),
      part_{.id = order_.id} {
  if (!is_whole) return;
  order_.memory_bytes = UINT64_MAX;
  std::vector<Bytes> chunks = std::move(order_.chunks);
  if (std::ranges::any_of(chunks, [](const Bytes& chunk) { return chunk.size() > max_blob_bytes; })) {
    end(fmt::format("cannot store more than {} MiB in one chunk or blob", max_blob_bytes >> 20));
  } else if (order_.model) {
    prepare(std::move(chunks));
  } else {
    prepare_blob(std::move(chunks.at(0)));
  }
}

/// The chunks are compressed side by side, and keep their order, so that a repeat makes the same shards.
void Save::prepare(std::vector<Bytes> chunks) {
  if (chunks.empty()) return finish();
  const auto compressed = std::make_shared<std::map<size_t, CompressedChunk>>();
  for (size_t index = 0; index < chunks.size(); ++index) {
    const size_t bytes = chunks[index].size();
    auto work = [chunk = std::move(chunks[index]), model = order_.model]() mutable {
      return compress_chunk(model->world, unpack(model->world, std::exchange(chunk, {})));
    };
    auto done = [this, compressed, index, count = chunks.size()](std::optional<CompressedChunk> chunk) {
      if (!chunk) return end("a chunk was damaged in memory");
      (*compressed)[index] = std::move(*chunk);
      if (compressed->size() < count) return;
      for (auto& [number, one] : *compressed) add(std::move(one), {});
      finish();
    };
    in_background(calls_, bytes, std::move(work), lifetime_.guard(std::move(done)));
  }
}

void Save::prepare_blob(Bytes content) {
  const size_t bytes = content.size();
  auto work = [content = std::move(content), epoch = order_.id.epoch]() mutable {
    return epoch == 0 ? to_stored_plain(std::move(content), everywhere) : to_stored(content, everywhere);
  };
  in_background(calls_, bytes, std::move(work), lifetime_.guard([this](std::optional<StoredEntry> entry) {
    hold(std::move(entry.value()), {});
    finish();
  }));
}

void Save::add(CompressedChunk chunk, std::function<void()> freed) {
  part_.agents += chunk.agents;
  part_.digest += chunk.digest;
  hold(to_stored(std::move(chunk)), std::move(freed));
}

void Save::hold(StoredEntry entry, std::function<void()> freed) {
  if (!done_) return;
  held_bytes_ += entry.bytes.size();
  if (!uploads_.empty()) return deal({std::move(entry), std::move(freed)});
  early_.push_back({std::move(entry), std::move(freed)});
  if (held_bytes_ >= order_.memory_bytes) begin();
}

void Save::place_as(const SaveOrder& order) {
  order_.replicas = order.replicas;
  order_.redundancy = order.redundancy;
  order_.seconds = order.seconds;
  order_.beside = order.beside;
}

void Save::finish() {
  finished_ = true;
  if (uploads_.empty() && early_.empty()) return end("");
  if (uploads_.empty() && done_) begin();
  // There may have been fewer chunks than shards. Nothing has been sent of those that got none.
  while (uploads_.size() > 1 && uploads_.back().bytes == 0) uploads_.pop_back();
  part_.shards.resize(uploads_.size());
  for (const Stream& stream : uploads_) stream.upload->finish();
}

void Save::hurry() {
  hurried_ = true;
  for (const Stream& stream : uploads_) stream.upload->hurry();
  if (repair_) repair_->hurry();
}

void Save::begin() {
  const CheckpointSettings& settings = calls_.settings();
  const uint64_t bytes = expected_bytes();
  const uint64_t by_size = std::clamp<uint64_t>(bytes / settings.shard_bytes, 1, order_.most_shards);
  const uint64_t wanted =
      order_.beside.size() > 1 && !order_.id.is_recording ? order_.beside.size() : by_size;
  const auto shards = static_cast<uint32_t>(finished_ ? std::min(wanted, early_.size()) : wanted);
  const bool by_disk = goes_by_disk(bytes);
  // On one core the shards share a window. More cores can fill a window for each link.
  const size_t windows = std::clamp<size_t>(order_.threads, 1, shards);
  const Upload::Flow flow{std::max<size_t>(settings.window_slices * windows / shards, 2),
                          finished_ && !hurried_ ? bytes_per_second(bytes) / shards : 0};
  part_.shards.resize(shards);
  for (uint32_t index = 0; index < shards; ++index) {
    const Shard shard{order_.model ? shard_name(order_.id, order_.part, index) : order_.blob_name,
                      bytes / shards};
    const Replicas targets = by_disk ? Replicas{calls_.self()} : choose_targets(shard, index);
    if (targets.empty()) return end("no node has room on its disk for " + shard.name);
    uploads_.push_back({std::make_unique<Upload>(calls_, shard.name, shard.bytes, targets, flow,
                                                 std::bind_front(&Save::uploaded, this, index)),
                        order_.beside.empty() ? targets.back().name : ""});
  }
  for (Held& held : std::exchange(early_, {})) deal(std::move(held));
}

/// Of all shards, judged by how well the first chunks were compressed.
uint64_t Save::expected_bytes() const {
  const uint64_t so_far = held_bytes_ + early_.size() * sizeof(IndexEntry);
  if (finished_) return so_far;
  double plain_bytes = 0;
  for (const Held& held : early_) plain_bytes += held.entry.entry.plain_bytes;
  const double times = std::max(1.0, static_cast<double>(order_.plain_bytes) / plain_bytes);
  return static_cast<uint64_t>(times * static_cast<double>(so_far));
}

/// The disk must have room for other nodes' shards too, and for an estimate that is too low.
bool Save::goes_by_disk(uint64_t bytes) const {
  if (finished_ || hurried_ || !order_.beside.empty() || own_disk_.disk == nullptr || own_disk_.has_failed ||
      own_disk_.health().fails)
    return false;
  const Replica* self = find_replica(*order_.replicas, calls_.settings().name);
  uint64_t room = bytes * (order_.redundancy.copies + 1) + calls_.settings().reserve_bytes;
  if (order_.id.is_recording && self != nullptr) {
    // Nobody knows how many rows will follow, so a disk that would fill long before most others does not get
    // the only copy.
    std::vector<uint64_t> rooms;
    for (const Replica& replica : *order_.replicas) rooms.push_back(replica.free_bytes);
    std::ranges::sort(rooms);
    room = std::max(room, rooms[rooms.size() / 2] / 2);
  }
  return self != nullptr && !self->leaving && !self->last_resort && own_disk_.disk->free_bytes() >= room;
}

double Save::bytes_per_second(uint64_t bytes) const {
  return paced(calls_.settings(), order_.seconds > 0 ? static_cast<double>(bytes) / order_.seconds
                                                     : calls_.settings().bytes_per_second);
}

Replicas Save::choose_targets(Shard shard, uint32_t index) const {
  Replicas targets;
  const auto add = [&](const Replica& target) {
    shard.replicas.push_back(target.name);
    targets.push_back(target);
  };
  const bool is_named = !order_.beside.empty();
  for (const std::string& name :
       is_named ? order_.beside[index % order_.beside.size()] : std::vector{calls_.settings().name}) {
    const Replica* near = find_replica(*order_.replicas, name);
    if (near != nullptr && !near->leaving && (!near->last_resort || is_named) &&
        near->free_bytes >= shard.bytes)
      add(*near);
  }
  // Each further copy is placed from the first, so first copies that go round the nodes spread all evenly.
  const auto number =
      static_cast<uint32_t>(order_.first_shard.value_or(order_.part * part_.shards.size()) + index);
  const auto turn = [&] { return targets.empty() ? number : order_.first_shard ? 0 : index; };
  while (const Replica* next = place_copy(shard, *order_.replicas, order_.redundancy, turn())) add(*next);
  return targets;
}

/// To the shortest shard of the replica that has the least waiting for it. With even shards, the chunks for
/// the slowest replica would fill the bound on memory, and the other links would stand idle.
void Save::deal(Held held) {
  const size_t bytes = held.entry.bytes.size();
  Stream& stream = *std::ranges::min_element(uploads_, {}, [&](const Stream& one) {
    return std::tuple(one.bytes != 0, finished_ ? 0 : waiting_bytes_[one.replica], one.bytes);
  });
  stream.bytes += bytes;
  uint64_t& waiting = waiting_bytes_[stream.replica] += bytes;
  stream.upload->add(std::move(held.entry), [this, bytes, &waiting, freed = std::move(held.freed)] {
    held_bytes_ -= bytes;
    waiting -= bytes;
    if (freed) freed();
  });
}

void Save::uploaded(size_t index, const Upload::Result& result) {
  if (!done_) return;
  const std::string& self = calls_.settings().name;
  if (std::ranges::count(result.shard.replicas, self) != 0) own_disk_.has_failed = false;
  if (std::ranges::count(result.failed, self) != 0) own_disk_.has_failed = true;
  if (result.shard.replicas.empty())
    return end(fmt::format("no node has taken {}: {}", result.shard.name, result.reason));
  part_.shards[index] = result.shard;
  failed_replicas_.insert(failed_replicas_.end(), result.failed.begin(), result.failed.end());
  if (++uploads_done_ == uploads_.size()) top_up();
}

/// The chunks are gone by now, so copies that are lacking are made from those that were synced.
void Save::top_up() {
  Box all;
  for (const Shard& shard : part_.shards) all = hull(all, shard.box);
  for (Shard& shard : part_.shards) shard.box = coarse(all);
  const double pace = bytes_per_second(part_.bytes());
  repair_ = std::make_unique<Repair>(calls_, part_.shards, order_.replicas, order_.redundancy,
                                     failed_replicas_, pace, [this](RepairResult result) {
                                       part_.shards = std::move(result.shards);
                                       end(std::move(result.failure));
                                     });
  if (hurried_) repair_->hurry();
}

void Save::end(std::string failure) {
  if (!done_) return;
  early_.clear();
  if (!failure.empty()) part_ = {.id = order_.id};
  tell(std::exchange(done_, nullptr), SaveResult{std::move(failure), part_});
}

}  // namespace halo
