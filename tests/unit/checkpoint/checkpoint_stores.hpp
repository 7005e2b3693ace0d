// Some checkpoint stores on simulated machines, with a state to save and ways to wait for each order.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "checkpoint/checkpoint_store.hpp"
#include "platform/sim/sim_world.hpp"
#include "support/sample_state.hpp"

namespace halo {

struct Restored {
  RestoreResult result;
  uint64_t agents = 0;
  Digest digest;
};

class CheckpointStores {
 public:
  static constexpr uint64_t run = 7;
  static constexpr size_t chunks_per_node = 12;

  /// Node i is called "ni", and has slab i of the state.
  /// `adjust` sees the settings of each store that starts.
  explicit CheckpointStores(size_t count, uint64_t seed = 1,
                            const std::function<void(sim::Process&, CheckpointSettings&)>& adjust = {})
      : world(seed), stores_(count) {
    const auto start = [adjust](sim::Process& process, const std::string& name) {
      CheckpointSettings own = settings(name);
      if (adjust) adjust(process, own);
      return &process.emplace<CheckpointStore>(process.loop(), process.network(),
                                               name.empty() ? nullptr : &process.disk(), own);
    };
    for (size_t node = 0; node < count; ++node) {
      const std::string name = fmt::format("n{}", node);
      replicas.push_back({.name = name, .address = name + ":1", .machine = name});
      world.add_machine(name + ":1").install([=, this](sim::Process& process) {
        stores_[node] = start(process, name);
        stores_[node]->set_model(run, model);
      });
    }
    world.add_client("client").install([=, this](sim::Process& process) { client_ = start(process, ""); });
  }

  static CheckpointSettings settings(const std::string& name) {
    return {.name = name,
            .bytes_per_second = 1e6,
            .reserve_bytes = 1000,
            .slice_bytes = 16384,
            .window_slices = 4,
            .shard_bytes = 8192};
  }

  size_t size() const { return stores_.size(); }
  CheckpointStore& operator[](size_t node) { return *stores_[node]; }
  CheckpointStore& client() { return *client_; }
  sim::Machine& machine(size_t node) { return world.machines()[node]; }
  sim::Machine& machine(const std::string& name) { return *world.find(name + ":1"); }
  ReplicasPtr listed() const { return std::make_shared<const Replicas>(replicas); }

  /// Chunks of mixed sizes, of which every other one compresses. They are made once, since the padding in
  /// their records would differ each time.
  std::vector<Bytes> chunks(size_t node) const {
    std::vector<Bytes>& chunks = chunks_[node];
    if (!chunks.empty()) return chunks;
    for (size_t index = node * chunks_per_node; index < (node + 1) * chunks_per_node; ++index) {
      const Box box = sample::slab(model->domain.box(), index, size() * chunks_per_node);
      chunks.push_back(sample::chunk(model->world, box, index % 6 < 2 ? 90 : 6, index));
    }
    return chunks;
  }

  /// The padding of the sample's agent messages is not set, so chunks that are made twice may differ in it.
  void use_chunks_of(const CheckpointStores& other) {
    for (size_t node = 0; node < size(); ++node) chunks_[node] = other.chunks(node);
  }

  Digest true_digest() const {
    Digest sum;
    for (size_t node = 0; node < size(); ++node) sum += sample::digest(model->world, chunks(node));
    return sum;
  }

  /// Gives `order` a callback, and runs the world until that has been called.
  template <class Result, class Order>
  Result wait(Order order) {
    std::optional<Result> result;
    [[maybe_unused]] const auto job = order([&](Result given) { result = std::move(given); });
    EXPECT_TRUE(world.run_until([&] { return result.has_value(); }, std::chrono::minutes(10)));
    return std::move(result.value());
  }

  SaveOrder save_order(size_t node, SaveId id) const {
    return {id, static_cast<uint32_t>(node), model, chunks(node), listed(), redundancy};
  }

  SaveResult save(size_t node, SaveId id = {run, 10, 1}) {
    return wait<SaveResult>([&](auto done) { return (*this)[node].save(save_order(node, id), done); });
  }

  Manifest save_all(SaveId id = {run, 10, 1}) {
    Manifest manifest{id};
    for (size_t node = 0; node < size(); ++node) {
      const SaveResult result = save(node, id);
      EXPECT_EQ(result.failure, "");
      manifest.merge(result.part);
    }
    return manifest;
  }

  /// Counts and digests what is delivered inside `region`.
  Restored restore(CheckpointStore& checkpoint_store, const std::vector<Shard>& shards,
                   const std::vector<Box>& region = {everywhere}) {
    Restored restored;
    const auto deliver = [&](const Bytes& chunk, const std::function<void()>& freed) {
      for (const Box& box : region) {
        const Bytes part = clip(model->world, unpack(model->world, chunk), box);
        if (!part.empty()) restored.agents += unpack(model->world, part).agents();
        restored.digest += sample::digest(model->world, {part});
      }
      freed();
    };
    restored.result = wait<RestoreResult>([&](auto done) {
      return checkpoint_store.restore({shards, region, listed(), deliver}, done);
    });
    return restored;
  }

  CheckResult verify(const std::vector<Shard>& shards) {
    return wait<CheckResult>([&](auto done) { return client().verify(shards, model, listed(), done); });
  }

  RepairResult repair(const std::vector<Shard>& shards) {
    return wait<RepairResult>([&](auto done) { return client().repair(shards, listed(), redundancy, done); });
  }

  std::vector<Shard> inventory(size_t node) {
    return wait<std::vector<Shard>>([&](auto done) { return (*this)[node].inventory(done), 0; });
  }

  void cut_all_power() {
    for (size_t node = 0; node < size(); ++node) machine(node).cut_power();
    for (size_t node = 0; node < size(); ++node) machine(node).start();
  }

  /// Changes a copy behind its checkpoint store's back.
  void damage(const Shard& shard, size_t copy, const std::function<void(Bytes&)>& change) {
    sim::Drive& drive = machine(shard.replicas.at(copy)).drive();
    Bytes bytes = *drive.find(shard.name);
    change(bytes);
    ASSERT_FALSE(drive.replace(shard.name, std::move(bytes)));
  }

  ModelPtr model = sample::model();
  sim::SimWorld world;
  Replicas replicas;
  Redundancy redundancy;

 private:
  std::vector<CheckpointStore*> stores_;
  CheckpointStore* client_ = nullptr;
  mutable std::map<size_t, std::vector<Bytes>> chunks_;
};

}  // namespace halo
