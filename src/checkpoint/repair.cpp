#include "checkpoint/repair.hpp"

#include <fmt/format.h>

namespace halo {
namespace {

using checkpoint_wire::Reply;

/// Each copy under way takes memory on its new replica, and they may all have the same one.
size_t most_under_way(const Replicas& replicas) { return std::clamp<size_t>(replicas.size(), 4, 64); }

}  // namespace

Repair::Repair(Calls& calls, std::vector<Shard> shards, ReplicasPtr replicas, Redundancy redundancy,
               std::vector<std::string> shunned, double bytes_per_second,
               CheckpointStore::Done<RepairResult> done, Sources sources)
    : StoreOperationOf(calls),
      replicas_(std::move(replicas)),
      redundancy_(redundancy),
      shunned_(std::move(shunned)),
      bytes_per_second_(bytes_per_second),
      sources_(sources),
      done_(std::move(done)),
      result_{.shards = std::move(shards)} {
  pump();
}

void Repair::hurry() {
  hurried_ = true;
  if (under_way_ != 0) pump();
}

void Repair::pump() {
  const size_t most = hurried_ || bytes_per_second_ == 0 ? most_under_way(*replicas_) : 1;
  while (under_way_ < most && next_shard_ < result_.shards.size()) {
    ++under_way_;
    Work work{.shard = next_shard_++, .refused = shunned_};
    if (sources_ == Sources::damaged) work.damaged.swap(result_.shards[work.shard].replicas);
    advance(std::move(work));
  }
  if (under_way_ == 0) tell(std::move(done_), std::move(result_));
}

void Repair::advance(Work work) {
  const Shard& shard = result_.shards[work.shard];
  Replicas present;
  for (const std::string& name : shard.replicas) {
    if (const Replica* replica = find_replica(*replicas_, name)) present.push_back(*replica);
  }
  if (count_copies({shard}, present).meets(redundancy_)) return end(work, true);
  if (present.empty() && work.damaged.empty()) {
    work.reason = "none of its replicas is there";
    return end(work, false);
  }
  const Replica* target = place_copy(shard, *replicas_, redundancy_, turn_++, work.refused);
  if (target != nullptr) return ask(work, *target, false);
  if (work.refused.empty() || work.last_round) return end(work, false);
  work.last_round = true;
  work.refused.clear();
  advance(std::move(work));
}

void Repair::ask(const Work& work, const Replica& target, bool again) {
  const Shard& shard = result_.shards[work.shard];
  checkpoint_wire::Request request;
  request.set_shard(shard.name);
  checkpoint_wire::Copy& copy = *request.mutable_copy();
  copy.set_bytes(shard.bytes);
  copy.set_index_checksum(shard.index_checksum);
  copy.set_again(again);
  copy.set_hurry(hurried_);
  copy.set_bytes_per_second(bytes_per_second_);
  *copy.mutable_target() = checkpoint_wire::to_wire(target);
  for (const std::string& name : work.damaged.empty() ? shard.replicas : work.damaged) {
    if (const Replica* replica = find_replica(*replicas_, name))
      *copy.add_sources() = checkpoint_wire::to_wire(*replica);
  }
  calls_.call(
      target, request, {},
      lifetime_.guard([this, work = work, &target](const Reply& reply, const Bytes&) mutable {
        if (reply.status() == Reply::BUSY) return ask(work, target, true);
        if (reply.status() == Reply::DONE) {
          result_.shards[work.shard].replicas.push_back(target.name);
        } else if (reply.status() == Reply::MISSING) {  // the sources failed, as they would for any target
          work.reason = reply.reason();
          end(work, false);
          return pump();
        } else {
          work.refused.push_back(target.name);
          work.reason = target.name + " " + reply.reason();
          if (reply.status() == Reply::SILENT) shunned_.push_back(target.name);
        }
        advance(std::move(work));
        pump();
      }));
}

void Repair::end(const Work& work, bool met) {
  --under_way_;
  Shard& shard = result_.shards[work.shard];
  if (met) {
    std::erase_if(shard.replicas, [&](const std::string& name) {
      const Replica* replica = find_replica(*replicas_, name);
      return replica == nullptr || replica->leaving;
    });
  } else if (result_.failure.empty()) {
    result_.failure =
        fmt::format("cannot keep {} on {} {}: {}", shard.name, redundancy_.copies,
                    redundancy_.share_machines ? "nodes" : "machines",
                    work.reason.empty() ? "too few are there with room on their disks" : work.reason);
  }
}

}  // namespace halo
