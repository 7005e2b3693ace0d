#include "checkpoint/server/copier.hpp"

#include "checkpoint/any_manifest.hpp"

namespace halo {
namespace {

using checkpoint_wire::Reply;

}  // namespace

void Copier::copy(const std::string& name, const checkpoint_wire::Copy& order, Calls::Answer answer) {
  if (const auto known = copyings_.find(name); known != copyings_.end() && known->second.outcome) {
    if (order.again()) return answer(*known->second.outcome, {});
    copyings_.erase(known);
  }
  const bool is_new = !copyings_.contains(name);
  Copying& copying = copyings_[name];
  copying.askers[++asks_] = std::move(answer);
  if (is_new) start(copying, name, order);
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

  Shard shard{name, order.bytes(), order.index_checksum()};
  auto sources = std::make_shared<Replicas>();
  for (const checkpoint_wire::Node& source : order.sources()) {
    shard.replicas.push_back(source.name());
    sources->push_back(from_wire(source));
  }
  sources->push_back(from_wire(order.target()));
  const auto ended = [this, shard, &copying](const RestoreResult& result) {
    if (result.failure.empty()) return copying.upload->finish();
    if (!result.lost) return end(shard.name, reply_of(Reply::REFUSED, result.failure));
    local_store_.copy_from_neighbour(shard, copying.lifetime.guard([this, shard, result](bool is_held) {
      end(shard.name, is_held ? reply_of(Reply::DONE) : reply_of(Reply::MISSING, result.failure));
    }));
  };
  copying.fetch = read_from_replicas(calls_, shard, sources,
                                     {std::bind_front(&Upload::add, copying.upload.get()), ended});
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
