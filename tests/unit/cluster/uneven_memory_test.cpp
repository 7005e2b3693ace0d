// A state that fits its nodes goes on fitting them, however unevenly its agents lie.
#include "cluster/memory.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

/// About what the 12,000 cells take.
constexpr double state_bytes = 7.4e6;

/// The state fills `nodes` such nodes to `fill`.
NodeOptions filled(double nodes, double fill) {
  return {.memory_limit_bytes = static_cast<uint64_t>(state_bytes / nodes / fill * 16 / 5)};
}

RunDefinition huddles(uint64_t steps, const Settings& settings) {
  RunDefinition definition = gossips(steps);
  definition.set_model_name("huddles");
  *definition.mutable_settings() = {settings.begin(), settings.end()};
  return definition;
}

/// The cells begin evenly spread, and end in a thousandth of the world.
RunDefinition gathering(uint64_t steps) { return huddles(steps, {{"pull", "0.1"}, {"pulled_steps", "22"}}); }

void resume(SmallCluster& cluster, uint64_t steps) {
  ASSERT_FALSE(
      cluster.ask<RunStatus>([&](Client& client, auto done) { client.resume(0, steps, done); }).refusal);
}

/// Restarts every node with these options.
void restart_all(SmallCluster& cluster, size_t nodes, const NodeOptions& options) {
  cluster.options.memory_limit_bytes = options.memory_limit_bytes;
  for (size_t node = 0; node < nodes; ++node) {
    cluster.machine(node).crash();
    cluster.machine(node).start();
  }
}

TEST(UnevenMemory, AFirstStateInOneCornerIsSharedOut) {
  for (const char* side : {"30", "3"}) {
    SmallCluster cluster(5, filled(5, 0.8));
    const Transcript& told = cluster.run_until_saved(huddles(20, {{"huddle_side", side}}), 20);
    cluster.expect_right_ending(told);
    EXPECT_THAT(told.rollbacks, IsEmpty());
  }
}

TEST(UnevenMemory, NodesOfManySizesShareIt) {
  SmallCluster cluster(2, filled(10, 0.8));
  for (const double share : {2, 3, 3}) {
    cluster.options.memory_limit_bytes = filled(10 / share, 0.8).memory_limit_bytes;
    cluster.add_node();
  }
  cluster.expect_right_ending(cluster.run_until_saved(huddles(20, {{"huddle_side", "10"}}), 20));
}

TEST(UnevenMemory, CellsThatGatherFasterThanTheCutsFollowDoNotEndTheRun) {
  SmallCluster cluster(4, filled(4, 0.5));
  cluster.expect_right_ending(cluster.run_until_saved(gathering(40), 40));
}

TEST(UnevenMemory, SuchARunCanBeRecomputed) {
  SmallCluster cluster(4, filled(4, 0.5));
  RunDefinition definition = gathering(40);
  definition.set_save_every(0);
  cluster.expect_right_ending(cluster.run_until_saved(definition, 40));
  const auto last_save = [&] {
    const auto ask = [](Client& client, auto done) { client.catalogue(0, done); };
    return RunFiles::of(cluster.ask<RunCatalogue>(ask).value.run).saves.back();
  };
  const Manifest lost = last_save();
  for (size_t node = 0; node < 4; ++node)
    cluster.machine(node).process().disk().remove(lost.shards.at(0).name, [](auto) {});
  cluster.world.run_for(3min);
  EXPECT_NE(last_save().id, lost.id);
  EXPECT_EQ(last_save().digest, lost.digest);
}

/// Before the step and after it, some layout leaves each node half full. No one layout holds both states.
RunDefinition leap_to_corner(const char* rest_steps) {
  return huddles(12, {{"pull", "0.9"}, {"pulled_steps", "1"}, {"rest_steps", rest_steps}});
}

TEST(UnevenMemory, OneStepMayTakeMostCellsToOneCorner) {
  for (const char* rest_steps : {"0", "1", "6", "11"}) {
    SmallCluster cluster(4, filled(4, 0.5));
    cluster.expect_right_ending(cluster.run_until_saved(leap_to_corner(rest_steps), 12));
  }
}

