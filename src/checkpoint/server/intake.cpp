#include "checkpoint/server/intake.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <charconv>

#include "checkpoint/server/local_store.hpp"

namespace halo {
namespace {

using checkpoint_wire::Reply;

/// Far longer than a sender waits for the slowest of its replicas.
constexpr Duration longest_silence = std::chrono::minutes(5);
constexpr Duration pause_after_failed_sweep = std::chrono::seconds(5);
constexpr Duration time_to_forget_refusal = std::chrono::minutes(1);

std::string temporary_path(std::string name, uint64_t serial) {
  std::ranges::replace(name, '/', '+');
  return fmt::format("{}/{}.{}", incoming_folder, name, serial);
}

bool is_temporary(const std::string& path) {
  const std::string name = final_path(path);
  uint64_t serial = 0;
  std::from_chars(path.data() + path.rfind('.') + 1, path.data() + path.size(), serial);
  return id_in_name(name) && temporary_path(name, serial) == path;
}

Reply refusal(const std::string& reason) { return reply_of(Reply::REFUSED, reason); }

constexpr const char* name_in_use = "has another shard of that name";

}  // namespace

std::string final_path(std::string_view path) {
  if (!path.starts_with(std::string(incoming_folder) + '/')) return std::string(path);
  path.remove_prefix(incoming_folder.size() + 1);
  std::string name(path.substr(0, path.rfind('.')));
  std::ranges::replace(name, '+', '/');
  return name;
}

Intake::Intake(Calls& calls, Disk& disk, LocalStore& local_store)
    : calls_(calls), disk_(disk), local_store_(local_store) {
  remove_leftovers();
}

void Intake::remove_leftovers() {
  const auto listed = [this](std::error_code error, const std::vector<Disk::Entry>& files) {
    is_sweep_due_ = false;
    if (error) sweep_later();
    for (const Disk::Entry& file : files) {
      if (is_temporary(file.path) && !in_use_.contains(file.path)) remove(file.path);
    }
  };
  disk_.list(std::string(incoming_folder), local_store_.from_disk(listed));
}

void Intake::sweep_later() {
  if (std::exchange(is_sweep_due_, true)) return;
  calls_.loop().after(pause_after_failed_sweep, lifetime_.guard([this] { remove_leftovers(); }));
}

void Intake::remove(const std::string& temporary) {
  in_use_.erase(temporary);
  ++removals_;
  disk_.remove(temporary, lifetime_.guard([this](std::error_code error) {
    --removals_;
    if (error) sweep_later();
  }));
}

void Intake::write(const Address& from, const std::string& name, const checkpoint_wire::Write& write,
                   Bytes payload, Calls::Answer answer) {
  const Key key{name, from};
  if (write.offset() == 0) {
    if (const auto earlier = arrivals_.find(key); earlier != arrivals_.end()) cancel(earlier);
    const bool is_repeat = local_store_.holds(name);
    if (!is_repeat && room_for(name, write.expected_bytes()) < write.expected_bytes())
      return answer(refuse(), {});
    ++serials_;
    arrivals_[key] = {serials_, is_repeat ? "" : temporary_path(name, serials_),
                      is_repeat ? 0 : write.expected_bytes()};
    if (!is_repeat) in_use_.insert(arrivals_[key].temporary);
    // A leftover may have the same name. The sender hears of a failure from the write.
    if (!is_repeat && (is_sweep_due_ || removals_ != 0))
      disk_.remove(arrivals_[key].temporary, unless_failed(
                                                 key, [](const Reply&, const Bytes&) {}, [] {}));
  }
  const auto found = arrivals_.find(key);
  if (found == arrivals_.end() || found->second.next_offset != write.offset()) {
    return answer(refusal("has missed a part of the shard"), {});
  }
  Arrival& arrival = found->second;
  if (!arrival.temporary.empty() && write.offset() > arrival.expected_bytes &&
      room_for(name, write.offset()) < payload.size()) {
    cancel(found);
    return answer(refuse(), {});
  }
  if (!arrival.temporary.empty()) free_bytes_ -= std::min<uint64_t>(free_bytes_, payload.size());
  arrival.next_offset += payload.size();
  arrival.heard = calls_.loop().now();
  if (write.last()) return complete(key, write.offset(), std::move(payload), answer);
  if (arrival.temporary.empty()) return answer(reply_of(Reply::DONE), {});
  const bool is_whole_slice = payload.size() >= calls_.settings().slice_bytes;
  disk_.write(arrival.temporary, write.offset(), std::make_shared<const Bytes>(std::move(payload)),
              unless_failed(key, answer, [=, this, began = arrival.heard, end = arrival.next_offset] {
                arrivals_.at(key).written_bytes = end;
                if (is_whole_slice) timer_.note(began, calls_.loop().now());
                answer(reply_of(Reply::DONE), {});
              }));
}

/// The disk may or may not have counted a write that is under way. So between those bounds an own count
/// holds.
uint64_t Intake::free_after_writes() {
  uint64_t under_way = 0;
  for (const auto& [key, arrival] : arrivals_) {
    if (!arrival.temporary.empty()) under_way += arrival.next_offset - arrival.written_bytes;
  }
  const uint64_t reported = disk_.free_bytes();
  return free_bytes_ = std::clamp(free_bytes_, reported - std::min(reported, under_way), reported);
}

/// Less the reserve, and what uploads have yet to bring, unless their senders are silent. A part of the
/// reserve is lent where a refusal would cost far more than it spares:
/// - to a model, since `--forget-earlier` makes room only once that is stored;
/// - to a manifest or a log segment, without which a save that has fitted is given up;
/// - to the last quarter of what this disk has of a save, so that a save fits disks whose room is not a whole
///   number of shards. If each shard had its own quarter, a large one would shut out a small one that came
///   later.
uint64_t Intake::room_for(const std::string& name, uint64_t file_bytes) {
  const uint64_t reserve = calls_.settings().reserve_bytes;
  const SaveId save = id_in_name(name).value_or(SaveId());
  const bool is_model = is_blob(name) && !is_manifest(name) && save.epoch == 0;
  uint64_t save_bytes = file_bytes + local_store_.bytes_of(save);
  for (const auto& [key, arrival] : arrivals_) {
    if (key.first != name && key.first.starts_with(name_prefix(save))) save_bytes += arrival.expected_bytes;
  }
  const uint64_t lent = is_model        ? reserve / 2
                        : is_blob(name) ? reserve / 4
                                        : std::min(reserve / 8, save_bytes / 4);
  uint64_t bytes = free_after_writes();
  bytes -= std::min(bytes, reserve - lent);
  for (const auto& [key, arrival] : arrivals_) {
    if (calls_.loop().now() - arrival.heard > calls_.settings().patience) continue;
    bytes -= std::min(bytes, arrival.expected_bytes - std::min(arrival.expected_bytes, arrival.next_offset));
  }
  return bytes;
}

Reply Intake::refuse(std::error_code error) {
  const Duration now = calls_.loop().now();
  if (now >= refusal_ends_) refusal_ = DiskRefusal::some;
  refusal_ends_ = now + time_to_forget_refusal;
  if (error == std::errc::no_space_on_device || error.value() == EDQUOT) refusal_ = DiskRefusal::over_quota;
  if (error) return refusal("cannot write to its disk: " + error.message());
  if (disk_.medium() != Medium::memory) return refusal("has no room on its disk");
  return refusal("has no room on its disk, which is in memory and may take half of its --memory-limit");
}

DiskRefusal Intake::disk_refusal() const {
  if (calls_.loop().now() < refusal_ends_) return refusal_;
  return disk_.free_bytes() <= calls_.settings().reserve_bytes ? DiskRefusal::some : DiskRefusal::none;
}

DiskHealth Intake::disk_health() const {
  DiskHealth health = timer_.health(calls_.loop().now());
  health.fails = local_store_.hangs() || local_store_.fails_reads();
  return health;
}

void Intake::complete(const Key& key, uint64_t offset, Bytes tail, const Calls::Answer& answer) {
  const auto arrival = arrivals_.find(key);
  Shard shard;
  try {
    shard = local_store_.describe(key.first, ShardIndex::parse(tail));
    if (shard.bytes != offset + tail.size()) throw Corrupt("the index is another shard's");
  } catch (const Corrupt& error) {
    cancel(arrival);
    return answer(refusal(error.what()), {});
  }
  const std::string temporary = arrival->second.temporary;
  if (temporary.empty()) {
    arrivals_.erase(arrival);
    return local_store_.examine(shard.name, [shard, answer](Reply::Status status, const Shard& held) {
      if (status != Reply::DONE) return answer(refusal("has just lost its copy"), {});
      answer(held == shard ? reply_of(Reply::DONE) : refusal(name_in_use), {});
    });
  }
  disk_.write(temporary, offset, std::make_shared<const Bytes>(std::move(tail)),
              unless_failed(key, answer, [=, this] {
                arrivals_.at(key).written_bytes = shard.bytes;
                disk_.sync(temporary, unless_failed(key, answer, [=, this] {
                             arrivals_.erase(key);
                             publish(temporary, shard, answer);
                           }));
              }));
}

/// A file that has the name already is replaced only if it is damaged, or was never counted as a copy.
void Intake::publish(const std::string& temporary, const Shard& shard, const Calls::Answer& answer) {
  const auto discard = [=, this](Reply reply) {
    remove(temporary);
    answer(std::move(reply), {});
  };
  if (!publishing_.insert(shard.name).second)
    return discard(refusal("is taking the shard from another node"));
  const auto renamed = local_store_.from_disk([=, this](std::error_code error) {
    publishing_.erase(shard.name);
    if (error) return discard(refuse(error));
    in_use_.erase(temporary);
    local_store_.add(shard);
    answer(reply_of(Reply::DONE), {});
  });
  local_store_.examine(shard.name, [=, this](Reply::Status status, const Shard& held) {
    const bool is_other = status == Reply::DONE && held != shard;
    if (status != Reply::REFUSED && !is_other && !local_store_.holds(shard.name))
      return disk_.rename(temporary, shard.name, renamed);
    publishing_.erase(shard.name);
    if (status != Reply::DONE) return discard(refusal("cannot read its disk"));
    discard(is_other ? refusal(name_in_use) : reply_of(Reply::DONE));
  });
}

Disk::Done Intake::unless_failed(const Key& key, Calls::Answer answer, std::function<void()> next) {
  return local_store_.from_disk([this, key, serial = arrivals_.at(key).serial, answer = std::move(answer),
                                 next = std::move(next)](std::error_code error) {
    const auto arrival = arrivals_.find(key);
    if (arrival == arrivals_.end() || arrival->second.serial != serial) {
      return answer(refusal("has given the shard up"), {});
    }
    if (!error) return next();
    cancel(arrival);
    answer(refuse(error), {});
  });
}

Intake::Arrivals::iterator Intake::cancel(Arrivals::iterator arrival) {
  if (!arrival->second.temporary.empty()) remove(arrival->second.temporary);
  return arrivals_.erase(arrival);
}

void Intake::cancel_if(const std::function<bool(const std::string&)>& unwanted) {
  for (auto arrival = arrivals_.begin(); arrival != arrivals_.end();)
    arrival = unwanted(arrival->first.first) ? cancel(arrival) : std::next(arrival);
}

void Intake::cancel_stale() {
  const Duration limit = calls_.loop().now() - longest_silence;
  for (auto arrival = arrivals_.begin(); arrival != arrivals_.end();)
    arrival = arrival->second.heard < limit ? cancel(arrival) : std::next(arrival);
}

}  // namespace halo
