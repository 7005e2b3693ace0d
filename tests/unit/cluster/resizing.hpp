// A cluster whose nodes join and leave while it steps.
#pragma once

#include "cluster/node/folder_id.hpp"
#include "cluster/wire.hpp"
#include "exchange/frame.hpp"
#include "small_cluster.hpp"

namespace halo::resizing {

using testing::IsEmpty;
using testing::SizeIs;

/// With no save but the last, unless the run chooses to make one.
inline RunDefinition long_run(uint64_t steps, const std::string& jump = "1") {
  RunDefinition definition = gossips(steps);
  definition.clear_save_every();
  (*definition.mutable_settings())["jump"] = jump;
  return definition;
}

/// 16,000 agents of 256 bytes.
inline RunDefinition tissue(uint64_t steps) {
  RunDefinition definition = long_run(steps);
  definition.set_model_name("tumour");
  *definition.mutable_settings() = {};
  definition.mutable_settings()->insert({{"side", "24"}, {"tumour_side", "12"}, {"grow_steps", "100000"}});
  return definition;
}

class Resizing : public testing::Test {
 protected:
  void begin(size_t nodes, const RunDefinition& definition, NodeOptions options = {}) {
    options.modelled_seconds_per_agent = seconds_per_agent;
    cluster.emplace(nodes, options);
    cluster->submit(definition);
    told = &cluster->watch();
    cluster->await([&] { return told->progress > 10; });
    first_epoch = epoch();
  }

  uint64_t epoch() { return cluster->status().runs(0).epoch(); }

  uint64_t agents_on(const sim::Machine& machine) {
    const ClusterStatus status = cluster->status();
    const auto node = std::ranges::find(status.nodes(), machine.address(), &NodeStatus::address);
    return node == status.nodes().end() ? 0 : node->agents();
  }

  void await_agents(const sim::Machine& machine, uint64_t agents) {
    while (agents_on(machine) < agents) {
      ASSERT_FALSE(told->ending) << machine.address() << " was not given its share";
      cluster->world.run_for(200ms);
    }
  }

  /// Each machine's power is cut as soon as it has been drained.
  void start_draining(const std::vector<sim::Machine*>& machines) {
    draining += machines.size();
    for (sim::Machine* machine : machines) {
      cluster->client().drain(machine->address(), [this, machine](const Answer<ClusterStatus>& answer) {
        EXPECT_FALSE(answer.refusal);
        cluster->world.after({}, [machine] { machine->cut_power(); });
        --draining;
      });
    }
  }

  void drain(const std::vector<sim::Machine*>& machines) {
    start_draining(machines);
    cluster->await([&] { return draining == 0; });
  }

  static void put_back_into_service(sim::Machine& machine) {
    machine.drive().remove(std::string(drain_mark_path));
    machine.start();
  }

  /// Also for a while after a drained machine has gone.
  void expect_undisturbed_ending() {
    ASSERT_FALSE(told->ending) << "the run was too short to show anything";
    uint64_t last_epoch = first_epoch;
    for (; !told->ending; cluster->world.run_for(500ms)) last_epoch = std::max(last_epoch, epoch());
    EXPECT_EQ(last_epoch, first_epoch);
    cluster->expect_right_ending(*told);
    EXPECT_THAT(told->rollbacks, IsEmpty());
  }

  double seconds_per_agent = 0;
  std::optional<SmallCluster> cluster;
  const Transcript* told = nullptr;
  uint64_t first_epoch = 0;
  size_t draining = 0;
};

}  // namespace halo::resizing