TEST(UnevenMemory, SuchAStepMayFollowAFirstStateThatIsKept) {
  SmallCluster cluster(4, filled(4, 0.5));
  RunDefinition definition = leap_to_corner("0");
  definition.add_keep_steps(0);
  cluster.expect_right_ending(cluster.run_until_saved(definition, 12));
}

TEST(UnevenMemory, AMachineMayRestartWhileSuchAStepIsMapped) {
  for (const bool coordinator : {false, true}) {
    SmallCluster cluster(4, filled(4, 0.5));
    const Transcript& told = cluster.run_until_saved(leap_to_corner("6"), 6);
    cluster.await([&] { return told.ending || told.rollbacks.size() > 1; });
    sim::Machine& victim = coordinator ? cluster.coordinator() : *cluster.followers()[0];
    victim.crash();
    victim.start();
    cluster.expect_right_ending(told);
  }
}

/// The saved layout knows nothing of the huddle, since its nodes had memory to spare.
TEST(UnevenMemory, ARunIsResumedOnNodesThatJustHoldIt) {
  for (const size_t added : {0, 1, 5}) {
    SmallCluster cluster(3);
    cluster.expect_right_ending(cluster.run_until_saved(huddles(1, {{"huddle_side", "10"}}), 1));
    restart_all(cluster, 3, filled(static_cast<double>(3 + added), 0.8));
    for (size_t node = 0; node < added; ++node) cluster.add_node();
    cluster.world.run_for(20s);
    resume(cluster, 20);
    cluster.expect_right_ending(cluster.watch());
  }
}

TEST(UnevenMemory, AnyOneMachineMayBeLost) {
  for (size_t lost = 0; lost < 6; ++lost) {
    SmallCluster cluster(6, filled(5, 0.85));
    const Transcript& told = cluster.run_until_saved(huddles(40, {{"huddle_side", "10"}}), 10);
    cluster.machine(lost).cut_power();
    cluster.expect_right_ending(told);
    EXPECT_EQ(told.rollbacks.size(), 1) << lost;
  }
}

TEST(UnevenMemory, AMachineMayJoin) {
  SmallCluster cluster(4, filled(4, 0.85));
  const Transcript& told = cluster.run_until_saved(huddles(150, {{"huddle_side", "10"}}), 10);
  cluster.add_node();
  cluster.await([&] { return told.ending || told.progress >= 130; });
  ASSERT_FALSE(told.ending) << told.ending->reason();
  EXPECT_GT(cluster.status().nodes(4).agents(), 0);
  cluster.expect_right_ending(told);
}

TEST(UnevenMemory, AStateThatNeedsEveryMachineWaitsForOneThatRestartsBeforeTheFirstSave) {
  for (const bool coordinator : {false, true}) {
    for (const double fill : {0.7, 0.85}) {
      SmallCluster cluster(3, filled(3, fill));
      RunDefinition definition = huddles(60, {});
      definition.set_save_every(0);
      cluster.submit(definition);
      const Transcript& told = cluster.watch();
      cluster.await([&] { return told.progress > 5; });
      sim::Machine& victim = coordinator ? cluster.coordinator() : *cluster.followers()[0];
      victim.crash();
      cluster.world.run_for(fill > 0.8 ? 2min : 10s);
      if (fill > 0.8) {
        EXPECT_THAT(cluster.status().runs(0).reason(), HasSubstr("waiting for machines"));
      }
      victim.start();
      cluster.expect_right_ending(told);
    }
  }
}

