// A cluster that `status` shows whole has all its voters.
#include "small_cluster.hpp"

namespace halo {
namespace {

class ReturnedNode : public testing::TestWithParam<int> {};

TEST_P(ReturnedNode, IsAVoterOnceStatusListsItSoTwoOthersOfFiveMayGo) {
  SmallCluster cluster(5, {}, SmallCluster::Keepers::agreed);
  const Transcript& told = cluster.run_until_saved(gossips(600), 20);
  sim::Machine& restarted = cluster.machine(GetParam());
  restarted.crash();
  while (cluster.status().nodes_size() != 4) cluster.world.run_for(1s);
  restarted.faults.lag[static_cast<size_t>(Lane::keeper)] = 400ms;
  restarted.start();
  while (cluster.status().nodes_size() != 5) cluster.world.run_for(5ms);
  for (const int next : {1, 2}) cluster.machine((GetParam() + next) % 5).crash();
  cluster.expect_right_ending(told);
}

INSTANTIATE_TEST_SUITE_P(Number, ReturnedNode, testing::Range(0, 5));

TEST(Seats, OneThatCannotBeFilledHoldsStatusUpOnlyAtFirst) {
  SmallCluster cluster(4, {}, SmallCluster::Keepers::agreed);
  cluster.run_until_saved(gossips(20), 20);
  cluster.followers().back()->faults.lag[static_cast<size_t>(Lane::keeper)] = 1h;
  cluster.world.run_for(30s);
  for (int round = 0; round < 30; ++round) {
    const Duration asked = cluster.world.now();
    EXPECT_EQ(cluster.status().nodes_size(), 4);
    EXPECT_LT(cluster.world.now() - asked, 2s);
    cluster.world.run_for(1s);
  }
}

}  // namespace
}  // namespace halo
