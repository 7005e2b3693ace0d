// How much work a fault loses, and who takes the lost region. All times are simulated.
#include "both_recoveries.hpp"
#include "cluster/wire.hpp"
#include "small_cluster.hpp"
#include "space/layout.hpp"

namespace halo {
namespace {

class RecoveryCost : public testing::Test {
 protected:
  RecoveryCost() {
    cluster.world.on_send = [this](sim::Machine&, const Address&, Lane lane, ByteView message) {
      if (lane != Lane::control) return;
      const wire::Envelope envelope = wire::open(message);
      if (envelope.has_begin()) epochs.try_emplace(envelope.begin().epoch(), envelope.begin());
      has_resized |= envelope.plan().has_next_topology();
      furthest_plan = std::max(furthest_plan, envelope.plan().through_step());
    };
  }

  const wire::Begin& latest() const { return epochs.rbegin()->second; }

  SmallCluster cluster{4};
  std::map<uint64_t, wire::Begin> epochs;
  bool has_resized = false;
  uint64_t furthest_plan = 0;
};

class EitherRecoveryCost : public RecoveryCost, public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Jump, EitherRecoveryCost, testing::ValuesIn(jumps_of_both_recoveries),
                         [](const auto& jump) { return jump.param; });

TEST_P(EitherRecoveryCost, ARunThatNamesALongIntervalGetsOnThoughFaultsComeMoreOften) {
  RunDefinition definition = with_jump(gossips(1500), GetParam());
  definition.set_save_every(1000);
  cluster.submit(definition);
  const Transcript& told = cluster.watch();
  uint64_t restored_step = 0;
  for (int fault = 0; fault < 4; ++fault) {
    cluster.world.run_for(12s);
    cluster.followers()[0]->crash();
    cluster.add_node();
    cluster.world.run_for(3s);
    ASSERT_LT(latest().step(), 1000) << "it has restored an announced step";
    EXPECT_TRUE(fault == 0 || latest().step() > restored_step + 50) << latest().step();
    restored_step = latest().step();
  }
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.saved_steps(), testing::ElementsAre(1000, 1500));
}

TEST_F(RecoveryCost, ANodeThatComesDuringTheRestoreTakesTheLostRegionWhole) {
  const Transcript& told = cluster.run_until_saved(gossips(200), 20);
  const std::vector<sim::Machine*> followers = cluster.followers();
  for (sim::Machine* machine : followers) machine->faults.lag[static_cast<size_t>(Lane::halo)] = 2s;
  followers[0]->crash();
  cluster.await([&] { return epochs.size() == 2; });
  cluster.add_node();
  ASSERT_TRUE(cluster.world.run_until([&] { return epochs.size() == 3; }, 10s));
  for (sim::Machine* machine : followers) machine->faults.lag = {};
  EXPECT_EQ(Layout::parse(view_of(latest().layout())).nodes, 4);
  cluster.expect_right_ending(told);
  EXPECT_FALSE(has_resized);
  EXPECT_THAT(told.rollbacks, testing::SizeIs(1));
}

TEST_F(RecoveryCost, ATrickleOfNodesBeginsARestoreAnewOnlyOnce) {
  cluster.run_until_saved(gossips(2000), 20);
  const std::vector<sim::Machine*> followers = cluster.followers();
  for (sim::Machine* machine : followers) machine->faults.lag[static_cast<size_t>(Lane::halo)] = 2s;
  followers[0]->crash();
  for (int arrival = 0; arrival < 5; ++arrival) {
    cluster.world.run_for(700ms);
    cluster.add_node();
  }
  EXPECT_EQ(epochs.size(), 3);
}

TEST_F(RecoveryCost, ALossInAStepThatTheLastCoordinatorHadPassedRaisesNoSuspicion) {
  RunDefinition definition = gossips(2000);
  definition.set_save_every(0);
  cluster.submit(definition);
  cluster.world.run_for(10s);
  cluster.coordinator().crash();
  cluster.await([&] { return epochs.size() == 2; });
  cluster.world.run_for(500ms);
  cluster.followers()[0]->crash();
  ASSERT_TRUE(cluster.world.run_until([&] { return epochs.size() == 3; }, 2s));
  EXPECT_FALSE(latest().has_single_steps_through());
}

TEST_F(RecoveryCost, ASecondLossLongAfterTheFirstBringsNoRest) {
  cluster.world.conditions().compute = {100ms, 100ms};
  RunDefinition definition = gossips(2000);
  definition.set_save_every(0);
  cluster.submit(definition);
  cluster.await([&] { return epochs.size() == 1; });
  cluster.world.run_for(10s);
  cluster.followers()[0]->crash();
  cluster.world.run_for(10s);
  cluster.followers()[0]->crash();
  ASSERT_TRUE(cluster.world.run_until([&] { return epochs.size() == 3; }, 2s));
  EXPECT_TRUE(latest().has_single_steps_through());
}

TEST_F(RecoveryCost, ASlowNodeTakesNeitherTheStepsThatWerePlannedNorThoseOfAHandOver) {
  cluster.world.conditions().compute = {20ms, 30ms};
  cluster.options.modelled_seconds_per_agent *= 10;
  cluster.status();
  cluster.add_node().faults.compute_slowdown = 10;
  RunDefinition definition = gossips(300);
  definition.set_save_every(300);
  definition.set_balance_off(true);
  cluster.submit(definition);
  const Transcript& told = cluster.watch();
  cluster.await([&] { return epochs.size() == 2; });
  EXPECT_EQ(Layout::parse(view_of(latest().layout())).nodes, 4);
  EXPECT_GE(latest().step(), told.progress);
  EXPECT_LT(latest().step(), furthest_plan);
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, testing::IsEmpty());
  EXPECT_THAT(told.saved_steps(), testing::ElementsAre(300));
}

}  // namespace
}  // namespace halo
