// Nodes that must be gone by some time: drains with a deadline, and notices. All times are simulated.
#include "cluster/node/folder_id.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::IsEmpty;

class Deadlines : public testing::Test {
 protected:
  void begin(size_t nodes) {
    cluster.emplace(nodes, NodeOptions(), SmallCluster::Keepers::agreed);
    RunDefinition definition = gossips(900);
    definition.set_save_every(50);
    told = &cluster->run_until_saved(definition, 50);
  }

  /// Handing a region over then takes minutes.
  void slow_down() { cluster->world.conditions().compute = {50ms, 100ms}; }

  void give_notice(sim::Machine& machine, Duration time = 30s) {
    machine.process().loop().after({}, [this, &machine, time] {
      cluster->node(machine).give_notice(time, [&machine] { machine.crash(); });
    });
  }

  bool ends_within(const sim::Machine& machine, Duration time) {
    return cluster->world.run_until([&] { return !machine.running(); }, time);
  }

  NodeStatus status_of(const sim::Machine& machine) {
    const ClusterStatus status = cluster->status();
    const auto node = std::ranges::find(status.nodes(), machine.address(), &NodeStatus::address);
    return node == status.nodes().end() ? NodeStatus() : *node;
  }

  void expect_ending_with_no_rollback() {
    ASSERT_FALSE(told->ending) << "the run was too short to show anything";
    cluster->world.conditions().compute = sim::Conditions().compute;
    cluster->expect_right_ending(*told);
    EXPECT_THAT(told->rollbacks, IsEmpty());
  }

  std::optional<SmallCluster> cluster;
  const Transcript* told = nullptr;
};

class DeadlineOfANode : public Deadlines, public testing::WithParamInterface<bool> {
 protected:
  sim::Machine& choose() { return GetParam() ? cluster->coordinator() : *cluster->followers()[0]; }
};
INSTANTIATE_TEST_SUITE_P(IsCoordinator, DeadlineOfANode, testing::Bool());

TEST_P(DeadlineOfANode, ADrainEndsInTimeThoughStepsAreSlow) {
  begin(4);
  slow_down();
  cluster->world.run_for(1min);
  sim::Machine& machine = choose();
  const Duration began = cluster->world.now();
  const auto drain = [&](Client& client, auto done) { client.drain(machine.address(), done, 30); };
  ASSERT_FALSE(cluster->ask<ClusterStatus>(drain).refusal);
  EXPECT_LT(cluster->world.now() - began, 30s);
  machine.cut_power();
  expect_ending_with_no_rollback();
}

TEST_P(DeadlineOfANode, ANodeThatIsGivenNoticeCostsNoStepAndStepsAgainWhenItReturns) {
  begin(4);
  sim::Machine& machine = choose();
  const uint64_t epoch = cluster->status().runs(0).epoch();
  give_notice(machine);
  ASSERT_TRUE(ends_within(machine, 25s));
  cluster->world.run_for(1s);
  EXPECT_EQ(cluster->status().runs(0).machines(), 2);
  EXPECT_EQ(cluster->status().runs(0).epoch(), epoch + (GetParam() ? 1 : 0));
  EXPECT_EQ(machine.drive().find(std::string(drain_mark_path)), nullptr);
  machine.start();
  while (!told->ending && status_of(machine).agents() == 0) cluster->world.run_for(200ms);
  expect_ending_with_no_rollback();
}

TEST_P(DeadlineOfANode, ANoticeCostsNoStepThoughTheRunCannotGoOnWithoutTheNode) {
  cluster.emplace(3, NodeOptions(), SmallCluster::Keepers::agreed);
  RunDefinition definition = gossips(900);
  definition.set_save_every(0);
  definition.set_copies(3);
  ASSERT_FALSE(cluster->submit(definition).refusal);
  told = &cluster->watch();
  cluster->await([&] { return told->progress >= 100; });
  sim::Machine& machine = choose();
  give_notice(machine);
  ASSERT_TRUE(ends_within(machine, 5s));
  cluster->world.run_for(20s);
  EXPECT_GE(cluster->status().runs(0).saved_step(), told->progress);
  machine.start();
  expect_ending_with_no_rollback();
}

