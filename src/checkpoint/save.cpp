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

Save::Save(Calls& calls, OwnDisk& own_disk, SaveOrder order, bool is_whole, Vault::Done<SaveResult> done)
    : VaultJobOf(calls),
      own_disk_(own_disk),
      order_(std::move(order)),
      done_(std::move(done)),
      part_{.id = order_.id} {
  if (!is_whole) return;
  order_.memory_bytes = UINT64_MAX;
  std::vector<Bytes> parcels = std::move(order_.parcels);
  if (std::ranges::any_of(parcels, [](const Bytes& parcel) { return parcel.size() > max_blob_bytes; })) {
    end(fmt::format("cannot store more than {} MiB in one parcel or blob", max_blob_bytes >> 20));
  } else if (order_.model) {
    prepare(std::move(parcels));
  } else {
    prepare_blob(std::move(parcels.at(0)));
  }
}

void Save::prepare(std::vector<Bytes> parcels) {
  size_t bytes = 0;
  for (const Bytes& parcel : parcels) bytes += parcel.size();
  auto work = [parcels = std::move(parcels), model = order_.model]() mutable {
    std::vector<CompressedParcel> compressed;
    for (Bytes& parcel : parcels) {
      compressed.push_back(compress_parcel(model->world, unpack(model->world, parcel)));
      parcel = {};
    }
    return compressed;
  };
  in_background(calls_, bytes, std::move(work),
                lifetime_.guard([this](std::optional<std::vector<CompressedParcel>> compressed) {
                  if (!compressed) return end("a parcel was damaged in memory");
                  for (CompressedParcel& parcel : *compressed) add(std::move(parcel), {});
                  finish();
                }));
}

void Save::prepare_blob(Bytes content) {
  blob_name_ = blob_name(order_.id, content);
  const size_t bytes = content.size();
  auto work = [content = std::move(content), epoch = order_.id.epoch]() mutable {
    return epoch == 0 ? to_stored_plain(std::move(content), everywhere) : to_stored(content, everywhere);
  };
  in_background(calls_, bytes, std::move(work), lifetime_.guard([this](std::optional<StoredEntry> entry) {
    hold(std::move(entry.value()), {});
    finish();
  }));
}

void Save::add(CompressedParcel parcel, std::function<void()> freed) {
  part_.agents += parcel.agents;
  part_.digest += parcel.digest;
  hold(to_stored(std::move(parcel)), std::move(freed));
}

void Save::hold(StoredEntry entry, std::function<void()> freed) {
  if (!done_) return;
  held_bytes_ += entry.bytes.size();
  if (!uploads_.empty()) return deal({std::move(entry), std::move(freed)});
  early_.push_back({std::move(entry), std::move(freed)});
  if (held_bytes_ >= order_.memory_bytes) begin();
}

void Save::finish() {
  finished_ = true;
  if (uploads_.empty() && early_.empty()) return end("");
  if (uploads_.empty() && done_) begin();
  for (const Stream& stream : uploads_) stream.upload->finish();
}

void Save::hurry() {
  hurried_ = true;
  for (const Stream& stream : uploads_) stream.upload->hurry();
  if (repair_) repair_->hurry();
}

void Save::begin() {
  const VaultSettings& settings = calls_.settings();
  const uint64_t bytes = expected_bytes();
  const uint64_t most =
      finished_ ? std::min<uint64_t>(order_.most_pieces, early_.size()) : order_.most_pieces;
  const auto pieces = static_cast<uint32_t>(std::clamp<uint64_t>(bytes / settings.piece_bytes, 1, most));
  const bool by_disk = goes_by_disk(bytes);
  // On one core the pieces share a window. More cores can fill a window for each link.
  const size_t windows = std::clamp<size_t>(order_.threads, 1, pieces);
  const Upload::Flow flow{std::max<size_t>(settings.window_chunks * windows / pieces, 2),
                          finished_ && !hurried_ ? bytes_per_second(bytes) / pieces : 0};
  part_.pieces.resize(pieces);
  for (uint32_t index = 0; index < pieces; ++index) {
    const Piece piece{order_.model ? piece_name(order_.id, order_.part, index) : blob_name_, bytes / pieces};
    const Holders targets = by_disk ? Holders{calls_.self()} : choose_targets(piece, index);
    if (targets.empty()) return end("no node has room on its disk for " + piece.name);
    uploads_.push_back({std::make_unique<Upload>(calls_, piece.name, piece.bytes, targets, flow,
                                                 std::bind_front(&Save::uploaded, this, index))});
  }
  for (Held& held : std::exchange(early_, {})) deal(std::move(held));
}

