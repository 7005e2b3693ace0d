#include "checkpoint/upload.hpp"

#include <algorithm>

namespace halo {

namespace {

/// Replicas give up a shard of which they have heard nothing for five minutes.
constexpr Duration keep_alive_period = std::chrono::minutes(1);

}  // namespace

double paced(const CheckpointSettings& settings, double wanted_bytes_per_second) {
  return std::min(std::max(wanted_bytes_per_second, settings.gentle_bytes_per_second),
                  settings.bytes_per_second);
}

Upload::Upload(Calls& calls, std::string name, uint64_t expected_bytes, const Replicas& targets, Flow flow,
               CheckpointStore::Done<Result> done)
    : StoreOperationOf(calls),
      expected_bytes_(expected_bytes),
      done_(std::move(done)),
      result_{.shard = {.name = std::move(name)}},
      window_slices_(flow.window_slices),
      bytes_per_second_(flow.bytes_per_second) {
  for (const Replica& replica : targets) targets_.push_back({replica});
  keep_alive();
}

/// With slow steps, the next block may be long in coming.
void Upload::keep_alive() {
  calls_.loop().after(keep_alive_period, lifetime_.guard([this, offset = offset_] {
    if (!done_ || index_sent_) return;
    if (offset_ == offset && offset_ != 0) send({}, false);
    keep_alive();
  }));
}

void Upload::add(StoredEntry entry, std::function<void()> taken) {
  index_.entries.push_back(entry.entry);
  queue_.push_back({std::move(entry.bytes), std::move(taken)});
  pump();
}

void Upload::finish() {
  finishing_ = true;
  pump();
}

void Upload::hurry() {
  bytes_per_second_ = 0;
  pump();
}

void Upload::pump() {
  while (done_) {
    const auto any = [&](auto condition) {
      return std::ranges::any_of(targets_,
                                 [&](const Target& to) { return !to.failed && condition(to.unanswered); });
    };
    if (!any([&](size_t unanswered) { return !index_sent_ || unanswered != 0; })) return end();
    if (index_sent_ || any([&](size_t unanswered) { return unanswered >= window_slices_; })) return;

    fill_slice();
    if (slice_.size() < calls_.settings().slice_bytes && !finishing_) return;
    if (slice_.empty()) {
      index_sent_ = true;
      return send(index_.serialise(), true);
    }
    if (must_wait_for_pace()) return;
    send(std::exchange(slice_, {}), false);
  }
}

void Upload::fill_slice() {
  const size_t slice_bytes = calls_.settings().slice_bytes;
  while (!queue_.empty() && slice_.size() < slice_bytes) {
    slice_.reserve(std::min<uint64_t>(slice_bytes, expected_bytes_) + checkpoint_wire::envelope_room_bytes);
    const ByteView rest = ByteView(queue_.front().bytes).subspan(taken_from_front_);
    const size_t count = std::min(rest.size(), slice_bytes - slice_.size());
    slice_.append(rest.first(count));
    taken_from_front_ += count;
    if (count < rest.size()) return;
    if (queue_.front().taken) tell(std::move(queue_.front().taken));
    queue_.pop_front();
    taken_from_front_ = 0;
  }
}

/// Slices go in bursts of half a window. One alone would cost twice as much, in waking threads and the disk.
bool Upload::must_wait_for_pace() {
  if (bytes_per_second_ == 0) return false;
  const auto time_for = [&](size_t bytes) {
    return std::chrono::duration_cast<Duration>(
        std::chrono::duration<double>(static_cast<double>(bytes) / bytes_per_second_));
  };
  const Duration now = calls_.loop().now();
  const Duration pause = time_for((window_slices_ - 1) / 2 * calls_.settings().slice_bytes);
  if (now >= next_send_) {
    // Makes up for the pause, and for a late wake-up by one slice at most.
    next_send_ = std::max(next_send_ + time_for(slice_.size()), now - pause);
    return false;
  }
  if (!std::exchange(sleeping_, true)) {
    calls_.loop().after(next_send_ - now + pause, lifetime_.guard([this] {
      sleeping_ = false;
      pump();
    }));
  }
  return true;
}

void Upload::send(Bytes payload, bool last) {
  checkpoint_wire::Request request;
  request.set_shard(result_.shard.name);
  request.mutable_write()->set_offset(offset_);
  request.mutable_write()->set_expected_bytes(expected_bytes_);
  request.mutable_write()->set_last(last);
  offset_ += payload.size();
  for (Target& target : targets_) {
    if (target.failed) continue;
    Bytes own;
    if (&target == &targets_.back()) {
      own.swap(payload);
    } else {
      own.reserve(payload.size() + checkpoint_wire::envelope_room_bytes);
      own.append(payload);
    }
    ++target.unanswered;
    calls_.call(target.replica, request, std::move(own),
                lifetime_.guard([this, &target](const checkpoint_wire::Reply& reply, const Bytes&) {
                  answered(target, reply);
                }),
                /*last_resort=*/targets_.size() == 1, all_are_late_);
  }
  note_who_is_late();
}

void Upload::note_who_is_late() {
  *all_are_late_ =
      std::ranges::all_of(targets_, [](const Target& to) { return to.failed || to.unanswered != 0; });
}

void Upload::answered(Target& target, const checkpoint_wire::Reply& reply) {
  --target.unanswered;
  if (reply.status() != checkpoint_wire::Reply::DONE && !std::exchange(target.failed, true)) {
    result_.failed.push_back(target.replica.name);
    result_.reason = target.replica.name + " " + reply.reason();
  }
  note_who_is_late();
  pump();
}

void Upload::end() {
  result_.shard.bytes = index_.file_bytes();
  result_.shard.index_checksum = index_.index_checksum();
  result_.shard.box = index_.box();
  for (const Target& target : targets_) {
    if (!target.failed) result_.shard.replicas.push_back(target.replica.name);
  }
  tell(std::exchange(done_, nullptr), result_);
}

}  // namespace halo
