// One fault at a time, and what the cluster does about it. All times are simulated.
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

/// From now until a step is saved that needs every node.
Duration time_to_recover(SmallCluster& cluster, const Transcript& told) {
  const Duration start = cluster.world.now();
  cluster.await([&] {
    return !told.rollbacks.empty() && told.saved.back().step() > told.rollbacks.back().from_step();
  });
  return cluster.world.now() - start;
}

std::string reason_after(SmallCluster& cluster, Duration time) {
  cluster.world.run_for(time);
  return cluster.status().runs(0).reason();
}

TEST(Recovery, AKilledProcessIsNoticedAtOnce) {
  SmallCluster cluster(4);
  const Transcript& told = cluster.run_until_saved(gossips(100), 20);
  sim::Machine& victim = *cluster.followers()[0];
  victim.crash();
  EXPECT_LT(time_to_recover(cluster, told), 2s);
  EXPECT_THAT(told.rollbacks[0].reason(), HasSubstr(victim.address()));
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.ending->figures().recovery_seconds(), SizeIs(1));
}

TEST(Recovery, ASilentMachineIsDroppedAndItsCopiesAreMadeAgain) {
  SmallCluster cluster(5);
  RunDefinition definition = gossips(100);
  definition.add_keep_steps(10);
  const Transcript& told = cluster.run_until_saved(definition, 20);
  cluster.followers()[0]->cut_power();
  EXPECT_LT(time_to_recover(cluster, told), 7s);
  cluster.expect_right_ending(told);
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.status().runs(0).machines(), 2);
}

TEST(Recovery, AMachineThatComesBackAfterAPowerCutEndsNoEpochByItsOldConnections) {
  SmallCluster cluster(5);
  cluster.world.conditions().link_timeout = 600s;
  const Transcript& told = cluster.run_until_saved(gossips(600), 20);
  sim::Machine& victim = *cluster.followers().back();
  victim.cut_power();
  time_to_recover(cluster, told);
  victim.faults.lag[static_cast<size_t>(Lane::bulk)] = 100ms;  // so that the others are first to send
  victim.faults.compute_slowdown = 3;
  victim.start();
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, SizeIs(1));
}

TEST(Recovery, AnotherNodeTakesOverFromALostCoordinator) {
  SmallCluster cluster(4);
  const Transcript& told = cluster.run_until_saved(gossips(100), 20);
  cluster.coordinator().cut_power();
  EXPECT_LT(time_to_recover(cluster, told), 12s);
  cluster.expect_right_ending(told);
}

TEST(Recovery, ACoordinatorThatWakesUpChangesNothingAndRejoins) {
  SmallCluster cluster(4);
  const Transcript& told = cluster.run_until_saved(gossips(400), 20);
  sim::Machine& sleeper = cluster.coordinator();
  sleeper.pause();
  time_to_recover(cluster, told);
  sleeper.resume();
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, SizeIs(1));
  EXPECT_EQ(cluster.status().nodes_size(), 4);
}

TEST(Recovery, ASlowProcessorAndASlowDiskAreNoDeath) {
  SmallCluster cluster(4);
  const Transcript& told = cluster.run_until_saved(gossips(40), 10);
  cluster.followers()[0]->faults.compute_slowdown = 500;
  cluster.followers()[1]->faults.disk_slowdown = 200;
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, IsEmpty());
}

TEST(Recovery, ANodeThatIsLateAgainAndAgainCostsOneRollback) {
  SmallCluster cluster(4);
  const Transcript& told = cluster.run_until_saved(gossips(600), 10);
  sim::Machine& laggard = *cluster.followers()[0];
  for (int time = 0; time < 3; ++time) {
    laggard.pause();
    cluster.world.run_for(6s);
    laggard.resume();
    cluster.world.run_for(5s);
    ASSERT_FALSE(told.ending);
  }
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, SizeIs(1));
}

TEST(Recovery, OneOfTwoNodesThatCannotReachEachOtherIsSetAside) {
  SmallCluster cluster(4);
  const Transcript& told = cluster.run_until_saved(gossips(100), 20);
  cluster.world.cut(*cluster.followers()[0], *cluster.followers()[1]);
  EXPECT_LT(time_to_recover(cluster, told), 20s);
  EXPECT_THAT(told.rollbacks.back().reason(), HasSubstr("set aside"));
  cluster.expect_right_ending(told);
}

TEST(Recovery, ACoordinatorThatReachesOnlyTheStoreResigns) {
  SmallCluster cluster(4);
  const Transcript& told = cluster.run_until_saved(gossips(100), 20);
  const sim::Machine& loner = cluster.coordinator();
  for (const sim::Machine* other : cluster.followers()) cluster.world.cut(loner, *other);
  cluster.expect_right_ending(told);
}

TEST(Recovery, OneMachineWaitsForASecondAndSaysSo) {
  SmallCluster cluster(2);
  const Transcript& told = cluster.run_until_saved(gossips(100), 20);
  cluster.followers()[0]->cut_power();
  EXPECT_THAT(reason_after(cluster, 60s), HasSubstr("waiting for machines"));
  EXPECT_LE(told.saved.back().step(), 30);
  cluster.add_node();
  cluster.expect_right_ending(told);
}

