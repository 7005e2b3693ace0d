#include "cluster/coordinator/epochs/relay.hpp"

namespace halo {
namespace {

constexpr Duration pause_after_failure = 2s;
constexpr Duration longest_failing = 60s;

}  // namespace

MemberSet Relay::out_of_reach(const WorkerSet& worker_set) {
  const std::vector<MemberSet>& broken = links_.broken();
  MemberSet far(broken.size());
  for (const Member* member : worker_set.nodes) far |= broken[links_.index_of(*member)];
  for (const std::string& name : damaging_nodes_) {
    const Member* member = membership_.find(name);
    if (member && std::ranges::count(worker_set.nodes, member) == 0) far.set(links_.index_of(*member));
  }
  return far;
}

bool Relay::narrow(Manifest& state, const WorkerSet& worker_set) {
  const MemberSet far = out_of_reach(worker_set);
  for (Shard& shard : state.shards)
    std::erase_if(shard.replicas, [&](const std::string& name) { return is_in(far, name); });
  return std::ranges::none_of(state.shards, [](const Shard& shard) { return shard.replicas.empty(); });
}

/// The shards of one replica go at a time. After a failure another replica has its turn.
void Relay::copy_some(const Manifest& state, const WorkerSet& worker_set) {
  if (copying_ || services_.loop.now() < not_before_) return;
  const MemberSet far = out_of_reach(worker_set);
  std::map<std::string, std::vector<Shard>> by_replica;
  for (const Shard& shard : state.shards) {
    if (!std::ranges::all_of(shard.replicas, [&](const std::string& name) { return is_in(far, name); }))
      continue;
    for (const std::string& name : shard.replicas) by_replica[name].emplace_back(shard).replicas = {name};
  }
  if (by_replica.empty()) return;
  auto& [name, shards] =
      *std::next(by_replica.begin(), static_cast<ptrdiff_t>(failures_ % by_replica.size()));
  const Member& source = *membership_.find(name);
  const MemberSet unfit = far | links_.broken()[links_.index_of(source)];
  Replicas places{source.as_replica()};
  places.front().leaving = true;  // so that its copy is read, and does not count
  for (const auto& [target, member] : membership_.members()) {
    if (!is_in(unfit, target)) places.emplace_back(member.as_replica()).leaving = false;
  }
  services_.log("copying {} shards from node {}, which not all nodes can reach", shards.size(), name);
  copying_since_ = services_.loop.now();
  copying_ = services_.order(
      &CheckpointStore::repair, [this](RepairResult result) { take(std::move(result)); }, std::move(shards),
      std::make_shared<const Replicas>(std::move(places)), Redundancy{.copies = 1});
  copying_->hurry();
}

void Relay::take(RepairResult result) {
  if (result.failure.empty()) {
    replica_index_.credit(result.shards, copying_since_);
    failing_since_.reset();
  } else {
    services_.log("cannot bring a shard within reach: {}", result.failure);
    ++failures_;
    if (!failing_since_) failing_since_ = services_.loop.now();
    not_before_ = services_.loop.now() + pause_after_failure;
  }
  changed_();
  copying_.reset();
}

bool Relay::is_hopeless() const {
  return failing_since_ && services_.loop.now() - *failing_since_ > longest_failing;
}

void Relay::reset() {
  copying_.reset();
  failing_since_.reset();
}

}  // namespace halo
