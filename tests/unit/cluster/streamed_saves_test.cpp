// Whole runs whose blocks wait for the disks at each saved step, as those of a large state do.
#include "unit/cluster/small_cluster.hpp"

namespace halo {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

NodeOptions with_little_room_for_saves() {
  NodeOptions options{.save_memory_bytes = 1};
  options.checkpoint_store.slice_bytes = options.checkpoint_store.shard_bytes = 4096;
  options.checkpoint_store.window_slices = 2;
  return options;
}

RunDefinition in_small_blocks(uint64_t steps) {
  RunDefinition definition = gossips(steps);
  (*definition.mutable_settings())["agents"] = "1200";
  definition.set_block_agents(30);
  return definition;
}

void await_save_on(SmallCluster& cluster, sim::Machine& machine) {
  cluster.await([&] { return machine.drive().list("incoming").empty(); });
  cluster.await([&] { return !machine.drive().list("incoming").empty(); });
}

TEST(StreamedSaves, SlowDisksSlowTheRunAndCauseNoRollback) {
  for (const size_t slow : {1, 3}) {
    SmallCluster cluster(3, with_little_room_for_saves());
    const Transcript& told = cluster.run_until_saved(in_small_blocks(40), 10);
    for (size_t node = 0; node < slow; ++node) cluster.machine(node).faults.disk_slowdown = 200;
    cluster.expect_right_ending(told);
    EXPECT_THAT(told.rollbacks, IsEmpty());
  }
}

TEST(StreamedSaves, ADiskThatFailsOrFillsInMidSaveCostsOneRollbackAtMost) {
  for (const bool fills : {false, true}) {
    SmallCluster cluster(4, with_little_room_for_saves());
    const Transcript& told = cluster.run_until_saved(in_small_blocks(60), 10);
    sim::Machine& victim = *cluster.followers()[0];
    await_save_on(cluster, victim);
    if (fills) victim.drive().capacity_bytes = 0;
    if (!fills)
      victim.faults.disk_fails = [](const std::string& path) { return path.starts_with("incoming"); };
    cluster.expect_right_ending(told);
    EXPECT_THAT(told.rollbacks, SizeIs(testing::Le(1)));
  }
}

TEST(StreamedSaves, APowerCutInMidSaveLosesOnlyThatSave) {
  for (int moment = 0; moment < 8; ++moment) {
    SCOPED_TRACE(moment);
    SmallCluster cluster(3, with_little_room_for_saves());
    const Transcript& told = cluster.run_until_saved(in_small_blocks(40), 10);
    await_save_on(cluster, cluster.machine(0));
    cluster.world.run_for(moment * 30ms);
    const size_t victims = moment % 2 == 0 ? 1 : 3;
    for (size_t node = 0; node < victims; ++node) cluster.machine(node).cut_power();
    cluster.world.run_for(10s);
    for (size_t node = 0; node < victims; ++node) cluster.machine(node).start();
    cluster.expect_right_ending(told);
    EXPECT_THAT(told.saved_steps(), testing::ElementsAre(10, 20, 30, 40));
  }
}

}  // namespace
}  // namespace halo
