// Nodes with addresses of their own may share a machine, as containers do, and are then lost together.
#include <gmock/gmock.h>

#include <optional>

#include "unit/keeper/simulated_cluster.hpp"

namespace halo::keeping {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class SharedMachine : public testing::TestWithParam<int> {
 protected:
  /// A letter for each node. Only the nodes of machine `a` are started.
  SimulatedCluster& begin(std::string_view machines) {
    cluster_.emplace(GetParam(), machines.size());
    cluster_->share_machines(machines);
    for (auto& node : cluster_->nodes) {
      if (node.machine_name != "a") node.machine->cut_power();
    }
    EXPECT_TRUE(cluster_->progresses(0));
    cluster_->world.run_for(10s);
    return *cluster_;
  }

  /// Returns the addresses of its nodes.
  std::vector<std::string> destroy(const std::string& machine) {
    std::vector<std::string> gone;
    for (auto& node : cluster_->nodes) {
      if (node.machine_name != machine) continue;
      node.machine->cut_power();
      gone.push_back(node.machine->address());
    }
    return gone;
  }

  void TearDown() override { EXPECT_THAT(cluster_->violations, IsEmpty()); }

 private:
  std::optional<SimulatedCluster> cluster_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, SharedMachine, testing::Range(0, 6));

// From that moment on, a step may be announced as on two machines.
TEST_P(SharedMachine, ASecondMachineHasTheRegisterStateAsSoonAsItHasTheStore) {
  SimulatedCluster& cluster = begin("aaaaab");
  cluster[5].faults.disk_slowdown = GetParam() % 2 == 0 ? 1 : 500;
  cluster[5].start();
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.nodes[5].generation != 0; }, 30s));

  EXPECT_TRUE(cluster.recover(destroy("a"), 5, 1min));
  EXPECT_TRUE(cluster.progresses(5));
}

TEST_P(SharedMachine, AnyOfThreeMachinesCanBeLostWithNoOperator) {
  SimulatedCluster& cluster = begin("aaaaabbc");
  for (const size_t node : {5, 6, 7}) cluster[node].start();
  cluster.world.run_for(15s);

  destroy(std::string(1, "abc"[GetParam() % 3]));
  EXPECT_TRUE(cluster.progresses(GetParam() % 3 == 0 ? 7 : 0));
}

TEST_P(SharedMachine, ALoneNodeIsFoundAmongHundredsOnAnotherMachine) {
  SimulatedCluster& cluster = begin(std::string(300, 'a') + "b");
  for (auto& node : cluster.nodes) node.persists = false;
  cluster[300].start();
  cluster.world.run_for(5s);
  EXPECT_TRUE(voters_of(cluster.saved(300).register_state()).contains(cluster.address(300)));
}

TEST_P(SharedMachine, AVoterOfTwoMachinesIsDrainedForItsNeighbour) {
  SimulatedCluster& cluster = begin("aaabb");
  cluster[3].start();
  EXPECT_TRUE(cluster.progresses(3));
  cluster[4].start();

  EXPECT_TRUE(cluster.drain(3));
  EXPECT_TRUE(cluster.progresses(4));
  EXPECT_TRUE(cluster.recover(destroy("a"), 4, 1min));
}

TEST_P(SharedMachine, OnOneMachineNodesAreLostOneAfterAnother) {
  SimulatedCluster& cluster = begin("aaaaaa");
  EXPECT_THAT(voters_of(cluster.saved(0).register_state()), SizeIs(5));
  for (size_t node = 0; node < 4; ++node) {
    cluster[node].crash();
    cluster.world.run_for(10s);
    EXPECT_TRUE(cluster.progresses(5));
  }
}

}  // namespace
}  // namespace halo::keeping
