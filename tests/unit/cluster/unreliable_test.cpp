// Nodes that answer, and yet would keep a run from saving. All times are simulated.
#include "cluster/coordinator/facts/metadata_log.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

/// A follower restarts every so many seconds. A save takes longer than that.
class Restarting : public testing::TestWithParam<int> {};

TEST_P(Restarting, ANodeIsLeftOutForLongerEachTime) {
  SmallCluster cluster(5);
  RunDefinition definition = gossips(3000);
  definition.set_save_every(0);
  cluster.submit(definition);
  const Transcript& told = cluster.watch();
  cluster.await([&] { return told.progress > 0; });
  sim::Machine& victim = *cluster.followers()[0];
  const Ticker restarts(cluster.world.add_client("timer").process().loop(), GetParam() * 1s,
                        [&] { victim.restart(); });
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, SizeIs(GetParam() < 20 ? 2 : 3));
}

INSTANTIATE_TEST_SUITE_P(Every, Restarting, testing::Values(10, 30));

TEST(RestartingCoordinator, CostsNoMoreRollbacksThanAnyOtherNode) {
  SmallCluster cluster(5);
  RunDefinition definition = gossips(3000);
  definition.set_save_every(0);
  cluster.submit(definition);
  const Transcript& told = cluster.watch();
  cluster.await([&] { return told.progress > 0; });
  sim::Machine& victim = cluster.coordinator();
  const Ticker restarts(cluster.world.add_client("timer").process().loop(), 10s, [&] { victim.restart(); });
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, SizeIs(2));
}

/// Each lasts as long as the others, as rented machines do that are taken away.
TEST(Replacements, ThatLastAsLongAsAnyNodeGetWorkAtOnce) {
  SmallCluster cluster(5);
  cluster.world.conditions().compute = {50ms, 150ms};
  const Transcript& told = cluster.run_until_saved(gossips(100'000), 10);
  std::vector<sim::Machine*> victims = cluster.followers();
  for (size_t turn = 0; turn < 10; ++turn) {
    std::exchange(victims[turn % 4], &cluster.add_node())->crash();
    cluster.world.run_for(10s);
    const ClusterStatus status = cluster.status();
    for (const NodeStatus& node : status.nodes()) EXPECT_THAT(node.reason(), IsEmpty()) << turn;
  }
  EXPECT_FALSE(told.ending);
}

TEST(SlowNode, IsLeftOutWithNoRollbackAndTakenBackWhenItIsSound) {
  SmallCluster cluster(3);
  cluster.world.conditions().compute = {20ms, 30ms};
  cluster.options.modelled_seconds_per_agent *= 10;
  cluster.status();
  sim::Machine& slow = cluster.add_node();
  slow.faults.compute_slowdown = 10;
  const Transcript& told = cluster.run_until_saved(gossips(1500), 10);
  cluster.await([&] { return told.progress >= 600; });
  EXPECT_EQ(cluster.status().nodes(3).state(), NodeStatus::SET_ASIDE);
  EXPECT_THAT(cluster.status().nodes(3).reason(), HasSubstr("slow"));
  slow.faults.compute_slowdown = 1;
  cluster.await([&] { return told.progress >= 1450; });
  EXPECT_EQ(cluster.status().nodes(3).state(), NodeStatus::STEPPING);
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, IsEmpty());
}

TEST(SlowNode, CostsNoRollbackIfTheLastSaveIsFarBack) {
  SmallCluster cluster(3);
  cluster.world.conditions().compute = {20ms, 30ms};
  cluster.options.modelled_seconds_per_agent *= 10;
  cluster.status();
  sim::Machine& slow = cluster.add_node();
  RunDefinition definition = gossips(1300);
  definition.set_save_every(0);
  definition.set_balance_off(true);
  cluster.submit(definition);
  const Transcript& told = cluster.watch();
  cluster.await([&] { return told.progress >= 800; });
  EXPECT_EQ(cluster.status().nodes(3).state(), NodeStatus::STEPPING) << "its agents are only costly";
  slow.faults.compute_slowdown = 10;
  cluster.await([&] { return told.progress >= 1250; });
  EXPECT_EQ(cluster.status().nodes(3).state(), NodeStatus::SET_ASIDE);
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, IsEmpty());
}

