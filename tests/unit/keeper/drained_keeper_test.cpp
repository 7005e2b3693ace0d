// `halo cluster recover` where the only node with any metadata has been drained.
#include <gtest/gtest.h>

#include "simulated_cluster.hpp"

namespace halo::keeping {
namespace {

TEST(DrainedKeeper, GivesItsMetadataToAnEmptyNodeThatIsNoKeeper) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SimulatedCluster cluster(seed, 4);
    ASSERT_TRUE(cluster.progresses(3));
    ASSERT_TRUE(cluster.drain(0));
    for (const size_t node : {1, 2, 3}) cluster[node].cut_power();
    cluster[3].drive().restore({});
    cluster[3].start();
    cluster.world.run_for(15s);
    EXPECT_TRUE(cluster.recover({"n1:1", "n2:1", "n3:1"}, 3, 2min)) << seed;
    EXPECT_TRUE(cluster.progresses(3));
    EXPECT_EQ(cluster.saved(3).register_state().voters_size(), 1);
  }
}

}  // namespace
}  // namespace halo::keeping
