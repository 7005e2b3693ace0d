#include "checkpoint/save.hpp"

#include <fmt/format.h>

#include <cmath>

namespace halo {
namespace {

/// So many holders share the work of bringing a lost node's part back: journal/placement-of-copies.md.
constexpr uint32_t most_pieces = 4;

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

Save::Save(Calls& calls, SaveOrder order, Vault::Done<SaveResult> done)
    : VaultJob(calls),
      order_(std::move(order)),
      done_(std::move(done)),
      part_{.id = order_.id},
      cuts_(cut_up(order_.parcels, calls.settings().piece_bytes)) {
  part_.pieces.resize(cuts_.size());
  if (std::ranges::any_of(order_.parcels,
                          [](const Bytes& parcel) { return parcel.size() > max_blob_bytes; })) {
    end(fmt::format("cannot store more than {} MiB in one parcel or blob", max_blob_bytes >> 20));
  } else if (cuts_.empty()) {
    end("");
  } else {
    begin_piece();
  }
}

void Save::hurry() {
  hurried_ = true;
  for (const auto& upload : uploads_) upload->hurry();
  if (repair_) repair_->hurry();
}

std::vector<Save::Cut> Save::cut_up(const std::vector<Bytes>& parcels, uint64_t least_piece_bytes) {
  uint64_t total = 0;
  for (const Bytes& parcel : parcels) total += parcel.size();
  const uint64_t share = total / std::clamp<uint64_t>(total / least_piece_bytes, 1, most_pieces);
  std::vector<Cut> cuts;
  uint64_t before = 0;
  for (size_t index = 0; index < parcels.size(); before += parcels[index++].size()) {
    if (cuts.empty() || (before > share * cuts.size() && cuts.size() < most_pieces)) cuts.emplace_back();
    cuts.back().end = index + 1;
    cuts.back().bytes += parcels[index].size() + sizeof(IndexEntry);
  }
  return cuts;
}

void Save::begin_piece() {
  const auto index = static_cast<uint32_t>(uploads_.size());
  const Piece piece{
      order_.model ? piece_name(order_.id, order_.part, index) : blob_name(order_.id, order_.parcels[0]),
      cuts_[index].bytes};
  const Holders targets = choose_targets(piece, index);
  if (targets.empty()) return end("no node has room on its disk for " + piece.name);
  uploads_.push_back(
      std::make_unique<Upload>(calls_, piece.name, piece.bytes, targets,
                               [this, index](const Upload::Result& result) { uploaded(index, result); }));
  double bytes = 0;
  for (const Cut& cut : cuts_) bytes += static_cast<double>(cut.bytes);
  uploads_.back()->keep_up(order_.seconds > 0 ? bytes / order_.seconds : calls_.settings().bytes_per_second);
  if (hurried_) uploads_.back()->hurry();
  feed();
}

Holders Save::choose_targets(Piece piece, uint32_t index) const {
  Holders targets;
  const Holder* next = find_holder(*order_.holders, calls_.settings().name);
  if (next != nullptr && (next->leaving || next->free_bytes < piece.bytes ||
                          std::ranges::count(failed_holders_, next->name) != 0)) {
    next = nullptr;
  }
  while (targets.size() < order_.redundancy.copies) {
    const uint32_t turn = targets.empty() ? order_.part * most_pieces + index : index;
    if (next == nullptr) next = place_copy(piece, *order_.holders, order_.redundancy, turn, failed_holders_);
    if (next == nullptr) break;
    piece.holders.push_back(next->name);
    targets.push_back(*std::exchange(next, nullptr));
  }
  return targets;
}

/// Prepares a parcel or a chunk's worth for each thread, while the upload still has the last ones.
void Save::feed() {
  if (!done_) return;
  const size_t piece_end = cuts_[uploads_.size() - 1].end;
  if (next_parcel_ == piece_end) {
    uploads_.back()->finish();
    if (uploads_.size() < cuts_.size()) begin_piece();
    return;
  }
  const auto workers = hurried_ && order_.workers ? order_.workers : std::make_shared<Workers>(1);
  std::vector<Bytes> parcels;
  for (size_t thread = 0; thread < workers->threads(); ++thread) {
    for (size_t bytes = 0; next_parcel_ < piece_end && bytes < calls_.settings().chunk_bytes;) {
      bytes += parcels.emplace_back(std::move(order_.parcels[next_parcel_++])).size();
    }
  }
  in_background(
      calls_.loop(),
      [parcels = std::move(parcels), model = order_.model, epoch = order_.id.epoch, workers]() mutable {
        std::vector<Prepared> batch(parcels.size());
        workers->for_each(batch.size(), [&](size_t index, size_t) {
          batch[index] = prepare(std::move(parcels[index]), model.get(), epoch);
        });
        return batch;
      },
      lifetime_.guard([this](std::optional<std::vector<Prepared>> batch) {
        batch ? take(std::move(*batch)) : end("a parcel was damaged in memory");
      }));
}

Save::Prepared Save::prepare(Bytes parcel, const Model* model, uint64_t epoch) {
  if (model == nullptr && epoch == 0) return {to_stored_plain(std::move(parcel), everywhere)};
  if (model == nullptr) return {to_stored(std::move(parcel), everywhere)};
  const ParcelView view = unpack(model->world, parcel);
  const Digest digest = digest_of(model->world, view);
  return {to_stored(std::move(parcel), view.box), view.agents(), digest};
}

void Save::take(std::vector<Prepared> batch) {
  std::function<void()> taken = [this] { feed(); };
  for (Prepared& prepared : batch) {
    part_.agents += prepared.agents;
    part_.digest += prepared.digest;
    uploads_.back()->add(std::move(prepared.entry), std::exchange(taken, nullptr));
  }
}

void Save::uploaded(size_t index, const Upload::Result& result) {
  if (!done_) return;
  if (result.piece.holders.empty())
    return end(fmt::format("no node has taken {}: {}", result.piece.name, result.reason));
  part_.pieces[index] = result.piece;
  failed_holders_.insert(failed_holders_.end(), result.failed.begin(), result.failed.end());
  if (++uploads_done_ == cuts_.size()) top_up();
}

/// The parcels are gone by now, so copies that are lacking are made from those that were synced.
void Save::top_up() {
  Box all;
  for (const Piece& piece : part_.pieces) all = hull(all, piece.box);
  for (Piece& piece : part_.pieces) piece.box = coarse(all);
  repair_ = std::make_unique<Repair>(calls_, part_.pieces, order_.holders, order_.redundancy, failed_holders_,
                                     [this](RepairResult result) {
                                       part_.pieces = std::move(result.pieces);
                                       end(std::move(result.failure));
                                     });
  if (hurried_) repair_->hurry();
}

void Save::end(std::string failure) {
  if (!done_) return;
  order_.parcels.clear();
  if (!failure.empty()) part_ = {.id = order_.id};
  tell(std::exchange(done_, nullptr), SaveResult{std::move(failure), part_});
}

}  // namespace halo