/// Of all pieces, judged by how well the first parcels were compressed.
uint64_t Save::expected_bytes() const {
  const uint64_t so_far = held_bytes_ + early_.size() * sizeof(IndexEntry);
  if (finished_) return so_far;
  double plain_bytes = 0;
  for (const Held& held : early_) plain_bytes += held.entry.entry.plain_bytes;
  const double times = std::max(1.0, static_cast<double>(order_.plain_bytes) / plain_bytes);
  return static_cast<uint64_t>(times * static_cast<double>(so_far));
}

/// The disk must have room for other nodes' pieces too, and for an estimate that is too low.
bool Save::goes_by_disk(uint64_t bytes) const {
  if (finished_ || hurried_ || own_disk_.disk == nullptr || own_disk_.has_failed) return false;
  const Holder* self = find_holder(*order_.holders, calls_.settings().name);
  const uint64_t room = bytes * (order_.redundancy.copies + 1) + calls_.settings().reserve_bytes;
  return self != nullptr && !self->leaving && !self->last_resort && own_disk_.disk->free_bytes() >= room;
}

double Save::bytes_per_second(uint64_t bytes) const {
  return paced(calls_.settings(), order_.seconds > 0 ? static_cast<double>(bytes) / order_.seconds
                                                     : calls_.settings().bytes_per_second);
}

Holders Save::choose_targets(Piece piece, uint32_t index) const {
  Holders targets;
  const Holder* next = find_holder(*order_.holders, calls_.settings().name);
  if (next != nullptr && (next->leaving || next->last_resort || next->free_bytes < piece.bytes))
    next = nullptr;
  while (targets.size() < order_.redundancy.copies) {
    const uint32_t turn = targets.empty() ? order_.part * most_pieces_of_part + index : index;
    if (next == nullptr) next = place_copy(piece, *order_.holders, order_.redundancy, turn);
    if (next == nullptr) break;
    piece.holders.push_back(next->name);
    targets.push_back(*std::exchange(next, nullptr));
  }
  return targets;
}

/// To the piece that is shortest so far.
void Save::deal(Held held) {
  const size_t bytes = held.entry.bytes.size();
  Stream& stream = *std::ranges::min_element(uploads_, {}, &Stream::bytes);
  stream.bytes += bytes;
  stream.upload->add(std::move(held.entry), [this, bytes, freed = std::move(held.freed)] {
    held_bytes_ -= bytes;
    if (freed) freed();
  });
}

void Save::uploaded(size_t index, const Upload::Result& result) {
  if (!done_) return;
  const std::string& self = calls_.settings().name;
  if (std::ranges::count(result.piece.holders, self) != 0) own_disk_.has_failed = false;
  if (std::ranges::count(result.failed, self) != 0) own_disk_.has_failed = true;
  if (result.piece.holders.empty())
    return end(fmt::format("no node has taken {}: {}", result.piece.name, result.reason));
  part_.pieces[index] = result.piece;
  failed_holders_.insert(failed_holders_.end(), result.failed.begin(), result.failed.end());
  if (++uploads_done_ == uploads_.size()) top_up();
}

/// The parcels are gone by now, so copies that are lacking are made from those that were synced.
void Save::top_up() {
  Box all;
  for (const Piece& piece : part_.pieces) all = hull(all, piece.box);
  for (Piece& piece : part_.pieces) piece.box = coarse(all);
  const double pace = bytes_per_second(part_.bytes());
  repair_ = std::make_unique<Repair>(calls_, part_.pieces, order_.holders, order_.redundancy, failed_holders_,
                                     pace, [this](RepairResult result) {
                                       part_.pieces = std::move(result.pieces);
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
