// Some vaults on simulated machines, with a state to save and ways to wait for each order.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "checkpoint/vault.hpp"
#include "platform/sim/world.hpp"
#include "support/sample_state.hpp"

namespace halo {

struct Restored {
  RestoreResult result;
  uint64_t agents = 0;
  Digest digest;
};

class Vaults {
 public:
  static constexpr uint64_t run = 7;
  static constexpr size_t parcels_per_node = 12;

  /// Node i is called "ni", and has slab i of the state.
  explicit Vaults(size_t count, uint64_t seed = 1) : world(seed), vaults_(count) {
    for (size_t node = 0; node < count; ++node) {
      const std::string name = fmt::format("n{}", node);
      holders.push_back({.name = name, .address = name + ":1", .machine = name});
      world.add_machine(name + ":1").install([this, node, name](sim::Process& process) {
        vaults_[node] =
            &process.emplace<Vault>(process.loop(), process.network(), &process.disk(), settings(name));
        vaults_[node]->set_model(run, model);
      });
    }
    world.add_client("client").install([this](sim::Process& process) {
      client_ = &process.emplace<Vault>(process.loop(), process.network(), nullptr, settings(""));
    });
  }

  static VaultSettings settings(const std::string& name) {
    return {.name = name,
            .bytes_per_second = 1e6,
            .reserve_bytes = 1000,
            .chunk_bytes = 16384,
            .window_chunks = 4,
            .piece_bytes = 8192};
  }

  size_t size() const { return vaults_.size(); }
  Vault& operator[](size_t node) { return *vaults_[node]; }
  Vault& client() { return *client_; }
  sim::Machine& machine(size_t node) { return world.machines()[node]; }
  sim::Machine& machine(const std::string& name) { return *world.find(name + ":1"); }
  HoldersPtr listed() const { return std::make_shared<const Holders>(holders); }

  /// Parcels of mixed sizes, of which every other one compresses. They are made once, since the padding in
  /// their records would differ each time.
  std::vector<Bytes> parcels(size_t node) const {
    std::vector<Bytes>& parcels = parcels_[node];
    if (!parcels.empty()) return parcels;
    for (size_t index = node * parcels_per_node; index < (node + 1) * parcels_per_node; ++index) {
      const Box box = sample::slab(model->domain.box(), index, size() * parcels_per_node);
      parcels.push_back(sample::parcel(model->world, box, index % 6 < 2 ? 90 : 6, index));
    }
    return parcels;
  }

  /// The padding of the sample's letters is not set, so parcels that are made twice may differ in it.
  void use_parcels_of(const Vaults& other) {
    for (size_t node = 0; node < size(); ++node) parcels_[node] = other.parcels(node);
  }

  Digest true_digest() const {
    Digest sum;
    for (size_t node = 0; node < size(); ++node) sum += sample::digest(model->world, parcels(node));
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
    return {id, static_cast<uint32_t>(node), model, parcels(node), listed(), redundancy};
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
  Restored restore(Vault& vault, const std::vector<Piece>& pieces,
                   const std::vector<Box>& region = {everywhere}) {
    Restored restored;
    const auto deliver = [&](const Bytes& parcel, const std::function<void()>& freed) {
      for (const Box& box : region) {
        const Bytes part = clip(model->world, unpack(model->world, parcel), box);
        if (!part.empty()) restored.agents += unpack(model->world, part).agents();
        restored.digest += sample::digest(model->world, {part});
      }
      freed();
    };
    restored.result = wait<RestoreResult>([&](auto done) {
      return vault.restore({pieces, region, listed(), deliver}, done);
    });
    return restored;
  }

  CheckResult verify(const std::vector<Piece>& pieces) {
    return wait<CheckResult>([&](auto done) { return client().verify(pieces, model, listed(), done); });
  }

  RepairResult repair(const std::vector<Piece>& pieces) {
    return wait<RepairResult>([&](auto done) { return client().repair(pieces, listed(), redundancy, done); });
  }

  std::vector<Piece> inventory(size_t node) {
    return wait<std::vector<Piece>>([&](auto done) { return (*this)[node].inventory(done), 0; });
  }

  void cut_all_power() {
    for (size_t node = 0; node < size(); ++node) machine(node).cut_power();
    for (size_t node = 0; node < size(); ++node) machine(node).start();
  }

  /// Changes a copy behind its vault's back.
  void damage(const Piece& piece, size_t copy, const std::function<void(Bytes&)>& change) {
    sim::Drive& drive = machine(piece.holders.at(copy)).drive();
    Bytes bytes = *drive.find(piece.name);
    change(bytes);
    ASSERT_FALSE(drive.replace(piece.name, std::move(bytes)));
  }

  ModelPtr model = sample::model();
  sim::World world;
  Holders holders;
  Redundancy redundancy;

 private:
  std::vector<Vault*> vaults_;
  Vault* client_ = nullptr;
  mutable std::map<size_t, std::vector<Bytes>> parcels_;
};

}  // namespace halo
