#include <gmock/gmock.h>

#include "unit/keeper/simulated_cluster.hpp"

namespace halo::keeping {
namespace {

class FormerVoter : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(, FormerVoter, testing::Range(1, 7));

TEST_P(FormerVoter, OneThatWasWipedLongAgoDoesNotHelpAnOldDiskToAQuorum) {
  SimulatedCluster cluster(GetParam(), 4);
  ASSERT_TRUE(cluster.progresses(3));
  cluster.world.run_for(5s);
  for (const size_t away : {3, 2}) {
    cluster[away].crash();
    cluster.world.run_for(20s);
  }
  ASSERT_EQ(voters_of(cluster.saved(0).register_state()).size(), 2U);
  const sim::Drive::Image old = cluster[0].drive().durable();
  for (const size_t back : {2, 3}) cluster[back].start();
  cluster.world.run_for(20s);
  cluster[1].crash();
  cluster.world.run_for(20s);
  ASSERT_FALSE(voters_of(cluster.saved(0).register_state()).contains(cluster.address(1)));
  cluster[1].drive().restore({});
  ASSERT_TRUE(cluster.progresses(2));

  cluster.cut_all_power();
  cluster[0].drive().restore(old);  // the only voter whose disk is bad
  for (const size_t first : {0, 1}) cluster[first].start();
  cluster.world.run_for(3s);
  for (const size_t later : {2, 3}) cluster[later].start();
  for (size_t node = 0; node < 4; ++node) EXPECT_TRUE(cluster.progresses(node));
  EXPECT_TRUE(cluster.violations.empty()) << cluster.violations.front();
}

}  // namespace
}  // namespace halo::keeping