/// A model with one plot has only one place while it makes its first state.
TEST(Kills, AreNotBlamedOnACallThatHasReturnedBefore) {
  SmallCluster cluster(2);
  RunDefinition definition = gossips(1000);
  definition.set_save_every(0);
  const uint64_t run = cluster.submit(definition).value.run();
  const Transcript& told = cluster.watch();
  for (size_t kills = 0; kills < 5; ++kills) {
    cluster.await([&] { return told.ending || told.rollbacks.size() == kills; });
    cluster.world.run_for(2s);
    Death& death = cluster.options.last_death.emplace();
    death.set_run(run);
    death.set_epoch(cluster.status().runs(0).epoch());
    death.set_step(0);
    death.set_cause(Death::KILLED);
    death.add_places("step 0: populate, in plot 0,");
    cluster.followers()[0]->restart();
  }
  cluster.expect_right_ending(told);
}

TEST(Leadership, ALeaseThatLapsesCostsNoRollback) {
  SmallCluster cluster(4);
  const Transcript& told = cluster.run_until_saved(gossips(200), 20);
  StoreState& store = cluster.world.store().state();
  store.revoke(store.leases().at(0));
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, IsEmpty());
}

/// Has the first follower win the leadership while the others still trust the coordinator, which is returned.
sim::Machine& depose_unnoticed(SmallCluster& cluster) {
  sim::Machine& coordinator = cluster.coordinator();
  const sim::Machine& successor = *cluster.followers()[0];
  coordinator.faults.cut_from_store = true;
  cluster.world.cut(coordinator, successor);
  StoreState& store = cluster.world.store().state();
  cluster.world.run_for(2500ms);
  store.revoke(store.leases().at(0));
  cluster.await([&] { return cluster.node(successor).is_coordinator(); });
  return coordinator;
}

/// How many nodes the successor has when it begins its first epoch.
int nodes_at_recovery(SmallCluster& cluster, const sim::Machine& successor) {
  const auto metadata = [&] {
    Metadata present;
    present.ParseFromString(MetadataLog(cluster.world.store().state().list(metadata_key)).plain());
    return present;
  };
  cluster.await([&] { return cluster.node(successor).is_coordinator(); });
  const uint64_t epoch = metadata().epoch();
  cluster.await([&] { return metadata().epoch() != epoch; });
  return metadata().epoch_nodes();
}

TEST(Leadership, ASuccessorBeginsWithTheNodesThatTrustedADeposedCoordinator) {
  for (const size_t nodes : {3, 5}) {
    for (size_t phase = 0; phase < 4; ++phase) {
      SmallCluster cluster(nodes);
      cluster.run_until_saved(gossips(2000), 20);
      cluster.world.run_for(phase * 250ms);
      const sim::Machine& successor = *cluster.followers()[0];
      const sim::Machine& deposed = depose_unnoticed(cluster);
      cluster.world.heal();
      cluster.keeper(deposed).offer_store();
      EXPECT_EQ(nodes_at_recovery(cluster, successor), nodes) << phase;
    }
  }
}

TEST(Leadership, ASuccessorBeginsWithTheNodesThatTrustedACoordinatorWhichFellSilentJustThen) {
  for (size_t phase = 0; phase < 4; ++phase) {
    SmallCluster cluster(5);
    RunDefinition unsaved = gossips(2000);  // or the successor would wait for the replicas
    unsaved.set_save_every(0);
    cluster.submit(unsaved);
    cluster.world.run_for(2s + phase * 250ms);
    const sim::Machine& successor = *cluster.followers()[0];
    sim::Machine& companion = *cluster.followers()[1];  // with which the successor could begin
    cluster.world.cut(cluster.coordinator(), companion);
    companion.faults.cut_from_store = true;
    sim::Machine& deposed = depose_unnoticed(cluster);
    companion.faults.cut_from_store = false;
    cluster.world.run_for(1500ms);
    deposed.pause();
    EXPECT_EQ(nodes_at_recovery(cluster, successor), 4) << phase;
  }
}

