// A drain waits while the other nodes lack the memory, whatever fails meanwhile.
#include "resizing.hpp"

namespace halo::resizing {
namespace {

TEST_F(Resizing, ADrainWaitsUntilTheOthersHaveTheMemory) {
  begin(3, tissue(400), {.memory_limit_bytes = 8 << 20});
  sim::Machine& draining_node = *cluster->followers()[0];
  start_draining({&draining_node});
  const uint64_t step = told->progress;
  cluster->await([&] { return told->progress > step + 80; });
  EXPECT_EQ(draining, 1);
  EXPECT_GT(agents_on(draining_node), 3000);
  cluster->add_node();
  cluster->await([&] { return draining == 0; });
  expect_undisturbed_ending();
}

TEST_F(Resizing, SoDoesThatOfTheCoordinator) {
  begin(3, tissue(400), {.memory_limit_bytes = 8 << 20});
  start_draining({&cluster->coordinator()});
  const uint64_t step = told->progress;
  cluster->await([&] { return told->ending || told->progress > step + 80; });
  ASSERT_FALSE(told->ending) << told->ending->reason();
  EXPECT_EQ(draining, 1);
  EXPECT_THAT(cluster->reasons_to_wait, testing::Contains(testing::HasSubstr("lack the memory")));
  cluster->add_node();
  cluster->await([&] { return draining == 0; });
  cluster->expect_right_ending(*told);
  EXPECT_THAT(told->rollbacks, IsEmpty());
}

TEST_F(Resizing, TheCoordinatorCanBeDrainedWhileTheRunWaitsForMachines) {
  begin(4, tissue(100), {.memory_limit_bytes = 5 << 20});
  cluster->followers()[0]->cut_power();
  cluster->world.run_for(30s);
  ASSERT_THAT(cluster->status().runs(0).reason(), testing::HasSubstr("waiting for machines"));
  drain({&cluster->coordinator()});
  cluster->options.memory_limit_bytes = 64 << 20;
  cluster->add_node();
  cluster->expect_right_ending(*told);
}

TEST_F(Resizing, ARunThatIsBeingHandedOnWaitsForALostMachine) {
  begin(4, tissue(100), {.memory_limit_bytes = 8 << 20});
  sim::Machine &draining_node = cluster->coordinator(), &lost = *cluster->followers()[0];
  // With so little time it saves and halts the run, and does not pass its role on while that steps.
  cluster->client().drain(
      draining_node.address(), [](const auto&) {}, 4);
  cluster->await([&] { return !cluster->node(draining_node).is_coordinator(); });
  lost.cut_power();
  draining_node.cut_power();
  cluster->world.run_for(60s);
  ASSERT_FALSE(told->ending) << told->ending->reason();
  lost.start();
  cluster->expect_right_ending(*told);
}

TEST_F(Resizing, OrGoesOnWithItsDrainingNode) {
  begin(4, tissue(100), {.memory_limit_bytes = 8 << 20});
  sim::Machine &draining_node = cluster->coordinator(), &lost = *cluster->followers()[0];
  start_draining({&draining_node});
  cluster->await([&] { return !cluster->node(draining_node).is_coordinator(); });
  lost.cut_power();
  cluster->expect_right_ending(*told);
  cluster->await([&] { return draining == 0; });
}

TEST_F(Resizing, SoDoesOneThatHasLostANodeInItsSetupToADrain) {
  cluster.emplace(3, NodeOptions{.memory_limit_bytes = 6 << 20});
  sim::Machine& blocked = *cluster->followers()[0];
  cluster->options.run_load = [](const Loop::Task&, const Loop::Task&) {};
  blocked.restart();
  cluster->world.run_for(10s);
  cluster->options.run_load = {};
  cluster->submit(tissue(100));
  told = &cluster->watch();
  cluster->world.run_for(10s);
  drain({&blocked});
  cluster->world.run_for(60s);
  ASSERT_FALSE(told->ending) << told->ending->reason();
  cluster->add_node();
  cluster->expect_right_ending(*told);
}

class DrainThatWaitsForMemory : public Resizing {
 protected:
  void SetUp() override {
    begin(3, tissue(400), {.memory_limit_bytes = 8 << 20});
    draining_node = choose_draining_node();
    other = cluster->followers()[1];
    start_draining({draining_node});
    step = told->progress;
    cluster->await([&] { return told->progress > step + 20; });
    ASSERT_EQ(draining, 1);
  }

  virtual sim::Machine* choose_draining_node() { return cluster->followers()[0]; }

  bool goes_on_waiting() {
    cluster->await([&] { return draining == 0 || told->progress > step + 80; });
    return draining == 1 && agents_on(*draining_node) > 3000;
  }

