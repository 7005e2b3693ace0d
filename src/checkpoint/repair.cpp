#include "checkpoint/repair.hpp"

#include <fmt/format.h>

namespace halo {
namespace {

using checkpoint_wire::Reply;

/// Each copy under way takes memory on its new replica, and they may all have the same one.
size_t most_under_way(const Replicas& replicas) { return std::clamp<size_t>(replicas.size(), 4, 64); }

}  // namespace

CopyOrder::CopyOrder(Calls& calls, const Shard& shard, const Replicas& sources, Replica target,
                     double bytes_per_second, std::shared_ptr<bool> hurried, Done done, bool is_surplus)
    : StoreOperationOf(calls),
      target_(std::move(target)),
      hurried_(std::move(hurried)),
      done_(std::move(done)) {
  request_.set_shard(shard.name);
  checkpoint_wire::Copy& copy = *request_.mutable_copy();
  copy.set_is_surplus(is_surplus);
  copy.set_bytes(shard.bytes);
  copy.set_index_checksum(shard.index_checksum);
  copy.set_bytes_per_second(bytes_per_second);
  *copy.mutable_target() = checkpoint_wire::to_wire(target_);
  for (const Replica& source : sources) *copy.add_sources() = checkpoint_wire::to_wire(source);
  ask();
}

void CopyOrder::ask() {
  request_.mutable_copy()->set_hurry(*hurried_);
  calls_.call(target_, request_, {}, lifetime_.guard([this](const Reply& reply, const Bytes&) {
    if (reply.status() == Reply::BUSY) return ask();
    // MISSING tells of the sources, and the rest of the target.
    const std::string subject = reply.status() == Reply::MISSING ? "" : target_.name + " ";
    tell(done_, reply.status(), reply.status() == Reply::DONE ? "" : subject + reply.reason());
  }));
  request_.mutable_copy()->set_again(true);
}

Repair::Repair(Calls& calls, std::vector<Shard> shards, ReplicasPtr replicas, Redundancy redundancy,
               std::vector<std::string> shunned, double bytes_per_second,
               CheckpointStore::Done<RepairResult> done)
    : StoreOperationOf(calls),
      replicas_(std::move(replicas)),
      redundancy_(redundancy),
      shunned_(std::move(shunned)),
      bytes_per_second_(bytes_per_second),
      done_(std::move(done)),
      result_{.shards = std::move(shards)} {
  pump();
}

void Repair::hurry() {
  *hurried_ = true;
  if (under_way_ != 0) pump();
}

void Repair::pump() {
  const size_t most = *hurried_ || bytes_per_second_ == 0 ? most_under_way(*replicas_) : 1;
  while (under_way_ < most && next_shard_ < result_.shards.size()) {
    ++under_way_;
    advance({.shard = next_shard_++, .refused = shunned_});
  }
  if (under_way_ == 0) tell(std::move(done_), std::move(result_));
}

bool Repair::has_copies(const Work& work) const {
  return count_copies({result_.shards[work.shard]}, *replicas_).meets(redundancy_);
}

void Repair::advance(Work work) {
  const Shard& shard = result_.shards[work.shard];
  Replicas present;
  for (const std::string& name : shard.replicas) {
    if (const Replica* replica = find_replica(*replicas_, name)) present.push_back(*replica);
  }
  if (present.empty()) {
    work.reason = "none of its replicas is there";
    return end(work, false);
  }
  const Replica* target = place_copy(shard, *replicas_, redundancy_, turn_, work.refused);
  // A copy that would only add a durable place is tried once on each.
  if (target == nullptr && has_copies(work)) return end(work, true);
  ++turn_;
  if (target != nullptr) return ask(work, *target, present);
  if (work.refused.empty() || work.last_round) return end(work, false);
  work.last_round = true;
  work.refused.clear();
  advance(std::move(work));
}

void Repair::ask(const Work& work, const Replica& target, const Replicas& sources) {
  auto ended = [this, work = work, &target](Reply::Status status, std::string reason) mutable {
    orders_.erase(work.shard);
    if (status != Reply::DONE) work.reason = std::move(reason);
    if (status == Reply::SILENT) shunned_.push_back(target.name);
    (status == Reply::DONE ? result_.shards[work.shard].replicas : work.refused).push_back(target.name);
    // If the sources have failed, they would for any target.
    status == Reply::MISSING ? end(work, has_copies(work)) : advance(std::move(work));
    pump();
  };
  orders_[work.shard] = std::make_unique<CopyOrder>(calls_, result_.shards[work.shard], sources, target,
                                                    bytes_per_second_, hurried_, std::move(ended));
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
