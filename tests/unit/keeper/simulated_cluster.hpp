// Keepers in the simulator, on nodes that do nothing but persist committed values and check what comes of it.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <map>
#include <string>
#include <vector>

#include "keeper/protocol/register_state.hpp"
#include "keeper/recovery.hpp"
#include "keeper/simulated_etcd.hpp"

namespace halo::keeping {

using namespace std::chrono_literals;

class SimulatedCluster {
 public:
  struct Node {
    sim::Machine* machine = nullptr;
    uint64_t generation = 0;  ///< as its present process knows it
    std::string waiting;
    size_t persisted = 0;
    bool persists = true;
    Keeper* keeper = nullptr;        ///< of its present process
    KnownCluster known;              ///< what its next process finds beside the keys
    std::string machine_name, rack;  ///< of its next process
  };

  SimulatedCluster(uint64_t seed, size_t node_count, size_t keepers = 3, size_t etcd_members = 3)
      : world(seed), nodes(node_count) {
    spdlog::set_level(std::getenv("HALO_TEST_LOG") != nullptr ? spdlog::level::info : spdlog::level::off);
    file_.identity = "test";
    file_.etcd_members = etcd_members;
    for (size_t i = 0; i < std::min(keepers, node_count); ++i) file_.keepers.push_back({address(i)});
    for (size_t i = 0; i < node_count; ++i) {
      nodes[i].machine = &world.add_machine(address(i));
      nodes[i].machine->install([this, i](sim::Process& process) { run(nodes[i], process); });
    }
  }

  static Address address(size_t node) { return fmt::format("n{}:1", node); }
  sim::Machine& operator[](size_t node) { return *nodes[node].machine; }

  /// True if the node persists a few more committed values within `limit`.
  bool progresses(size_t node, Duration limit = 30s) {
    const size_t goal = nodes[node].persisted + 3;
    return world.run_until([&] { return nodes[node].persisted >= goal; }, limit);
  }

  void cut_all_power() {
    for (Node& node : nodes) node.machine->cut_power();
  }

  /// Puts each node on the machine that its letter names. Call it before the world runs.
  void share_machines(std::string_view letters) { place(letters, &Node::machine_name); }
  void share_racks(std::string_view letters) { place(letters, &Node::rack); }

  /// As `halo drain`. True if the node is released within a minute.
  bool drain(size_t node) {
    auto released = std::make_shared<bool>(false);
    nodes[node].keeper->leave([=] { *released = true; }, /*returns=*/false);
    return world.run_until([=] { return *released; }, 1min);
  }

  /// As `halo cluster recover`, which is given the node `contact`. True if it succeeds within `limit`.
  bool recover(const std::vector<std::string>& gone, size_t contact, Duration limit = 30s) {
    auto done = std::make_shared<bool>(false);
    world.add_client("operator").install([=](sim::Process& process) {
      process.emplace<Recovery>(process.loop(), process.network(), std::vector{address(contact)}, gone,
                                [=](const std::string& obstacle) { *done = obstacle.empty(); });
    });
    return world.run_until([=] { return *done; }, limit);
  }

  /// What the node's disk holds; empty if nothing.
  Saved saved(size_t node) {
    const Bytes* bytes = nodes[node].machine->drive().find(saved_path);
    return bytes == nullptr ? Saved() : decode_saved(*bytes);
  }

  sim::SimWorld world;
  SimulatedEtcd etcd{world};
  std::vector<Node> nodes;
  std::vector<std::string> violations;

 private:
  struct Life {
    Node& node;
    sim::Process& process;
    Keeper& keeper;
  };

  void place(std::string_view letters, std::string Node::*name) {
    for (size_t node = 0; node < nodes.size(); ++node) {
      nodes[node].*name = std::string(1, letters[node]);
      nodes[node].machine->cut_power();
      nodes[node].machine->start();
    }
  }

  void run(Node& node, sim::Process& process) {
    node.generation = 0;
    node.waiting.clear();
    ClusterFile file = file_;
    file.known = node.known;
    node.keeper = &etcd.make_keeper(process, file, node.machine_name, node.rack);
    Life& life = process.emplace<Life>(Life{node, process, *node.keeper});
    life.keeper.start({[this, &node](uint64_t generation, Store&, const CommittedValue& carried) {
                         if (generation <= node.generation) violations.emplace_back("a generation went back");
                         node.generation = generation;
                         bootstrapped(generation, to_stored(carried));
                       },
                       [&node](const std::string& reason) { node.waiting = reason; }});
    persist_soon(life);
  }

  /// Every node acts as if it were the coordinator of the last generation that it has heard of.
  void persist_soon(Life& life) {
    life.process.loop().after(world.random().within({10ms, 1500ms}), [this, &life] {
      if (life.node.generation == 0 || !life.node.persists) return persist_soon(life);
      if (world.random().chance(0.2)) return confirm(life);
      ++revision_;
      const CommittedValue committed_value{life.node.generation, revision_, std::to_string(revision_)};
      life.keeper.persist(committed_value, [this, &life, committed_value](bool done) {
        if (done) persisted(life.node, to_stored(committed_value));
        persist_soon(life);
      });
    });
  }

  /// As a coordinator asks, to learn whether it has been fenced.
  void confirm(Life& life) {
    const bool fenced = carried_.rbegin()->first > life.node.generation;
    const auto newest = persisted_.find(life.node.generation);
    const Store::Revision known = newest == persisted_.end() ? 0 : newest->second.revision();
    life.keeper.read_revision(life.node.generation,
                              [this, &life, fenced, known](std::optional<Store::Revision> read) {
                                if (read && fenced)
                                  violations.emplace_back("a fenced generation was confirmed");
                                if (read && *read < known)
                                  violations.emplace_back("a read missed a persisted value");
                                persist_soon(life);
                              });
  }

  void bootstrapped(uint64_t generation, const StoredCommittedValue& carried) {
    const auto [known, is_new] = carried_.try_emplace(generation, carried);
    if (std::is_neq(known->second <=> carried))
      violations.emplace_back("a generation was bootstrapped twice");
    if (carried.generation() != 0 && carried.value() != std::to_string(carried.revision())) {
      violations.emplace_back("a committed value changed");
    }
    if (carried.generation() != 0 && carried.revision() == 0)
      violations.emplace_back("a read-index check took the place of a committed value");
    if (is_new) check_carried();
  }

  void persisted(Node& node, const StoredCommittedValue& committed_value) {
    ++node.persisted;
    StoredCommittedValue& newest = persisted_[committed_value.generation()];
    if (committed_value > newest) newest = committed_value;
    check_carried();
  }

  /// Whichever came first, the committed value or the later generation: this also finds one that was not
  /// fenced.
  void check_carried() {
    for (const auto& [generation, carried] : carried_) {
      const auto later = persisted_.lower_bound(generation);
      if (later == persisted_.begin() || carried >= std::prev(later)->second) continue;
      return violations.push_back("generation " + std::to_string(generation) + " lost a persisted value");
    }
  }

  ClusterFile file_;
  Store::Revision revision_ = 0;
  std::map<uint64_t, StoredCommittedValue> carried_;    ///< by generation
  std::map<uint64_t, StoredCommittedValue> persisted_;  ///< the newest of each generation
};

}  // namespace halo::keeping
