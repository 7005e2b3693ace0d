// A profile of a running cluster, when its client or its run ends first.
#include "small_cluster.hpp"

namespace halo {
namespace {

ProfileOrder profile_order(uint64_t id, double seconds) {
  ProfileOrder order;
  order.set_id(id);
  order.set_seconds(seconds);
  return order;
}

TEST(ClusterProfile, OneWhoseClientHasEndedHoldsUpNoOther) {
  SmallCluster cluster(2);
  cluster.run_until_saved(gossips(1'000'000), 10);
  sim::Machine& laptop = cluster.world.add_client("laptop");
  sim::Process& process = laptop.process();
  process.emplace<Client>(process.loop(), process.network(), ClientOptions{.nodes = {"m0:1", "m1:1"}})
      .profile(profile_order(1, 300), [](const auto&) {});
  cluster.world.run_for(3s);
  laptop.crash();
  const Duration began = cluster.world.now();
  const auto answer =
      cluster.ask<Profile>([](Client& client, auto done) { client.profile(profile_order(2, 1), done); });
  EXPECT_FALSE(answer.refusal);
  EXPECT_THAT(cluster.reasons_to_wait, testing::Contains("another profile is being taken"));
  EXPECT_LT(cluster.world.now() - began, 20s);
}

TEST(ClusterProfile, OneAtTheStartOfARunTellsHowManyNodesItHasLeftOut) {
  SmallCluster cluster(5);
  cluster.submit(gossips(1'000'000));
  const auto answer =
      cluster.ask<Profile>([](Client& client, auto done) { client.profile(profile_order(1, 3), done); });
  EXPECT_EQ(answer.value.stepping_nodes(), 5);
}

TEST(ClusterProfile, ItEndsWithItsRun) {
  SmallCluster cluster(2);
  const Transcript& told = cluster.run_until_saved(gossips(100), 10);
  const Duration began = cluster.world.now();
  const auto answer =
      cluster.ask<Profile>([](Client& client, auto done) { client.profile(profile_order(1, 300), done); });
  ASSERT_FALSE(answer.refusal);
  EXPECT_GT(answer.value.nodes(), 0);
  EXPECT_LT(cluster.world.now() - began, 30s);
  cluster.expect_right_ending(told);
}

}  // namespace
}  // namespace halo
