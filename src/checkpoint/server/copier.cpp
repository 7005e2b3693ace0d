#include "checkpoint/server/copier.hpp"

#include "checkpoint/any_manifest.hpp"
#include "checkpoint/check.hpp"

namespace halo {
namespace {

using checkpoint_wire::Reply;

/// With the order's sources as its replicas.
Shard shard_of(const std::string& name, const checkpoint_wire::Copy& order) {
  Shard shard{name, order.bytes(), order.index_checksum()};
  for (const checkpoint_wire::Node& source : order.sources()) shard.replicas.push_back(source.name());
  return shard;
}

ReplicasPtr nodes_in(const checkpoint_wire::Copy& order) {
  auto nodes = std::make_shared<Replicas>();
  for (const checkpoint_wire::Node& source : order.sources()) nodes->push_back(from_wire(source));
  nodes->push_back(from_wire(order.target()));
  return nodes;
}

}  // namespace

void Copier::copy(const std::string& name, const checkpoint_wire::Copy& order, Calls::Answer answer) {
  if (const auto known = copyings_.find(name); known != copyings_.end() && known->second.outcome) {
    if (order.again() && order.is_surplus() == known->second.is_surplus)
      return answer(*known->second.outcome, {});
    copyings_.erase(known);
  }
  const bool is_new = !copyings_.contains(name);
  Copying& copying = copyings_[name];
  if (!is_new && copying.is_surplus != order.is_surplus())
    return answer(reply_of(Reply::REFUSED, "is at work on another order for that file"), {});
  copying.askers[++asks_] = std::move(answer);
  if (is_new) order.is_surplus() ? start_deletion(copying, name, order) : start(copying, name, order);
  if (order.hurry() && copying.upload) copying.upload->hurry();
  calls_.loop().after(calls_.settings().patience / 8, copying.lifetime.guard([&copying, ask = asks_] {
    if (const auto asker = copying.askers.extract(ask)) asker.mapped()(reply_of(Reply::BUSY), {});
  }));
}

void Copier::start(Copying& copying, const std::string& name, const checkpoint_wire::Copy& order) {
  if (is_any_manifest(name)) {
    const auto ended = [this, name](bool is_held) {
      end(name, is_held ? reply_of(Reply::DONE) : reply_of(Reply::MISSING, "no node's folder has it"));
    };
    return local_store_.copy_manifest_from_neighbour(*id_in_name(name), copying.lifetime.guard(ended));
  }
  const CheckpointSettings& settings = calls_.settings();
  const Upload::Flow flow{settings.window_slices,
                          order.bytes_per_second() >= 1 ? order.bytes_per_second() : paced(settings, 0)};
  copying.upload = std::make_unique<Upload>(
      calls_, name, order.bytes(), Replicas{calls_.self()}, flow,
      [this, name, index_checksum = order.index_checksum()](const Upload::Result& result) {
        const bool synced = !result.shard.replicas.empty() && result.shard.index_checksum == index_checksum;
        end(name,
            synced ? reply_of(Reply::DONE) : reply_of(Reply::REFUSED, "could not copy it: " + result.reason));
      });

  const Shard shard = shard_of(name, order);
  const auto ended = [this, shard, &copying](const RestoreResult& result) {
    if (result.failure.empty()) return copying.upload->finish();
    if (!result.lost) return end(shard.name, reply_of(Reply::REFUSED, result.failure));
    local_store_.copy_from_neighbour(shard, copying.lifetime.guard([this, shard, result](bool is_held) {
      end(shard.name, is_held ? reply_of(Reply::DONE) : reply_of(Reply::MISSING, result.failure));
    }));
  };
  copying.fetch = read_from_replicas(calls_, shard, nodes_in(order),
                                     {std::bind_front(&Upload::add, copying.upload.get()), ended});
}

bool Copier::withholds(const std::string& name) const {
  const auto known = copyings_.find(name);
  return known != copyings_.end() && known->second.is_surplus && !known->second.outcome;
}

void Copier::start_deletion(Copying& copying, const std::string& name, const checkpoint_wire::Copy& order) {
  copying.is_surplus = true;
  const auto checked = [this, name, &copying](const CheckResult& result) {
    if (!result.faults.empty() || !result.unreadable.empty())
      return end(name, reply_of(Reply::REFUSED, "cannot read the copies that are to stay"));
    local_store_.remove_if(
        id_in_name(name)->run, [&](const std::string& file) { return file == name; },
        copying.lifetime.guard([this, name] { end(name, reply_of(Reply::DONE)); }));
  };
  copying.fetch = std::make_unique<Check>(
      calls_, Fetch::Order{{shard_of(name, order)}, nodes_in(order), Fetch::Want::digest}, checked);
}

void Copier::end(const std::string& name, const Reply& outcome) {
  Copying& copying = copyings_.at(name);
  copying.outcome = outcome;
  for (const auto& [ask, answer] : std::exchange(copying.askers, {})) answer(outcome, {});
  copying.fetch.reset();
  copying.upload.reset();
  calls_.loop().after(calls_.settings().patience,
                      copying.lifetime.guard([this, name] { copyings_.erase(name); }));
}

}  // namespace halo