  void expect_end_with_another_machine() {
    cluster->add_node();
    cluster->await([&] { return draining == 0; });
    EXPECT_FALSE(told->ending);
    cluster->expect_right_ending(*told);
  }

  sim::Machine *draining_node = nullptr, *other = nullptr;
  uint64_t step = 0;
};

TEST_F(DrainThatWaitsForMemory, GoesOnWaitingAfterARollback) {
  other->restart();
  ASSERT_TRUE(goes_on_waiting());
  expect_end_with_another_machine();
}

TEST_F(DrainThatWaitsForMemory, GoesOnWaitingWhileAMachineIsAway) {
  other->cut_power();
  cluster->world.run_for(1min);
  other->start();
  ASSERT_TRUE(goes_on_waiting());
  expect_end_with_another_machine();
}

TEST_F(Resizing, ADrainThatWaitsForMemoryOutlastsAFirstStateThatDoesNotFit) {
  begin(4, tissue(400), {.memory_limit_bytes = 5000 << 10});
  start_draining({cluster->followers()[0]});
  const uint64_t step = told->progress;
  cluster->await([&] { return told->progress > step + 20; });
  ASSERT_EQ(draining, 1);
  sim::Machine& other = *cluster->followers()[1];
  other.cut_power();
  cluster->world.run_for(1min);
  other.start();
  cluster->await([&] { return draining == 0 || told->progress > step + 80; });
  ASSERT_EQ(draining, 1);
  cluster->add_node();
  cluster->await([&] { return draining == 0; });
  cluster->expect_right_ending(*told);
}

class DrainOfTheCoordinatorThatWaitsForMemory : public DrainThatWaitsForMemory {
  sim::Machine* choose_draining_node() override { return &cluster->coordinator(); }
};

TEST_F(DrainOfTheCoordinatorThatWaitsForMemory, GoesOnWaitingWhileAMachineIsAway) {
  other->cut_power();
  cluster->world.run_for(1min);
  other->start();
  ASSERT_TRUE(goes_on_waiting());
  expect_end_with_another_machine();
}

TEST_F(DrainOfTheCoordinatorThatWaitsForMemory, HandsItsRegionToAMachineThatComes) {
  bool has_heir = false;
  cluster->world.on_send = [&](sim::Machine&, const Address&, Lane lane, ByteView message) {
    has_heir |= lane == Lane::control && wire::open(message).begin().has_inheritance();
  };
  expect_end_with_another_machine();
  EXPECT_TRUE(has_heir);
}

TEST_F(DrainThatWaitsForMemory, EndsWhenOtherMachinesReplaceALostOne) {
  other->cut_power();
  cluster->world.run_for(1min);
  cluster->add_node();
  expect_end_with_another_machine();
}

TEST_F(DrainThatWaitsForMemory, GoesOnWaitingUnderAnotherCoordinator) {
  cluster->coordinator().restart();
  ASSERT_TRUE(goes_on_waiting());
  expect_end_with_another_machine();
}

TEST_F(Resizing, ADrainingNodeThatRestartsStepsAgainWhileTheRunNeedsItsMemory) {
  begin(4, tissue(400), {.memory_limit_bytes = 5000 << 10});
  sim::Machine& draining_node = *cluster->followers()[0];
  cluster->client().drain(draining_node.address(), [](const auto&) {});
  const uint64_t step = told->progress;
  cluster->await([&] { return told->progress > step + 20; });
  draining_node.cut_power();
  cluster->world.run_for(1min);
  draining_node.start();
  cluster->await([&] { return told->progress > step + 80; });
  const ClusterStatus status = cluster->status();
  EXPECT_EQ(std::ranges::count(status.nodes(), NodeStatus::DRAINING, &NodeStatus::state), 1);
  EXPECT_GT(agents_on(draining_node), 2000);
}

TEST_F(DrainThatWaitsForMemory, GoesOnWaitingAfterASecondFaultJustAfterARollback) {
  other->restart();
  cluster->await([&] { return !told->rollbacks.empty(); });
  bool has_stepped = false;
  cluster->world.on_send = [&](sim::Machine&, const Address&, Lane lane, ByteView message) {
    has_stepped |= lane == Lane::halo && peek_frame(message).step == 3;
  };
  cluster->await([&] { return has_stepped; });
  cluster->world.on_send = nullptr;
  other->restart();
  EXPECT_TRUE(goes_on_waiting());
}

TEST_F(DrainThatWaitsForMemory, GoesOnWaitingAfterASecondFaultDuringARollback) {
  other->restart();
  cluster->await([&] { return !told->rollbacks.empty(); });
  other->restart();
  EXPECT_TRUE(goes_on_waiting());
}

/// A frame that is soundly sealed, and makes no sense, costs the stepper.
TEST_F(DrainThatWaitsForMemory, GoesOnWaitingAfterAFaultThatNoLostNodeExplains) {
  Bytes wrong;
  cluster->world.on_send = [&](sim::Machine& from, const Address& to, Lane lane, ByteView message) {
    if (lane != Lane::halo || &from != other || !wrong.empty()) return;
    FrameHeader header = peek_frame(message);
    ++header.part;
    header.step = 0;
    seal_frame(header, wrong = Bytes(message));
    cluster->world.after({}, [&, to] { other->process().network().send(to, Lane::halo, Bytes(wrong)); });
  };
  cluster->await([&] { return !told->rollbacks.empty(); });
  cluster->world.on_send = nullptr;
  ASSERT_TRUE(goes_on_waiting());
  expect_end_with_another_machine();
}

TEST_F(DrainThatWaitsForMemory, GoesOnWaitingInAnEpochThatAdoptsTheNodes) {
  other->faults.messages_to_garble = 1;
  for (int tries = 0; epoch() == first_epoch && tries < 100; ++tries) cluster->world.run_for(500ms);
  ASSERT_GT(epoch(), first_epoch);
  ASSERT_TRUE(goes_on_waiting());
  expect_end_with_another_machine();
  EXPECT_THAT(told->rollbacks, IsEmpty());
}

/// With no deadline the coordinator passes its role on while the run steps.
TEST_F(Resizing, ARunOutlivesAResignedCoordinatorAndAnotherNode) {
  begin(4, tissue(100), {.memory_limit_bytes = 8 << 20});
  sim::Machine &draining_node = cluster->coordinator(), &lost = *cluster->followers()[0];
  cluster->client().drain(draining_node.address(), [](const auto&) {});
  cluster->await([&] { return !cluster->node(draining_node).is_coordinator(); });
  ASSERT_FALSE(told->ending);
  lost.cut_power();
  draining_node.cut_power();
  cluster->world.run_for(60s);
  lost.start();
  cluster->expect_right_ending(*told);
}

TEST_F(Resizing, ADrainThatBeginsDuringARecoveryWaitsForMemory) {
  begin(3, tissue(400), {.memory_limit_bytes = 8 << 20});
  const std::vector<sim::Machine*> followers = cluster->followers();
  for (sim::Machine* machine : followers) machine->faults.lag[static_cast<size_t>(Lane::halo)] = 2s;
  followers[1]->restart();
  cluster->await([&] { return !told->rollbacks.empty(); });
  start_draining({followers[0]});
  cluster->world.run_for(500ms);
  followers[1]->restart();
  for (sim::Machine* machine : followers) machine->faults = {};
  cluster->await([&] { return draining == 0 || told->progress > 80; });
  // An epoch may just have begun, and the status has a node's agents only from its next heartbeat.
  cluster->world.run_for(heartbeat_interval(3));
  EXPECT_EQ(draining, 1);
  EXPECT_GT(agents_on(*followers[0]), 3000);
}

TEST_F(Resizing, ADrainThatBeginsDuringAnotherNodesSetupWaitsForMemory) {
  cluster.emplace(3, NodeOptions{.memory_limit_bytes = 8 << 20});
  const std::vector<sim::Machine*> followers = cluster->followers();
  cluster->options.run_load = [](const Loop::Task&, const Loop::Task&) {};
  followers[1]->restart();
  cluster->world.run_for(10s);
  cluster->submit(tissue(400));
  told = &cluster->watch();
  cluster->world.run_for(10s);
  start_draining({followers[0]});
  cluster->world.run_for(10s);
  cluster->options.run_load = {};
  followers[1]->restart();
  cluster->await([&] { return draining == 0 || told->progress > 80; });
  EXPECT_EQ(draining, 1);
  EXPECT_GT(agents_on(*followers[0]), 3000);
}

TEST_F(Resizing, ADrainOfTheCoordinatorGoesOnWaitingWhenTheRunOutgrowsAllNodes) {
  RunDefinition definition = tissue(2000);
  (*definition.mutable_settings())["grow_steps"] = "100";
  begin(3, definition, {.memory_limit_bytes = 8 << 20});
  start_draining({&cluster->coordinator()});
  const uint64_t step = told->progress;
  cluster->await([&] { return told->progress > step + 20; });
  ASSERT_EQ(draining, 1);
  cluster->await([&] { return !told->saved.empty() && told->saved.back().step() > step + 20; });
  cluster->world.run_for(1min);
  ASSERT_FALSE(told->ending);
  EXPECT_EQ(draining, 1);
}

}  // namespace
}  // namespace halo::resizing