TEST(Recovery, ASavedStepWithNoCopyLeftIsRecomputedAndNotAnnouncedAgain) {
  SmallCluster cluster(6);
  RunDefinition definition = gossips(100);
  definition.add_keep_steps(30);
  const Transcript& told = cluster.run_until_saved(definition, 50);
  for (size_t node = 0; node < 6; ++node) {
    cluster.machine(node).process().disk().list(
        std::string(checkpoint_store_folder), [&, node](auto, const auto& files) {
          for (const Disk::Entry& file : files) {
            const SaveId id = id_in_name(file.path).value();
            if (id.step > 30) cluster.machine(node).process().disk().remove(file.path, [](auto) {});
          }
        });
  }
  cluster.world.run_for(50ms);
  cluster.followers()[0]->crash();
  cluster.expect_right_ending(told);
  EXPECT_EQ(told.rollbacks.back().from_step(), 30);
  EXPECT_THAT(told.rollbacks.back().reason(), HasSubstr("recomputed"));
}

TEST(Recovery, ASaveFollowsSoonEvenIfTheCoordinatorWasLost) {
  SmallCluster cluster(4);
  RunDefinition definition = gossips(3000);
  definition.clear_save_every();
  const Transcript& told = cluster.run_until_saved(definition, 1);
  cluster.coordinator().crash();
  cluster.await([&] { return !told.rollbacks.empty(); });
  EXPECT_LT(time_to_recover(cluster, told), 4s);
}

TEST(Recovery, FullDisksDelayASaveAndSaySo) {
  SmallCluster cluster(3);
  const Transcript& told = cluster.run_until_saved(gossips(100), 20);
  const uint64_t capacity = cluster.machine(0).drive().capacity_bytes;
  for (sim::Machine* machine : cluster.followers()) machine->drive().capacity_bytes = 1 << 20;
  EXPECT_THAT(reason_after(cluster, 60s), HasSubstr("not saved"));
  EXPECT_LE(told.saved.back().step(), 30);
  EXPECT_THAT(told.rollbacks, IsEmpty()) << "the run went back again and again instead of waiting";
  for (sim::Machine* machine : cluster.followers()) machine->drive().capacity_bytes = capacity;
  EXPECT_LT(time_to_recover(cluster, told), 5s);
  cluster.expect_right_ending(told);
}

TEST(Failures, DisksThatStayTooSmallEndTheRunWithItsSavedStepIntact) {
  SmallCluster cluster(2);
  const Transcript& told = cluster.run_until_saved(gossips(100), 20);
  const uint64_t capacity = cluster.machine(0).drive().capacity_bytes;
  for (const size_t node : {0, 1}) cluster.machine(node).drive().capacity_bytes = 1 << 20;
  cluster.await([&] { return told.ending.has_value(); });
  EXPECT_EQ(told.ending->phase(), RUN_FAILED);
  EXPECT_THAT(told.ending->reason(), HasSubstr("a save needs about"));

  for (const size_t node : {0, 1}) cluster.machine(node).drive().capacity_bytes = capacity;
  cluster.ask<RunStatus>([](Client& client, auto done) { client.resume(0, 0, done); });
  cluster.expect_right_ending(cluster.watch());
}

TEST(Failures, AModelThatThrowsFailsTheRunAndNamesTheStep) {
  SmallCluster cluster(3);
  RunDefinition definition = gossips(100);
  definition.set_model_name("faulty");
  *definition.mutable_settings() = {};
  definition.mutable_settings()->insert({{"fault", "throw"}, {"at", "21"}});
  const Transcript& told = cluster.run_until_saved(definition, 100);
  EXPECT_EQ(told.ending.value().phase(), RUN_FAILED);
  EXPECT_THAT(told.ending->reason(), HasSubstr("step 21"));
  EXPECT_THAT(told.saved_steps(), testing::ElementsAre(10, 20));
}

TEST(Failures, OneCrashIsSurvivedButASecondBeforeTheNextSaveIsNot) {
  SmallCluster cluster(5);
  RunDefinition definition = gossips(1000);
  definition.set_save_every(500);
  cluster.submit(definition);
  const Transcript& told = cluster.watch();
  for (size_t crashes = 0; crashes < 2; ++crashes) {
    cluster.world.run_for(5s);
    ASSERT_THAT(told.rollbacks, SizeIs(crashes));
    sim::Machine& victim = *cluster.followers()[0];
    cluster.node(victim).note_crash();
    cluster.world.run_for(2s);
    victim.crash();
  }
  EXPECT_EQ(told.ending.value().phase(), RUN_FAILED);
  EXPECT_THAT(told.ending->reason(), HasSubstr("in step"));
}

TEST(Recovery, AJoinerThatFailsCostsNoWorkFromBeforeItJoined) {
  SmallCluster cluster(3);
  RunDefinition definition = gossips(1000);
  definition.set_save_every(500);
  cluster.submit(definition);
  const Transcript& told = cluster.watch();
  cluster.await([&] { return told.progress >= 100; });
  sim::Machine& joiner = cluster.add_node();
  while (std::ranges::count(cluster.status().nodes(), NodeStatus::STEPPING, &NodeStatus::state) < 4)
    cluster.world.run_for(100ms);
  joiner.crash();
  cluster.await([&] { return !told.rollbacks.empty(); });
  EXPECT_EQ(told.rollbacks[0].from_step(), 0);
  while (cluster.status().runs(0).step() == 0) cluster.world.run_for(100ms);
  EXPECT_GE(cluster.status().runs(0).step(), 100);
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.saved_steps(), testing::ElementsAre(500, 1000));
}

}  // namespace
}  // namespace halo
