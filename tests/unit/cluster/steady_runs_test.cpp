// Long runs, which faults that are far apart may not set back, nor fail.
#include "both_recoveries.hpp"
#include "checkpoint/server/intake.hpp"
#include "cluster/wire.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

/// It announces no step in the time of a test.
const Transcript& begin_long_run(SmallCluster& cluster, const std::string& agents = "60") {
  cluster.world.conditions().compute = {100ms, 300ms};
  RunDefinition definition = gossips(100'000);
  (*definition.mutable_settings())["agents"] = agents;
  if (agents != "60") (*definition.mutable_settings())["side"] = "40";
  definition.set_save_every(50'000);
  EXPECT_FALSE(cluster.submit(definition).refusal);
  const Transcript& told = cluster.watch();
  cluster.await([&] { return told.progress > 10; });
  return told;
}

uint64_t latest_stored_step(SmallCluster& cluster) {
  uint64_t step = 0;
  for (const Disk::Entry& file : cluster.machine(0).drive().list(std::string(checkpoint_store_folder)))
    step = std::max(step, id_in_name(file.path).value().step);
  return step;
}

/// The run has had a fault, or it would store no checkpoints.
const Transcript& begin_storing_checkpoints(SmallCluster& cluster) {
  const Transcript& told = begin_long_run(cluster);
  cluster.followers()[0]->restart();
  cluster.world.run_for(1min);
  return told;
}

/// Each of three disks fails to write the files of the saves that `fails` picks.
void fail_saves(SmallCluster& cluster, const std::function<bool(const SaveId&)>& fails) {
  for (size_t node = 0; node < 3; ++node)
    cluster.machine(node).faults.disk_fails = [fails](const std::string& path) {
      const std::optional<SaveId> save = id_in_name(final_path(path));
      return save && fails(*save);
    };
}

TEST(FarApartFaults, OfFullDisksEndNeitherTheRunNorItsCheckpoints) {
  SmallCluster cluster(3);
  const Transcript& told = begin_storing_checkpoints(cluster);
  const size_t rollbacks = told.rollbacks.size();
  for (int time = 0; time < 2; ++time) {
    for (size_t node = 0; node < 3; ++node)
      cluster.machine(node).drive().capacity_bytes = CheckpointSettings().reserve_bytes / 2;
    const uint64_t filled_at = told.progress;
    cluster.world.run_for(2min);
    ASSERT_LT(latest_stored_step(cluster), filled_at + 20);
    for (size_t node = 0; node < 3; ++node)
      cluster.machine(node).drive().capacity_bytes = sim::Drive().capacity_bytes;
    ASSERT_FALSE(told.ending) << told.ending->reason();
    const uint64_t reached = told.progress;
    cluster.world.run_for(6min);
    ASSERT_GT(latest_stored_step(cluster), reached);
  }
  EXPECT_EQ(told.rollbacks.size(), rollbacks);
}

TEST(FarApartFaults, DisksThatShowRoomAndRefuseCostNoStepAndGetCheckpointsAgain) {
  SmallCluster cluster(3);
  const Transcript& told = begin_storing_checkpoints(cluster);
  const size_t rollbacks = told.rollbacks.size();
  fail_saves(cluster, [](const SaveId&) { return true; });
  cluster.world.run_for(8min);
  EXPECT_EQ(told.rollbacks.size(), rollbacks);

  fail_saves(cluster, [](const SaveId&) { return false; });
  const uint64_t reached = told.progress;
  cluster.world.run_for(2min);
  cluster.followers()[0]->restart();
  cluster.await([&] { return told.rollbacks.size() > rollbacks; });
  cluster.world.run_for(10s);
  EXPECT_GT(told.progress, reached) << "it has gone back only to a new checkpoint";
}

TEST(DroppedCheckpoints, LeaveNoFilesAndSpareTheLastThatWasStored) {
  SmallCluster cluster(3);
  const Transcript& told = begin_storing_checkpoints(cluster);
  // Two disks fail, so the third gets shards that have no second copy.
  fail_saves(cluster, [](const SaveId&) { return true; });
  cluster.machine(0).faults.disk_fails = {};
  cluster.world.run_for(30s);
  const uint64_t reached = told.progress;
  cluster.world.run_for(5min);
  std::set<uint64_t> steps;
  for (const Disk::Entry& file : cluster.machine(0).drive().list(std::string(checkpoint_store_folder)))
    steps.insert(id_in_name(file.path).value().step);
  steps.erase(0);  // the model
  ASSERT_THAT(steps, testing::SizeIs(testing::AllOf(testing::Ge(1), testing::Le(2))));
  EXPECT_LT(*steps.begin(), reached);
}

/// The last machine has just come, at about that step. It crashes as soon as it has agents.
void expect_joiner_to_cost_no_earlier_step(SmallCluster& cluster, const Transcript& told, uint64_t came_at) {
  for (int seconds = 0; cluster.status().nodes(3).agents() == 0; ++seconds) {
    ASSERT_LT(seconds, 900) << "it never joins";
    cluster.world.run_for(1s);
  }
  EXPECT_THAT(told.rollbacks, testing::IsEmpty());
  cluster.machine(3).crash();
  cluster.await([&] { return !told.rollbacks.empty(); });
  while (cluster.status().runs(0).step() == 0) cluster.world.run_for(100ms);
  EXPECT_GE(cluster.status().runs(0).step(), came_at);
}

TEST(DroppedCheckpoints, AreTriedAgainForANewcomerWhichThenCostsNoEarlierStep) {
  SmallCluster cluster(3);
  const Transcript& told = begin_long_run(cluster);
  const uint64_t came_at = told.progress;
  std::set<uint64_t> failed;
  fail_saves(cluster, [&](const SaveId& save) { return save.step != 0 && (failed.insert(save.step), true); });
  cluster.add_node();
  cluster.world.run_for(3min);
  EXPECT_THAT(failed, testing::SizeIs(testing::AllOf(testing::Ge(2), testing::Le(12))));
  fail_saves(cluster, [](const SaveId&) { return false; });
  cluster.world.run_for(90s);
  EXPECT_GT(cluster.status().nodes(3).agents(), 0);
  expect_joiner_to_cost_no_earlier_step(cluster, told, came_at);
}

TEST(DroppedCheckpoints, DoNotKeepOutANewcomerWhoseDiskIsNeeded) {
  SmallCluster cluster(3);
  const Transcript& told = begin_long_run(cluster);
  for (size_t node = 0; node < 3; ++node)
    cluster.machine(node).drive().capacity_bytes = CheckpointSettings().reserve_bytes / 2;
  cluster.add_node();
  cluster.world.run_for(3min);
  EXPECT_GT(cluster.status().nodes(3).agents(), 0);
  EXPECT_THAT(told.rollbacks, testing::IsEmpty());
}

TEST(DroppedCheckpoints, LetANewcomerInBesideTheOnlyDiskThatWorksAndAreThenStored) {
  for (const bool is_full : {true, false}) {
    SCOPED_TRACE(is_full ? "a full disk" : "a disk that fails");
    SmallCluster cluster(2);
    const Transcript& told = begin_long_run(cluster);
    const uint64_t came_at = told.progress;
    if (is_full) cluster.machine(1).drive().capacity_bytes = CheckpointSettings().reserve_bytes / 2;
    if (!is_full) cluster.machine(1).faults.disk_fails = [](const std::string&) { return true; };
    cluster.add_node();
    cluster.world.run_for(3min);
    EXPECT_GT(cluster.status().nodes(2).agents(), 0);
    EXPECT_GT(latest_stored_step(cluster), came_at);
    EXPECT_THAT(told.rollbacks, testing::IsEmpty());
  }
}

TEST(SlowCheckpoints, AreAwaitedByANewcomerWhichThenCostsNoEarlierStep) {
  SmallCluster cluster(3, {.checkpoint_store = {.slice_bytes = 4096}});
  const Transcript& told = begin_long_run(cluster, "3000");
  const uint64_t came_at = told.progress;
  // Each write takes seconds, and the checkpoint has dozens of them.
  cluster.world.conditions().disk = {2s, 2500ms};
  cluster.world.conditions().compute = {1s, 2s};
  cluster.add_node();
  cluster.world.run_for(20s);
  expect_joiner_to_cost_no_earlier_step(cluster, told, came_at);
}

TEST(TightDisks, GetAnAnnouncedStepForANewcomerAndNoCheckpoint) {
  SmallCluster cluster(3);
  RunDefinition definition = gossips(120);
  (*definition.mutable_settings())["agents"] = "3000";
  definition.set_save_every(40);
  const Transcript& told = cluster.run_until_saved(definition, 40);
  cluster.world.conditions().compute = {100ms, 200ms};
  uint64_t share = 0;
  for (size_t node = 0; node < 3; ++node) share += cluster.machine(node).drive().used_bytes() / 3;
  for (size_t node = 0; node < 3; ++node) {
    sim::Drive& drive = cluster.machine(node).drive();
    drive.capacity_bytes = CheckpointSettings().reserve_bytes + drive.used_bytes() + share * 7 / 4;
  }
  cluster.world.run_for(2s);
  size_t checkpoints = 0;
  cluster.world.on_send = [&](sim::Machine&, const Address&, Lane lane, ByteView message) {
    if (lane == Lane::control && wire::open(message).plan().is_checkpoint()) ++checkpoints;
  };
  cluster.add_node().drive().capacity_bytes = cluster.machine(0).drive().capacity_bytes;
  cluster.await([&] { return told.progress > 110; });
  EXPECT_GT(cluster.status().nodes(3).agents(), 0);
  cluster.expect_right_ending(told);
  EXPECT_EQ(checkpoints, 0);
  EXPECT_THAT(told.rollbacks, testing::IsEmpty());
}

TEST(Checkpoints, AreStoredAgainBeforeTheirHoldersAreDrained) {
  SmallCluster cluster(5);
  const Transcript& told = begin_long_run(cluster);
  const uint64_t came_at = told.progress;
  std::vector<sim::Machine*> leavers = cluster.followers();
  leavers.pop_back();
  sim::Machine& joiner = cluster.add_node();
  cluster.world.run_for(2min);
  for (sim::Machine* leaver : leavers) {
    const auto drain = [&](Client& client, auto done) { client.drain(leaver->address(), done); };
    ASSERT_FALSE(cluster.ask<ClusterStatus>(drain).refusal);
    leaver->cut_power();
  }
  joiner.cut_power();
  cluster.await([&] { return !told.rollbacks.empty(); });
  while (cluster.status().runs(0).step() == 0) cluster.world.run_for(100ms);
  EXPECT_GE(cluster.status().runs(0).step(), came_at);
}

TEST(FarApartFaults, OneThatRepeatsNoStepStartsCheckpoints) {
  SmallCluster cluster(3);
  const Transcript& told = begin_long_run(cluster);
  cluster.followers()[0]->process().network().reset_connections_to_others(1);
  cluster.world.run_for(30s);
  const uint64_t reached = told.progress;
  cluster.world.run_for(1min);
  EXPECT_GT(latest_stored_step(cluster), reached);
  EXPECT_THAT(told.rollbacks, testing::IsEmpty());
}

/// With recorded rows, and with saves that outgrow their memory, so that steps wait for their chunks.
TEST(DroppedCheckpoints, ChangeNoResult) {
  for (const char* jump : jumps_of_both_recoveries) {
    SCOPED_TRACE(jump);
    SmallCluster cluster(3, {.save_memory_bytes = 1});
    cluster.world.conditions().compute = {100ms, 300ms};
    RunDefinition definition = with_jump(gossips(300), jump);
    definition.set_save_every(300);
    definition.mutable_recording()->mutable_lineage();
    cluster.submit(definition);
    const Transcript& told = cluster.watch();
    cluster.await([&] { return told.progress > 10; });
    cluster.followers()[0]->restart();
    std::set<uint64_t> failed;
    fail_saves(cluster, [&](const SaveId& save) {
      return !save.is_recording && save.step != 0 && save.step != 300 && (failed.insert(save.step), true);
    });
    cluster.expect_right_ending(told);
    EXPECT_GE(failed.size(), 2);
    EXPECT_EQ(told.rollbacks.size(), 1);
  }
}

TEST(Checkpoints, ThatAreInTheWayOfAnAnnouncedStepOnDisksThatShowRoomAreGivenUp) {
  SmallCluster cluster(3);
  RunDefinition definition = gossips(400);
  definition.set_save_every(400);
  cluster.submit(definition);
  const Transcript& told = cluster.watch();
  cluster.await([&] { return told.progress > 10; });
  cluster.followers()[0]->restart();
  // The disks take one state, and no second.
  fail_saves(cluster, [&](const SaveId& save) {
    const auto is_other = [&](const Disk::Entry& file) {
      const uint64_t step = id_in_name(file.path).value().step;
      return step != 0 && step != save.step;
    };
    return std::ranges::any_of(cluster.machine(0).drive().list(std::string(checkpoint_store_folder)),
                               is_other);
  });
  cluster.expect_right_ending(told);
  EXPECT_GT(told.rollbacks.size(), 2);
}

TEST(FarApartFaults, WithCheckpointsBetweenThemAreNotTheCoordinators) {
  SmallCluster cluster(4);
  const Transcript& told = begin_long_run(cluster);
  const sim::Machine& coordinator = cluster.coordinator();
  for (sim::Machine* follower : cluster.followers()) {
    const uint64_t reached = told.progress;
    const size_t rollbacks = told.rollbacks.size();
    follower->pause();
    cluster.await([&] { return told.rollbacks.size() > rollbacks; });
    follower->resume();
    cluster.world.run_for(5min);
    EXPECT_EQ(&cluster.coordinator(), &coordinator);
    EXPECT_GT(told.progress, reached);
  }
}

/// Lets each disk hold so many hundredths of its share of one save, from the first save on.
const Transcript& run_on_tight_disks(SmallCluster& cluster, size_t nodes, uint64_t hundredths) {
  RunDefinition definition = gossips(300);
  (*definition.mutable_settings())["agents"] = "3000";
  (*definition.mutable_settings())["side"] = "24";
  const Transcript& told = cluster.run_until_saved(definition, 30);
  uint64_t save_bytes = 0;
  std::vector<uint64_t> other_bytes(nodes);
  for (size_t node = 0; node < nodes; ++node) {
    sim::Drive& drive = cluster.machine(node).drive();
    other_bytes[node] = drive.used_bytes();
    for (const Disk::Entry& file : drive.list(std::string(checkpoint_store_folder))) {
      if (is_blob(file.path)) continue;
      other_bytes[node] -= file.bytes;
      if (id_in_name(file.path).value().step == 30) save_bytes += file.bytes;
    }
  }
  for (size_t node = 0; node < nodes; ++node) {
    cluster.machine(node).drive().capacity_bytes =
        CheckpointSettings().reserve_bytes + other_bytes[node] + save_bytes * hundredths / 100 / nodes;
  }
  return told;
}

TEST(TightDisks, FailNoRunWhileOneOfItsMachinesIsAway) {
  SmallCluster cluster(3);
  const Transcript& told = run_on_tight_disks(cluster, 3, 240);
  cluster.await([&] { return told.saved.back().step() >= 60; });
  sim::Machine& away = *cluster.followers()[0];
  away.cut_power();
  cluster.world.run_for(12min);
  ASSERT_FALSE(told.ending) << told.ending->reason();
  away.start();
  cluster.expect_right_ending(told);
}

TEST(TightDisks, EndTheRunIfNoMachineIsAwayOrOneStaysAway) {
  for (const bool returns : {true, false}) {
    SmallCluster cluster(3);
    const Transcript& told = cluster.run_until_saved(gossips(100'000), 10);
    sim::Machine& lost = *cluster.followers()[0];
    lost.cut_power();
    cluster.options.memory_limit_bytes = uint64_t{1} << 30;
    if (returns) lost.start();
    for (size_t node = 0; node < 3; ++node)
      cluster.machine(node).drive().capacity_bytes = CheckpointSettings().reserve_bytes / 2;
    cluster.world.run_until([&] { return told.ending.has_value(); }, returns ? 10min : 70min);
    ASSERT_TRUE(told.ending) << returns;
    EXPECT_THAT(told.ending->reason(), testing::HasSubstr("disks are too small"));
  }
}

}  // namespace
}  // namespace halo