TEST(Leadership, TheFirstRunWaitsForTheNodesThatAreExpectedButNotForEver) {
  for (const Duration lateness : {10s, 100s}) {
    SmallCluster cluster(4, {.expected_nodes = 4});
    cluster.machine(3).cut_power();
    cluster.world.after(lateness, [&] { cluster.machine(3).start(); });
    EXPECT_FALSE(cluster.submit(gossips(10)).refusal);
    EXPECT_EQ(cluster.status().nodes_size(), lateness == 10s ? 4 : 3);
  }
}

TEST(Leadership, AClientHearsOfTheSuccessorOfAPausedCoordinatorAtOnce) {
  for (size_t seed = 0; seed < 4; ++seed) {
    SmallCluster cluster(8);
    const Transcript& told = cluster.run_until_saved(gossips(100), 20);
    cluster.world.run_for(seed * 250ms);
    cluster.coordinator().pause();
    const Duration paused_at = cluster.world.now();
    cluster.await([&] { return !told.rollbacks.empty(); });
    const double stall_seconds = seconds_of(cluster.world.now() - paused_at);
    EXPECT_LT(stall_seconds, 8);
    cluster.expect_right_ending(told);
    ASSERT_THAT(told.ending->figures().recovery_seconds(), SizeIs(1));
    EXPECT_NEAR(told.ending->figures().recovery_seconds(0), stall_seconds, 1);
  }
}

TEST(Memory, ANodeThatEqualBoxesOutgrowIsLeftOut) {
  SmallCluster cluster(3);
  cluster.options.memory_limit_bytes = 7 << 20;
  cluster.add_node();
  RunDefinition definition = gossips(40);
  definition.set_model_name("tumour");
  *definition.mutable_settings() = {};
  definition.mutable_settings()->insert({{"side", "24"}, {"tumour_side", "24"}, {"grow_steps", "50"}});
  definition.set_balance_off(true);
  const Transcript& told = cluster.run_until_saved(definition, 10);
  ASSERT_THAT(cluster.status().nodes(3).reason(), IsEmpty());
  cluster.await([&] { return told.ending || told.progress >= 35; });
  EXPECT_THAT(cluster.status().nodes(3).reason(), HasSubstr("too little memory"));
  cluster.expect_right_ending(told);
}

TEST(StoppedNode, ThatLosesSecondsAtATimeIsLeftOutWithNoRollbackUntilThatEnds) {
  for (const auto& [stopped, running] : {std::pair{2000ms, 300ms}, {3000ms, 500ms}, {900ms, 150ms}}) {
    SmallCluster cluster(4);
    const Transcript& told = cluster.run_until_saved(gossips(100'000), 20);
    sim::Machine& victim = *cluster.followers().back();
    const auto state = [&] {
      const ClusterStatus status = cluster.status();
      return std::ranges::find(status.nodes(), victim.address(), &NodeStatus::address)->state();
    };
    for (const Duration end = cluster.world.now() + 1min; state() != NodeStatus::SET_ASIDE;) {
      ASSERT_LT(cluster.world.now(), end) << stopped.count();
      victim.pause();
      cluster.world.run_for(stopped);
      victim.resume();
      cluster.world.run_for(running);
    }
    for (const Duration end = cluster.world.now() + 2min; state() != NodeStatus::STEPPING;) {
      ASSERT_LT(cluster.world.now(), end);
      cluster.world.run_for(1s);
    }
    EXPECT_THAT(told.rollbacks, testing::IsEmpty());
  }
}

}  // namespace
}  // namespace halo
