// Voters that come back with their disks, at other addresses.
#include <gmock/gmock.h>

#include "unit/keeper/simulated_cluster.hpp"

namespace halo::keeping {
namespace {

using testing::IsEmpty;

/// Nodes 0 to 4 are the voters. The addresses of 5 and 6 are free.
class MovedVoter : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    for (const size_t unused : {5, 6}) cluster[unused].cut_power();
    ASSERT_TRUE(cluster.progresses(0));
    cluster.world.run_for(15s);
    cluster.cut_all_power();
  }

  void copy_disk(size_t from, size_t to) { cluster[to].drive().restore(cluster[from].drive().durable()); }

  void start(const std::vector<size_t>& nodes) {
    for (const size_t node : nodes) cluster[node].start();
  }

  void TearDown() override { EXPECT_THAT(cluster.violations, IsEmpty()); }

  SimulatedCluster cluster{static_cast<uint64_t>(GetParam()), 7};
};

INSTANTIATE_TEST_SUITE_P(Seeds, MovedVoter, testing::Range(0, 6));

TEST_P(MovedVoter, ItKeepsItsVoterIdAfterAPowerCut) {
  copy_disk(3, 5);
  copy_disk(4, 6);
  start({0, 1, 2, 5, 6});
  for (const size_t node : {0, 5, 6}) EXPECT_TRUE(cluster.progresses(node, 1min)) << node;
}

TEST_P(MovedVoter, ItMayHaveTheAddressOfAnother) {
  copy_disk(4, 5);
  copy_disk(3, 4);
  start({0, 1, 4, 5});
  EXPECT_TRUE(cluster.progresses(0, 1min));
}

TEST_P(MovedVoter, CopiesOfOneDiskHaveOneVoterId) {
  copy_disk(3, 5);
  copy_disk(3, 6);
  start({0, 1, 5, 6});
  EXPECT_FALSE(cluster.progresses(0, 2min));
  start({3});
  EXPECT_FALSE(cluster.progresses(0, 2min));
  start({4});
  EXPECT_TRUE(cluster.progresses(0, 1min));
}

}  // namespace
}  // namespace halo::keeping
