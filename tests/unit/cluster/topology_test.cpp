// Machines that come and go in order, and machines that are too small.
#include "exchange/frame.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Answer<ClusterStatus> drain(SmallCluster& cluster, const sim::Machine& machine) {
  return cluster.ask<ClusterStatus>(
      [&](Client& client, auto done) { client.drain(machine.address(), done); });
}

/// 16,000 agents of 256 bytes, of which a corner grows tenfold.
RunDefinition tumour(uint64_t steps, const std::string& grow_steps) {
  RunDefinition definition = gossips(steps);
  definition.set_model_name("tumour");
  *definition.mutable_settings() = {};
  definition.mutable_settings()->insert({{"side", "24"}, {"tumour_side", "12"}, {"grow_steps", grow_steps}});
  return definition;
}

NodeOptions with_memory(double mebibytes) {
  return {.memory_limit_bytes = static_cast<uint64_t>(mebibytes * (1 << 20))};
}

TEST(Joining, ANewNodeGetsWorkWithNoRollbackAndNoExtraSavedStep) {
  SmallCluster cluster(2);
  RunDefinition definition = gossips(400);
  definition.set_save_every(200);
  cluster.submit(definition);
  const Transcript& told = cluster.watch();
  cluster.await([&] { return told.progress > 10; });
  cluster.add_node();
  cluster.await([&] { return !told.saved.empty(); });
  EXPECT_GT(cluster.status().nodes(2).agents(), 0);
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.saved_steps(), ElementsAre(200, 400));
  EXPECT_THAT(told.rollbacks, IsEmpty());
}

TEST(Joining, ANewNodeThatFailsCostsNoneOfTheStepsBeforeItJoined) {
  SmallCluster cluster(3);
  RunDefinition definition = gossips(600);
  definition.set_save_every(0);
  cluster.submit(definition);
  const Transcript& told = cluster.watch();
  cluster.await([&] { return told.progress > 300; });
  sim::Machine& newcomer = cluster.add_node();
  uint64_t lowest_step = UINT64_MAX;
  cluster.world.on_send = [&](sim::Machine& from, const Address& /*to*/, Lane lane, ByteView message) {
    if (lane != Lane::halo) return;
    const FrameHeader frame = peek_frame(message);
    lowest_step = std::min(lowest_step, frame.step);
    if (&from == &newcomer && frame.round == Round::step) cluster.world.after({}, [&] { newcomer.crash(); });
  };
  cluster.expect_right_ending(told);
  EXPECT_GT(lowest_step, 300);
  ASSERT_EQ(told.rollbacks.size(), 1);
  EXPECT_EQ(told.rollbacks[0].from_step(), 0) << "clients know of no later step";
}

TEST(Joining, ASecondNodeOfTheSameNameIsRefused) {
  SmallCluster cluster(2);
  cluster.world.run_for(5s);
  cluster.options.name = "m0:1";
  cluster.add_node();
  cluster.world.run_for(10s);
  const ClusterStatus status = cluster.status();
  ASSERT_EQ(status.nodes_size(), 2);
  EXPECT_EQ(status.nodes(0).address(), "m0:1");
}

class Draining : public testing::TestWithParam<bool> {};

TEST_P(Draining, ADrainedNodeCanVanishWithNoRollbackAndNoCopyShort) {
  SmallCluster cluster(4);
  RunDefinition definition = gossips(600);
  definition.add_keep_steps(10);
  const Transcript& told = cluster.run_until_saved(definition, 20);
  sim::Machine& draining_node = GetParam() ? cluster.coordinator() : *cluster.followers()[0];
  ASSERT_FALSE(drain(cluster, draining_node).refusal);
  ASSERT_FALSE(told.ending);
  draining_node.crash();
  cluster.world.run_for(100ms);
  EXPECT_EQ(cluster.status().runs(0).machines(), 2);
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(IsCoordinator, Draining, testing::Bool());

/// Stopping at once makes the coordinator forget who took the copies of the step that was just saved.
TEST(Joining, ANodeIsNotCalledDrainedUntilItHasListedItsLatestCopies) {
  SmallCluster cluster(3);
  const Transcript& told = cluster.run_until_saved(gossips(600), 200);
  sim::Machine& draining_node = *cluster.followers()[0];
  draining_node.faults.mute = true;
  cluster.world.after(2s, [&] { draining_node.faults.mute = false; });
  const auto stop_and_drain = [&](Client& client, Client::Done<ClusterStatus> done) {
    client.stop(
        0, [](const auto&) {}, true);
    client.drain(draining_node.address(), std::move(done));
  };
  ASSERT_FALSE(cluster.ask<ClusterStatus>(stop_and_drain).refusal);
  draining_node.crash();
  cluster.world.run_for(1500ms);
  ASSERT_EQ(told.saved.back().step(), 200);
  EXPECT_EQ(cluster.status().runs(0).machines(), 2);
}

TEST(Joining, AReaderCountsTheCopiesOfANodeThatIsBeingDrained) {
  SmallCluster cluster(3);
  cluster.run_until_saved(gossips(10), 10);
  const auto drain_and_look = [&](Client& client, Client::Done<RunCatalogue> done) {
    client.drain(cluster.followers()[0]->address(), [](const auto&) {});
    client.catalogue(0, std::move(done));
  };
  const RunCatalogue catalogue = cluster.ask<RunCatalogue>(drain_and_look).value;
  EXPECT_GE(count_copies(RunFiles::of(catalogue.run).saves.back().shards, *catalogue.replicas).machines, 2);
}

TEST(Joining, TheSecondLastMachineIsNotDrained) {
  SmallCluster cluster(2);
  cluster.run_until_saved(gossips(10), 10);
  EXPECT_THAT(drain(cluster, cluster.machine(0)).refusal.value().text, HasSubstr("too few machines"));
}

TEST(Memory, AFirstStateThatCannotFitIsNotMade) {
  SmallCluster cluster(2, with_memory(2));
  const Transcript& told = cluster.run_until_saved(tumour(10, "1000"), 10);
  EXPECT_EQ(told.ending.value().phase(), RUN_FAILED);
  EXPECT_THAT(told.ending->reason(), HasSubstr("times the memory"));
}

TEST(Memory, ARunThatOutgrowsTheClusterSavesAndStopsAndGoesOnWithMoreMachines) {
  SmallCluster cluster(2, with_memory(14));
  RunDefinition definition = tumour(60, "50");
  definition.set_save_every(0);
  const Transcript& told = cluster.run_until_saved(definition, 60);
  cluster.await([&] { return told.ending.has_value(); });
  ASSERT_EQ(told.ending->phase(), RUN_FAILED);
  EXPECT_THAT(told.ending->reason(), HasSubstr("too small"));
  ASSERT_EQ(told.saved.size(), 1);

  for (int added = 0; added < 4; ++added) cluster.add_node();
  cluster.world.run_for(1s);
  cluster.ask<RunStatus>([](Client& client, auto done) { client.resume(0, 0, done); });
  cluster.expect_right_ending(cluster.watch());
}

TEST(Memory, SurvivorsThatLackItWaitForMachines) {
  SmallCluster cluster(3, with_memory(8));
  const Transcript& told = cluster.run_until_saved(tumour(40, "100000"), 10);
  cluster.followers()[0]->cut_power();
  cluster.world.run_for(30s);
  EXPECT_THAT(cluster.status().runs(0).reason(), HasSubstr("times their memory"));
  cluster.add_node();
  cluster.expect_right_ending(told);
}

}  // namespace
}  // namespace halo
