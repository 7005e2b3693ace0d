// A large plug-in does not travel on the lane of the heartbeats.
#include "small_cluster.hpp"

namespace halo {
namespace {

TEST(LargeModel, IsFetchedByTheFirstNodesAndByOneThatJoins) {
  SmallCluster cluster(4);
  cluster.options.load_model = [load = cluster.options.load_model](ByteView, const Settings& settings) {
    return load(view_of("gossips"), settings);
  };
  for (size_t node = 0; node < 4; ++node) cluster.machine(node).restart();
  size_t longest = 0;
  cluster.world.on_send = [&](sim::Machine&, const Address&, Lane lane, ByteView message) {
    if (lane == Lane::control) longest = std::max(longest, message.size());
  };
  const Submission submission{gossips(400), bytes_of(std::string(3 << 20, 'x'))};
  ASSERT_FALSE(
      cluster.ask<RunStatus>([&](Client& client, auto done) { client.submit(submission, done); }).refusal);
  const Transcript& told = cluster.watch();
  cluster.await([&] { return told.progress != 0; });
  const sim::Machine& joiner = cluster.add_node();
  cluster.expect_right_ending(told);
  EXPECT_EQ(cluster.node(joiner).loaded_run(), told.ending->run());
  EXPECT_TRUE(told.rollbacks.empty());
  EXPECT_LT(longest, 1 << 20);
  cluster.world.on_send = nullptr;
}

}  // namespace
}  // namespace halo
