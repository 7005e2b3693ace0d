// Long runs, which faults that are far apart may not set back, nor fail.
#include "small_cluster.hpp"

namespace halo {
namespace {

/// It announces no step in the time of a test.
const Transcript& begin_long_run(SmallCluster& cluster) {
  cluster.world.conditions().compute = {100ms, 300ms};
  RunDefinition definition = gossips(100'000);
  (*definition.mutable_settings())["agents"] = "60";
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

/// Until a checkpoint has failed. The run has had a fault before, or it would store none.
void fill_disks_for_a_moment(SmallCluster& cluster, const Transcript& told) {
  const size_t rollbacks = told.rollbacks.size();
  for (size_t node = 0; node < 3; ++node)
    cluster.machine(node).drive().capacity_bytes = CheckpointSettings().reserve_bytes / 2;
  cluster.await([&] { return told.ending || told.rollbacks.size() > rollbacks; });
  for (size_t node = 0; node < 3; ++node)
    cluster.machine(node).drive().capacity_bytes = sim::Drive().capacity_bytes;
}

TEST(FarApartFaults, OfFullDisksEndNeitherTheRunNorItsCheckpoints) {
  SmallCluster cluster(3);
  const Transcript& told = begin_long_run(cluster);
  cluster.followers()[0]->restart();
  cluster.world.run_for(1min);
  for (int time = 0; time < 2; ++time) {
    fill_disks_for_a_moment(cluster, told);
    ASSERT_FALSE(told.ending) << told.ending->reason();
    const uint64_t reached = told.progress;
    cluster.world.run_for(6min);
    ASSERT_GT(latest_stored_step(cluster), reached);
  }
}

TEST(FarApartFaults, DisksThatShowRoomAndRefuseAreNotTriedWithFurtherCheckpoints) {
  SmallCluster cluster(3);
  const Transcript& told = begin_long_run(cluster);
  cluster.followers()[0]->restart();
  cluster.world.run_for(1min);
  const size_t rollbacks = told.rollbacks.size();
  for (size_t node = 0; node < 3; ++node)
    cluster.machine(node).faults.disk_fails = [](const std::string& path) {
      return path.find(".piece") != std::string::npos;
    };
  cluster.world.run_for(8min);
  EXPECT_EQ(told.rollbacks.size(), rollbacks + 1);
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
