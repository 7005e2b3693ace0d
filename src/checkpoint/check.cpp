#include "checkpoint/check.hpp"

#include <algorithm>

namespace halo {

Check::Check(Calls& calls, Fetch::Order order, CheckpointStore::Done<CheckResult> done, CheckOf copies)
    : StoreOperationOf(calls), order_(std::move(order)), done_(std::move(done)), copies_(copies) {
  pump();
}

void Check::pump() {
  const size_t most_looks = std::clamp<size_t>(2 * order_.replicas->size(), 1, 32);
  while (looks_.size() < most_looks && next_shard_ < order_.shards.size()) {
    look_at_next_copy(looks_.insert(looks_.end(), {&order_.shards[next_shard_++]}));
  }
  if (looks_.empty()) tell(std::move(done_), std::move(result_));
}

void Check::look_at_next_copy(Looks::iterator look) {
  const Shard& shard = *look->shard;
  if (copies_ == CheckOf::any_copy) look->next_replica = shard.replicas.size();
  while (look->next_replica < shard.replicas.size() && silent_.contains(shard.replicas[look->next_replica])) {
    result_.faults.push_back({shard.name, shard.replicas[look->next_replica++], CopyFault::Kind::silent});
  }
  if (look->next_replica < shard.replicas.size()) {
    return read(*look, {shard.replicas[look->next_replica++]}, [this, look](const Fetch::Result& result) {
      if (result.failure.empty() && !look->sound) look->sound = result;
      note_faults(result);
      look_at_next_copy(look);
    });
  }
  if (look->sound) return tell([this, look] { end(look); });
  // The copies may be damaged in different places.
  std::vector<std::string> replicas = shard.replicas;
  std::erase_if(replicas, [&](const std::string& name) { return silent_.contains(name); });
  read(*look, std::move(replicas), [this, look](const Fetch::Result& result) {
    if (result.failure.empty()) look->sound = result;
    if (copies_ == CheckOf::any_copy) note_faults(result);
    end(look);
  });
}

void Check::note_faults(const Fetch::Result& result) {
  for (const CopyFault& fault : result.faults) {
    if (fault.kind == CopyFault::Kind::silent) silent_.insert(fault.replica);
    result_.faults.push_back(fault);
  }
}

void Check::read(Look& look, std::vector<std::string> replicas, CheckpointStore::Done<Fetch::Result> done) {
  Fetch::Order one{
      .shards = {*look.shard}, .replicas = order_.replicas, .want = order_.want, .model = order_.model};
  one.shards[0].replicas = std::move(replicas);
  look.fetch = std::make_unique<Fetch>(calls_, std::move(one), std::move(done));
}

void Check::end(Looks::iterator look) {
  if (look->sound) {
    result_.agents += look->sound->agents;
    result_.digest += look->sound->digest;
  } else {
    result_.unreadable.push_back(look->shard->name);
  }
  looks_.erase(look);
  pump();
}

}  // namespace halo