TEST_F(Deadlines, ANodeThatIsDrainedDuringItsNoticeStaysDrained) {
  begin(4);
  sim::Machine& machine = *cluster->followers()[0];
  give_notice(machine);
  cluster->world.run_for(500ms);
  cluster->client().drain(machine.address(), [](const auto&) {});
  ASSERT_TRUE(ends_within(machine, 31s));
  machine.start();
  cluster->world.run_for(20s);
  EXPECT_EQ(status_of(machine).state(), NodeStatus::DRAINED);
}

TEST_F(Deadlines, ADrainWhoseAnswersAreLostDrainsOneFolderOnly) {
  begin(4);
  sim::Machine &machine = *cluster->followers()[0], &admin = cluster->world.add_client("operator");
  sim::Process& process = admin.process();
  const ClientOptions options{.nodes = {cluster->coordinator().address()}};
  std::optional<Answer<ClusterStatus>> answer;
  process.emplace<Client>(process.loop(), process.network(), options)
      .drain(machine.address(), [&](const auto& given) { answer = given; });
  cluster->await([&] { return status_of(machine).state() == NodeStatus::DRAINING; });
  admin.faults.deaf = admin.faults.mute = true;
  admin.pause();
  cluster->await([&] { return status_of(machine).state() == NodeStatus::DRAINED; });
  machine.crash();
  machine.drive().restore({});
  machine.start();
  cluster->await([&] { return status_of(machine).agents() != 0; });
  process.network().reset_connections();
  admin.faults = {};
  admin.resume();
  cluster->await([&] { return answer.has_value(); });
  EXPECT_TRUE(answer->refusal);
  EXPECT_EQ(status_of(machine).state(), NodeStatus::STEPPING);
}

TEST_F(Deadlines, ANoticeThatIsTooShortCostsOneRollback) {
  begin(4);
  sim::Machine& machine = *cluster->followers()[0];
  give_notice(machine, 100ms);
  ASSERT_TRUE(ends_within(machine, 500ms));
  cluster->expect_right_ending(*told);
  EXPECT_THAT(told->rollbacks, testing::SizeIs(1));
}

TEST_F(Deadlines, ANoticeThatComesAsTheCoordinatorResignsCostsNoStep) {
  begin(5);
  sim::Machine& machine = cluster->coordinator();
  cluster->client().drain(
      machine.address(), [](const auto&) {}, 30);
  cluster->await([&] { return !cluster->node(machine).is_coordinator(); });
  give_notice(machine, 25s);
  ASSERT_TRUE(ends_within(machine, 26s));
  expect_ending_with_no_rollback();
}

TEST_F(Deadlines, ANodeWaitsATenthOfALongNoticeForACoordinator) {
  cluster.emplace(4);
  told = &cluster->run_until_saved(gossips(100'000), 10);
  sim::Machine& machine = *cluster->followers()[0];
  cluster->world.cut(cluster->coordinator(), machine);
  give_notice(machine, 10min);
  EXPECT_FALSE(ends_within(machine, 50s));
  EXPECT_TRUE(ends_within(machine, 15s));
}

TEST_F(Deadlines, AWholeClusterSavesBeforeItEnds) {
  for (const size_t nodes : {3, 4, 6}) {
    cluster.emplace(nodes, NodeOptions(), SmallCluster::Keepers::agreed);
    RunDefinition definition = gossips(100'000);
    definition.set_save_every(0);
    ASSERT_FALSE(cluster->submit(definition).refusal);
    told = &cluster->watch();
    cluster->await([&] { return told->progress >= 50; });
    for (size_t node = 0; node < nodes; ++node) give_notice(cluster->machine(node));
    for (size_t node = 0; node < nodes; ++node) ASSERT_TRUE(ends_within(cluster->machine(node), 31s));
    for (size_t node = 0; node < nodes; ++node) cluster->machine(node).start();
    EXPECT_GE(cluster->status().runs(0).saved_step(), 50) << nodes;
  }
}

TEST_F(Deadlines, AWholeClusterDoesNotWaitItsNoticeOutAndGoesOnWhenItReturns) {
  begin(5);
  for (size_t node = 0; node < 5; ++node) give_notice(cluster->machine(node), 10min);
  cluster->world.run_for(15s);
  for (size_t node = 0; node < 5; ++node) {
    ASSERT_FALSE(cluster->machine(node).running());
    cluster->machine(node).start();
  }
  cluster->expect_right_ending(*told);
}

}  // namespace
}  // namespace halo
