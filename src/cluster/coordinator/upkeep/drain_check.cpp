#include "cluster/coordinator/upkeep/drain_check.hpp"

#include "cluster/coordinator/facts/spare_saves.hpp"

namespace halo {
namespace {

constexpr Duration pause_after_fault = 2s;

}  // namespace

DrainCheck::DrainCheck(const Services& services, const Registry& registry, const Membership& membership,
                       ReplicaIndex& replica_index)
    : services_(services), registry_(registry), membership_(membership), replica_index_(replica_index) {}

void DrainCheck::advance(const std::function<bool(const Member&)>& is_ready) {
  const Duration now = services_.loop.now();
  if (now < next_look_) return;
  next_look_ = now + tick_period;
  std::set<uint64_t> present;
  for (const auto& [name, member] : membership_.members()) {
    if (!member.leaving) continue;
    present.insert(member.session);
    if (!is_ready(member)) continue;
    const auto [entry, is_new] = draining_nodes_.try_emplace(member.session);
    DrainingNode& draining_node = entry->second;
    if (is_new) {
      for (const RunMetadata& run : registry_.metadata().runs()) {
        RunFiles files = files_and_spares_of(run, replica_index_);
        for (const Shard* shard : files.shards()) {
          if (ReplicaIndex::may_have(member, *shard))
            draining_node.read_on[ReplicaIndex::key_of(*shard)] = {};
        }
      }
    }
    if (!draining_node.reading && now >= draining_node.not_before) read(draining_node);
  }
  std::erase_if(draining_nodes_, [&](const auto& entry) { return !present.contains(entry.first); });
}

bool DrainCheck::passed(const Member& member) {
  const auto found = draining_nodes_.find(member.session);
  return found != draining_nodes_.end() && unproven(found->second).empty();
}

std::vector<Shard> DrainCheck::unproven(const DrainingNode& draining_node) {
  const CopyCount room = replica_index_.room();
  std::vector<Shard> shards;
  for (const RunMetadata& run : registry_.metadata().runs()) {
    RunFiles files = files_and_spares_of(run, replica_index_);
    for (Shard* shard : files.shards()) {
      const auto known = draining_node.read_on.find(ReplicaIndex::key_of(*shard));
      // ReplicaIndex::can_spare judges a shard that has no copy.
      if (known == draining_node.read_on.end() || shard->replicas.empty()) continue;
      const auto has_read = [&](const std::string& replica) { return known->second.contains(replica); };
      Shard proven;
      std::ranges::copy_if(shard->replicas, std::back_inserter(proven.replicas), has_read);
      if (replica_index_.count(proven).meets(ReplicaIndex::needed_for(*shard, run, room))) continue;
      std::erase_if(shard->replicas, [&](const std::string& replica) {
        return has_read(replica) || membership_.find(replica)->leaving;
      });
      shards.push_back(std::move(*shard));
    }
  }
  return shards;
}

/// A replica that fails to read its copy stops listing it, and the repairer then has another made.
void DrainCheck::read(DrainingNode& draining_node) {
  const std::vector<Shard> shards = unproven(draining_node);
  if (shards.empty()) return;
  const auto done = [this, &draining_node, shards](const CheckResult& result) {
    std::set<std::pair<std::string, std::string>> failed;
    for (const CopyFault& fault : result.faults) {
      if (fault.kind == CopyFault::Kind::damaged) services_.log("{}", fault.text());
      failed.emplace(fault.shard, fault.replica);
    }
    for (const Shard& shard : shards) {
      for (const std::string& replica : shard.replicas) {
        if (!failed.contains({shard.name, replica}))
          draining_node.read_on[ReplicaIndex::key_of(shard)].insert(replica);
      }
    }
    if (!failed.empty()) draining_node.not_before = services_.loop.now() + pause_after_fault;
    draining_node.reading.reset();
  };
  draining_node.reading = services_.checkpoint_store.verify(shards, nullptr, replica_index_.replicas(), done);
}

}  // namespace halo