/// A substance takes more once it is being solved, and a run stops only at `fullness_to_stop`.
TEST(UnevenMemory, AStateThatHasGrownJustPastItsBudgetGoesOnAfterARestartAndIsResumed) {
  RunDefinition definition = huddles(40, {{"substance_voxels", "32"}});
  definition.set_model_name("throngs");
  const auto held_by = [](SmallCluster& cluster) {
    const ClusterStatus status = cluster.status();
    return static_cast<double>(status.nodes(0).memory_bytes() + status.nodes(1).memory_bytes());
  };
  SmallCluster roomy(2);
  roomy.run_until_saved(definition, 20);
  SmallCluster cluster(2, filled(2, 1.03 * state_bytes / held_by(roomy)));
  const Transcript& told = cluster.run_until_saved(definition, 20);
  ASSERT_FALSE(told.ending) << told.ending->reason();
  ASSERT_GT(held_by(cluster), 2 * memory_budget(cluster.options.memory_limit_bytes));
  sim::Machine& victim = *cluster.followers()[0];
  victim.crash();
  victim.start();
  cluster.expect_right_ending(told);
  resume(cluster, 50);
  cluster.expect_right_ending(cluster.watch());
}

TEST(UnevenMemory, ADrainedMachineIsNotWaitedFor) {
  for (const bool coordinator : {false, true}) {
    SmallCluster cluster(5, filled(4, 0.5));
    const Transcript& told = cluster.run_until_saved(
        huddles(400, {{"rest_steps", "150"}, {"pull", "1"}, {"pulled_steps", "1"}}), 10);
    sim::Machine& draining_node = coordinator ? cluster.coordinator() : *cluster.followers()[0];
    ASSERT_FALSE(cluster
                     .ask<ClusterStatus>(
                         [&](Client& client, auto done) { client.drain(draining_node.address(), done); })
                     .refusal);
    ASSERT_LT(told.progress, 150);
    draining_node.crash();
    cluster.await([&] { return told.ending.has_value(); });
    EXPECT_THAT(told.ending->reason(), HasSubstr("add machines or memory"));
  }
}

TEST(UnevenMemory, ANodeWhoseAllocationsFailIsSetAside) {
  for (const bool joins : {false, true}) {
    SmallCluster cluster(3);
    cluster.options.load_model = [load = cluster.options.load_model](ByteView plugin, Settings settings) {
      settings["is_confined"] = "true";
      return load(plugin, settings);
    };
    if (!joins) cluster.add_node();
    const Transcript& told = cluster.run_until_saved(huddles(600, {{"cells", "2000"}}), 10);
    if (joins) cluster.add_node();
    cluster.expect_right_ending(told);
    EXPECT_THAT(told.rollbacks, testing::Not(IsEmpty())) << joins;
  }
}

TEST(UnevenMemory, AllocationsThatFailOnEveryNodeFailTheRun) {
  SmallCluster cluster(8);
  const Transcript& told = cluster.run_until_saved(huddles(100, {{"is_confined", "true"}}), 100);
  EXPECT_THAT(told.ending.value().reason(), HasSubstr("ran out of memory"));
  EXPECT_LT(told.rollbacks.size(), 4);
}

TEST(UnevenMemory, AStateThatTheClusterCannotHoldStillFailsItsRun) {
  for (const double fill : {1.2, 3.0}) {
    SmallCluster cluster(3, filled(3, fill));
    const Transcript& told = cluster.run_until_saved(huddles(200, {{"huddle_side", "10"}}), 200);
    cluster.await([&] { return told.ending.has_value(); });
    EXPECT_EQ(told.ending->phase(), RUN_FAILED);
    EXPECT_THAT(told.ending->reason(), HasSubstr("add machines or memory"));
  }
}

/// No cut can part cells that stand on one point.
TEST(UnevenMemory, AStateThatNoLayoutFitsFailsItsRunSoon) {
  SmallCluster cluster(4, filled(4, 0.5));
  const Transcript& told = cluster.run_until_saved(huddles(200, {{"pull", "1"}, {"pulled_steps", "1"}}), 200);
  cluster.await([&] { return told.ending.has_value(); });
  EXPECT_EQ(told.ending->phase(), RUN_FAILED);
  EXPECT_THAT(told.ending->reason(), HasSubstr("add machines or memory"));
  EXPECT_LT(told.rollbacks.size(), 5);
}

}  // namespace
}  // namespace halo
