// Nodes that join and leave an epoch while it runs. All times are simulated.
#include "resizing.hpp"

namespace halo::resizing {
namespace {

TEST(DrainOfANodeThatGoes, IsNotCalledBadInput) {
  SmallCluster cluster(5);
  cluster.run_until_saved(gossips(100'000), 10);
  sim::Machine& draining_node = *cluster.followers()[0];
  const auto answer = cluster.ask<ClusterStatus>([&](Client& client, auto done) {
    cluster.reasons_to_wait.clear();
    client.drain(draining_node.address(), done);
    cluster.await([&] { return !cluster.reasons_to_wait.empty(); });
    draining_node.cut_power();
  });
  ASSERT_TRUE(answer.refusal);
  EXPECT_FALSE(answer.refusal->bad_input);
  EXPECT_THAT(answer.refusal->text, testing::HasSubstr("do not wipe"));
  const auto unknown =
      cluster.ask<ClusterStatus>([](Client& client, auto done) { client.drain("m9:1", done); });
  EXPECT_TRUE(unknown.refusal.value().bad_input);
}

TEST(DrainOfANodeThatGoes, NorIfThatIsBeforeTheFirstAnswer) {
  SmallCluster cluster(5);
  cluster.run_until_saved(gossips(100'000), 10);
  sim::Machine& draining_node = *cluster.followers()[0];
  const auto answer = cluster.ask<ClusterStatus>([&](Client& client, auto done) {
    client.drain(draining_node.address(), done);
    cluster.world.run_for(100ms);
    draining_node.restart();
  });
  EXPECT_FALSE(answer.refusal && answer.refusal->bad_input);
}

TEST_F(Resizing, SeveralNodesJoinAndOthersLeaveInOneEpoch) {
  begin(4, long_run(900, "5"));
  const std::vector<sim::Machine*> old = cluster->followers();
  const std::vector newcomers{&cluster->add_node(), &cluster->add_node(), &cluster->add_node()};
  drain({old[0], old[1]});
  for (const sim::Machine* newcomer : newcomers) await_agents(*newcomer, 30);
  expect_undisturbed_ending();
}

TEST_F(Resizing, LaterArrivalsDoNotPutOffANewcomerThatIsReady) {
  RunDefinition definition = long_run(100'000);
  definition.set_save_every(0);
  begin(3, definition);
  cluster->world.conditions().compute = {50ms, 150ms};  // so that its checkpoint outlasts their gaps
  const sim::Machine& first = cluster->add_node();
  for (int arrivals = 0; arrivals < 16; ++arrivals) {
    cluster->world.run_for(3s);
    cluster->add_node();
  }
  const ClusterStatus status = cluster->status();
  EXPECT_EQ(std::ranges::find(status.nodes(), first.address(), &NodeStatus::address)->state(),
            NodeStatus::STEPPING);
}

/// The simulator's steps vary by themselves, so the measure is the longest of a calm stretch.
TEST_F(Resizing, NoOtherNodeWaitsLongerThanItDoesAnyway) {
  begin(4, long_run(1200));
  sim::Machine& draining_node = *cluster->followers()[0];
  std::map<Address, std::pair<uint64_t, Duration>> latest;  // the step of its frames, and since when
  Duration longest{};
  std::optional<uint64_t> newcomers_first_step;
  cluster->world.on_send = [&](sim::Machine& from, const Address& /*to*/, Lane lane, ByteView message) {
    if (lane != Lane::halo || &from == &draining_node) return;
    const auto now = std::pair(peek_frame(message).step, cluster->world.now());
    if (from.address() == "m4:1") {
      // With no space it runs ahead, so it sends the frames of its first step with space long before the
      // others.
      if (!newcomers_first_step) newcomers_first_step = now.first;
      if (now.first == newcomers_first_step) return;
    }
    auto& last = latest.try_emplace(from.address(), now).first->second;
    if (now.first != last.first) longest = std::max(longest, now.second - std::exchange(last, now).second);
  };
  cluster->await([&] { return told->progress > 400; });
  const Duration calm = std::exchange(longest, {});
  await_agents(cluster->add_node(), 40);
  drain({&draining_node});
  EXPECT_LT(longest, 2 * calm);
  expect_undisturbed_ending();
}

TEST_F(Resizing, ADrainedNodeThatIsPutBackJoinsTheSameEpochAgain) {
  begin(4, long_run(900));
  sim::Machine& node = *cluster->followers()[0];
  drain({&node});
  cluster->world.run_for(6s);
  put_back_into_service(node);
  await_agents(node, 40);
  expect_undisturbed_ending();
}

/// Every save needs every machine, so a copy that is sent on a connection to its last life has nowhere else
/// to go.
class ResizingAfterAReturn : public Resizing {
 protected:
  /// Drains the first of the followers, which it returns, and starts that machine again.
  std::vector<sim::Machine*> drain_and_bring_back() {
    RunDefinition definition = gossips(900);
    definition.set_copies(3);
    begin(4, definition);
    cluster->world.conditions().link_timeout = 600s;
    std::vector<sim::Machine*> nodes = cluster->followers();
    drain({nodes[0]});
    cluster->world.run_for(6s);
    nodes[0]->faults.lag[static_cast<size_t>(Lane::bulk)] = 100ms;  // so that the others are first to send
    put_back_into_service(*nodes[0]);
    return nodes;
  }
};

TEST_F(ResizingAfterAReturn, AMachineThatIsDrainedAndComesBackEndsNoEpochByItsOldConnections) {
  const std::vector<sim::Machine*> nodes = drain_and_bring_back();
  while (cluster->status().nodes_size() < 4) cluster->world.run_for(10ms);
  start_draining({nodes[1]});
  await_agents(*nodes[0], 40);
  cluster->await([&] { return draining == 0; });
  expect_undisturbed_ending();
}

TEST_F(ResizingAfterAReturn, ADrainedMachineThatComesBackAsAnotherIsLostAddsNoRollback) {
  const std::vector<sim::Machine*> nodes = drain_and_bring_back();
  nodes[1]->cut_power();
  cluster->expect_right_ending(*told);
  EXPECT_THAT(told->rollbacks, SizeIs(1));
}

/// The run needs four machines, and the newcomer can neither complain nor look up who leads.
TEST_F(Resizing, TheNextCoordinatorInvitesANodeThatJoinedWithinTheEpoch) {
  RunDefinition definition = gossips(600);
  definition.set_copies(4);
  begin(4, definition);
  sim::Machine& newcomer = cluster->add_node();
  await_agents(newcomer, 1);
  ASSERT_EQ(epoch(), first_epoch);
  cluster->world.store().serves = [&](const sim::Machine& one) { return &one != &newcomer; };
  cluster->coordinator().crash();
  cluster->expect_right_ending(*told);
}

TEST_F(Resizing, ALateOrderToLeaveDoesNotDrainANodeThatHasRestarted) {
  begin(4, long_run(900));
  sim::Machine &node = *cluster->followers()[0], &coordinator = cluster->coordinator();
  Bytes order;
  cluster->world.on_send = [&](sim::Machine& /*from*/, const Address& /*to*/, Lane lane, ByteView message) {
    if (lane == Lane::control && wire::open(message).heartbeat_reply().leave()) order = Bytes(message);
  };
  drain({&node});
  cluster->world.run_for(6s);
  put_back_into_service(node);
  cluster->world.run_for(1s);
  coordinator.process().network().send(node.address(), Lane::control, Bytes(order));
  await_agents(node, 40);
  expect_undisturbed_ending();
}

TEST_F(Resizing, ARunThatIsNotBalancedGivesANewcomerItsVolume) {
  RunDefinition definition = long_run(500);
  definition.set_balance_off(true);
  begin(3, definition);
  await_agents(cluster->add_node(), 50);
  expect_undisturbed_ending();
}

TEST_F(Resizing, TheNodeThatSavesTheGlobalValuesLeavesARunWithASolver) {
  RunDefinition definition = gossips(600);
  definition.set_model_name("foragers");
  *definition.mutable_settings() = {};
  definition.mutable_settings()->insert({{"length", "128"}});
  definition.set_save_every(3);
  begin(4, definition);
  ASSERT_NE(&cluster->coordinator(), &cluster->machine(0)) << "the first node by name saves them";
  const std::vector<sim::Machine*> followers = cluster->followers();
  drain({followers[0], followers[1]});
  expect_undisturbed_ending();
}

/// Delays by two seconds the plans with an epoch's first change of nodes that one machine sends or gets.
struct SlowChange {
  void on_send(const sim::Machine& from, const Address& to, Lane lane, ByteView message) {
    world.conditions().per_byte = usual_per_byte;
    if (lane != Lane::control) return;
    const wire::Envelope envelope = wire::open(message);
    if (envelope.plan().next_topology().version() == 1 && (&from == sender || to == receiver)) {
      world.conditions().per_byte = Duration(2s) / std::ssize(message);
      due[to] = world.now() + 2s;
    }
    if (!due.contains(to) || world.now() + 100ms > due[to]) return;
    plans_ahead += envelope.plan().topology_version() == 1 ? 1 : 0;
    reports_ahead += envelope.report().topology_version() == 1 ? 1 : 0;
  }

  sim::SimWorld& world;
  const sim::Machine* sender = nullptr;
  Address receiver;
  const Duration usual_per_byte = world.conditions().per_byte;
  std::map<Address, Duration> due;
  int plans_ahead = 0, reports_ahead = 0;  ///< on the new tree, which have overtaken those plans
};

/// The first node by name has children, and the last takes its place. One of the two is paused, and the plan
/// that says so is slow from the first or to the last.
class InnerNode : public Resizing, public testing::WithParamInterface<std::string> {};

TEST_P(InnerNode, LeavesTheTreeWhileOthersJoinBelowIt) {
  // Plans run over a hundred quick steps ahead, and a join takes several times that.
  seconds_per_agent = 0.02;
  RunDefinition definition = long_run(300);
  // In a smaller cube, most of the time would go on frames between nodes that are not side by side.
  (*definition.mutable_settings())["side"] = "36";
  begin(66, definition);
  sim::Machine& draining_node = cluster->machine(&cluster->coordinator() == &cluster->machine(0) ? 1 : 0);
  sim::Machine& last = cluster->add_node();
  sim::Machine& late = GetParam() == "draining_node" ? draining_node : *cluster->world.find("m9:1");
  SlowChange slow{cluster->world};
  if (&late == &draining_node) slow.sender = &late;
  if (&late != &draining_node) slow.receiver = late.address();
  cluster->world.on_send = [&](sim::Machine& from, const Address& to, Lane lane, ByteView message) {
    slow.on_send(from, to, lane, message);
    if (lane != Lane::control || to != late.address() || !wire::open(message).plan().has_next_topology())
      return;
    cluster->world.after({}, [&] { late.pause(); });
    cluster->world.after(700ms, [&] { late.resume(); });
  };
  drain({&draining_node});
  await_agents(last, 1);
  expect_undisturbed_ending();
  EXPECT_GT(slow.plans_ahead, 0);
  EXPECT_TRUE(&late == &draining_node || slow.reports_ahead > 0);
}

INSTANTIATE_TEST_SUITE_P(Late, InnerNode, testing::Values("draining_node", "other"));

/// The drains last for some hundred steps, and so for many saves.
TEST_F(Resizing, OverlappingDrainsLeaveEverySavedStepOnTwoMachinesThatStay) {
  RunDefinition definition = tissue(2000);
  definition.set_save_every(5);
  begin(5, definition, {.memory_limit_bytes = 6 << 20});
  const std::vector<sim::Machine*> followers = cluster->followers();
  const std::vector draining_nodes(followers.begin(), followers.begin() + 3);
  start_draining(draining_nodes);
  cluster->await([&] { return !cluster->reasons_to_wait.empty(); });
  const auto copies_on = [](sim::Machine& machine, uint64_t step) {
    return std::ranges::count_if(
        machine.drive().list(std::string(checkpoint_store_folder)), [&](const Disk::Entry& file) {
          return !is_blob(file.path) && id_in_name(file.path).value_or(SaveId()).step == step;
        });
  };
  for (int round = 0; round < 6; ++round) {
    const size_t saves = told->saved.size();
    cluster->await([&] { return told->saved.size() > saves; });
    const uint64_t step = told->saved.back().step();
    ASSERT_EQ(draining, 3);
    EXPECT_EQ(told->saved.back().copies(), 2);
    EXPECT_EQ(copies_on(*followers[3], step), 5);
    // The first may have been planned before the drains.
    for (sim::Machine* draining_node : draining_nodes)
      EXPECT_TRUE(round < 2 || copies_on(*draining_node, step) == 0);
    EXPECT_GE(cluster->status().runs(0).copies(), 2);
  }
}

TEST_F(Resizing, ANodeThatDiesWhileItLoadsTheModelCostsNothing) {
  begin(3, long_run(500));
  sim::Machine& newcomer = cluster->add_node();
  cluster->world.on_send = [&](sim::Machine& /*from*/, const Address& /*to*/, Lane lane, ByteView message) {
    if (lane == Lane::control && wire::open(message).has_load_trial())
      cluster->world.after({}, [&] { newcomer.cut_power(); });
  };
  cluster->await([&] { return !newcomer.running(); });
  expect_undisturbed_ending();
}

enum class Victim : uint8_t { mover, bystander, coordinator };
/// The fault comes with the plan that changes the nodes, or with so many frames that hand space over.
using Fault = std::tuple<bool, Victim, int>;

class FaultWhileResizing : public Resizing, public testing::WithParamInterface<Fault> {};

TEST_P(FaultWhileResizing, CostsOneRollback) {
  const bool joins = std::get<bool>(GetParam());
  const Victim who = std::get<Victim>(GetParam());
  const int frames = std::get<int>(GetParam());
  RunDefinition definition = long_run(700, "5");
  definition.set_save_every(40);
  begin(5, definition);
  const std::vector<sim::Machine*> followers = cluster->followers();
  sim::Machine& coordinator = cluster->coordinator();
  sim::Machine& mover = joins ? cluster->add_node() : *followers[0];
  sim::Machine& victim = who == Victim::mover       ? mover
                         : who == Victim::bystander ? *followers[1]
                                                    : coordinator;
  int left = frames;
  cluster->world.on_send = [&](sim::Machine& from, const Address& /*to*/, Lane lane, ByteView message) {
    const bool counts =
        frames == 0 ? lane == Lane::control && wire::open(message).plan().has_next_topology()
                    : lane == Lane::halo && &from == &mover && peek_frame(message).round == Round::hand_over;
    if (counts && --left == (frames == 0 ? -1 : 0)) cluster->world.after({}, [&] { victim.cut_power(); });
  };
  if (!joins && who == Victim::mover) cluster->client().drain(mover.address(), [](const auto&) {});
  if (!joins && who != Victim::mover) start_draining({&mover});
  cluster->expect_right_ending(*told);
  EXPECT_FALSE(victim.running());
  EXPECT_THAT(told->rollbacks, SizeIs(1));
  cluster->await([&] { return draining == 0; });
}

INSTANTIATE_TEST_SUITE_P(
    Anywhere, FaultWhileResizing,
    testing::Combine(testing::Bool(), testing::Values(Victim::mover, Victim::bystander, Victim::coordinator),
                     testing::Values(0, 12)));

TEST_F(Resizing, ADrainBeginsAtOnceThoughSavesTakeNearlyAllTheTime) {
  seconds_per_agent = 2e-5;
  RunDefinition definition = gossips(100'000);
  definition.set_save_every(1);
  begin(6, definition);
  cluster->world.conditions().compute = {20us, 50us};
  cluster->world.conditions().latency = {10us, 20us};
  cluster->world.conditions().disk = {20ms, 40ms};
  cluster->await([&] { return told->progress > 100; });
  for (int node = 0; node < 3; ++node) {
    const uint64_t first_step = told->progress;
    std::optional<uint64_t> first_move;
    cluster->world.on_send = [&](sim::Machine& /*from*/, const Address& /*to*/, Lane lane, ByteView message) {
      if (!first_move && lane == Lane::control && !wire::open(message).plan().layouts().empty())
        first_move = told->progress;
    };
    drain({cluster->followers().back()});
    cluster->world.on_send = nullptr;
    EXPECT_LT(first_move.value() - first_step, 8);
    cluster->world.run_for(20s);
  }
}

}  // namespace
}  // namespace halo::resizing
