// Nodes that cannot load a sound model, as for lack of a library. All times are simulated.
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class UnloadableModel : public testing::Test {
 protected:
  UnloadableModel() {
    cluster.options.load_model = [this, load = cluster.options.load_model](ByteView plugin,
                                                                           const Settings& settings) {
      if (lacking.contains(cluster.world.current()->machine().address())) throw BadInput("no libm");
      return load(plugin, settings);
    };
    for (size_t node = 0; node < 4; ++node) cluster.machine(node).restart();
  }

  void spoil_all_but(std::initializer_list<const sim::Machine*> spared) {
    for (size_t node = 0; node < 4; ++node) lacking.insert(cluster.machine(node).address());
    for (const sim::Machine* machine : spared) lacking.erase(machine->address());
  }

  std::set<Address> lacking;
  SmallCluster cluster{4};
};

TEST_F(UnloadableModel, AJoinerIsSetAsideUntilItCanLoadIt) {
  const Transcript& told = cluster.run_until_saved(gossips(4000), 20);
  lacking.insert("m4:1");
  cluster.add_node();
  cluster.world.run_for(30s);
  ASSERT_FALSE(told.ending) << told.ending->reason();
  EXPECT_EQ(cluster.status().nodes(4).state(), NodeStatus::SET_ASIDE);
  EXPECT_THAT(cluster.status().nodes(4).reason(), HasSubstr("cannot load the model: no libm"));
  lacking.clear();
  cluster.await([&] { return told.ending || cluster.node(cluster.machine(4)).loaded_run() != 0; });
  while (!told.ending && cluster.status().nodes(4).agents() == 0) cluster.world.run_for(200ms);
  EXPECT_FALSE(told.ending);
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, IsEmpty());
}

TEST_F(UnloadableModel, AResumedRunBeginsOnTheNodesThatHaveBeenMendedMeanwhile) {
  const Transcript& told = cluster.run_until_saved(gossips(1000), 20);
  lacking.insert("m4:1");
  cluster.add_node();
  cluster.expect_right_ending(told);
  lacking.clear();
  cluster.ask<RunStatus>([](Client& client, auto done) { client.resume(0, 2000, done); });
  const auto is_stepping = [](const NodeStatus& node) { return node.state() == NodeStatus::STEPPING; };
  cluster.world.conditions().compute = {1s, 2s};  // so that a later join could not pass for this
  ClusterStatus status;
  while (std::ranges::count_if((status = cluster.status()).nodes(), is_stepping) < 4)
    cluster.world.run_for(200ms);
  EXPECT_THAT(status.nodes(4).state(), testing::AnyOf(NodeStatus::RESTORING, NodeStatus::STEPPING));
}

TEST_F(UnloadableModel, ACoordinatorMakesWayForANodeThatCanLoadIt) {
  cluster.status();
  spoil_all_but({cluster.followers()[1], cluster.followers()[2]});
  cluster.expect_right_ending(cluster.run_until_saved(gossips(50), 10));
}

TEST_F(UnloadableModel, TheRunWaitsIfTooFewCan) {
  spoil_all_but({&cluster.coordinator()});
  cluster.submit(gossips(50));
  const Transcript& told = cluster.watch();
  cluster.world.run_for(60s);
  ASSERT_FALSE(told.ending) << told.ending->reason();
  EXPECT_THAT(cluster.status().runs(0).reason(), HasSubstr("cannot load the model: no libm"));
  lacking.clear();
  cluster.expect_right_ending(told);
}

TEST_F(UnloadableModel, TheRunFailsIfNoneCanAndIsResumedOnceTheyCan) {
  spoil_all_but({});
  const Transcript& told = cluster.run_until_saved(gossips(50), 10);
  ASSERT_EQ(told.ending.value().phase(), RUN_FAILED);
  EXPECT_THAT(told.ending->reason(), HasSubstr("cannot load the model: no libm"));
  lacking.clear();
  cluster.ask<RunStatus>([](Client& client, auto done) { client.resume(0, 0, done); });
  cluster.expect_right_ending(cluster.watch());
}

TEST_F(UnloadableModel, ARunThatHasSteppedWaitsThoughItEndedInOrder) {
  cluster.expect_right_ending(cluster.run_until_saved(gossips(20), 10));
  const uint64_t first = cluster.status().runs(0).run();
  cluster.expect_right_ending(
      cluster.run_until_saved(gossips(10), 10));  // Its model takes the other's place.
  spoil_all_but({});
  cluster.ask<RunStatus>([&](Client& client, auto done) { client.resume(first, 30, done); });
  cluster.world.run_for(60s);
  const auto runs = cluster.status().runs();
  const RunStatus& resumed = *std::ranges::find(runs, first, &RunStatus::run);
  EXPECT_EQ(resumed.phase(), RUN_ACTIVE);
  EXPECT_THAT(resumed.reason(), HasSubstr("cannot load the model: no libm"));
}

}  // namespace
}  // namespace halo
