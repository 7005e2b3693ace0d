// The machines of a rack are lost together, and the cluster file's keepers are often in one.
#include <gmock/gmock.h>

#include "unit/keeper/simulated_cluster.hpp"

namespace halo::keeping {
namespace {

/// By the disk of the first node, which as a keeper is always written to.
std::map<std::string, int> voters_by_rack(SimulatedCluster& cluster) {
  const std::set<Address> voters = voters_of(cluster.saved(0).register_state());
  std::map<std::string, int> counts;
  for (const SimulatedCluster::Node& node : cluster.nodes) {
    if (voters.contains(node.machine->address())) ++counts[node.rack];
  }
  return counts;
}

/// A letter for each node. Those of rack `a` start first, and so take every seat and every spare's place.
void start_rack_by_rack(SimulatedCluster& cluster, std::string_view racks) {
  cluster.share_racks(racks);
  for (auto& node : cluster.nodes) {
    node.persists = &node == &cluster.nodes.front() || &node == &cluster.nodes.back();
    if (node.rack != "a") node.machine->cut_power();
  }
  EXPECT_TRUE(cluster.progresses(0));
  cluster.world.run_for(10s);
  for (auto& node : cluster.nodes) node.machine->start();
  cluster.world.run_for(20s);
}

TEST(SharedRack, AnyOfThreeRacksCanBeLostWithNoOperator) {
  for (int seed = 0; seed < 9; ++seed) {
    SimulatedCluster cluster(seed, 12);
    start_rack_by_rack(cluster, "aaaaaaaabbcc");
    for (auto& node : cluster.nodes) {
      if (node.rack[0] == "abc"[seed % 3]) node.machine->cut_power();
    }
    EXPECT_TRUE(cluster.progresses(seed % 3 == 0 ? 11 : 0)) << "seed " << seed;
    EXPECT_THAT(cluster.violations, testing::IsEmpty());
  }
}

TEST(SharedRack, LoneMachinesAreFoundAmongAHundredInAnotherRackAndTheSeatsThenStay) {
  SimulatedCluster cluster(1, 106);
  start_rack_by_rack(cluster, std::string(100, 'a') + "bcdefg");
  EXPECT_THAT(voters_by_rack(cluster),
              testing::AllOf(testing::SizeIs(5), testing::Each(testing::Pair(testing::_, 1))));
  const std::set<Address> voters = voters_of(cluster.saved(0).register_state());
  EXPECT_FALSE(
      cluster.world.run_until([&] { return voters_of(cluster.saved(0).register_state()) != voters; }, 20s));
}

TEST(SharedRack, OneRackStillHasFiveVoters) {
  SimulatedCluster cluster(1, 7);
  start_rack_by_rack(cluster, "aaaaaaa");
  EXPECT_EQ(voters_by_rack(cluster).at("a"), 5);
}

}  // namespace
}  // namespace halo::keeping
