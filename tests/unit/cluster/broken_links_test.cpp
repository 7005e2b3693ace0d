// Links that stay broken between nodes that all go on running. All times are simulated.
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::HasSubstr;
using testing::Not;

size_t count_in(NodeStatus::State state, SmallCluster& cluster) {
  const ClusterStatus status = cluster.status();
  return std::ranges::count(status.nodes(), state, &NodeStatus::state);
}

void expect_no_recomputing(const Transcript& told) {
  for (const Rollback& rollback : told.rollbacks)
    EXPECT_THAT(rollback.reason(), Not(HasSubstr("recomputed")));
}

/// Bit k of the parameter breaks the k-th link among four followers, one way.
class EveryGraph : public testing::TestWithParam<unsigned> {};

TEST_P(EveryGraph, EndsInNodesThatSaveSteps) {
  SmallCluster cluster(5);
  const Transcript& told = cluster.run_until_saved(gossips(100), 20);
  const std::vector<sim::Machine*> nodes = cluster.followers();
  unsigned bits = GetParam();
  for (size_t one = 0; one < nodes.size(); ++one) {
    for (size_t other = 0; other < one; ++other, bits >>= 1) {
      if ((bits & 1) != 0) cluster.world.cut(*nodes[one], *nodes[other]);
    }
  }
  const Duration cut_at = cluster.world.now();
  cluster.expect_right_ending(told);
  EXPECT_LT(cluster.world.now() - cut_at, 60s);
  EXPECT_LE(told.rollbacks.size(), 2);
  expect_no_recomputing(told);
}

INSTANTIATE_TEST_SUITE_P(BrokenLinks, EveryGraph, testing::Range(1U, 64U));

TEST(BrokenLinks, CostNoMoreRollbacksWhileTheyLastAndNoneWhenMended) {
  SmallCluster cluster(5);
  RunDefinition definition = gossips(1'000'000);
  definition.set_save_every(100);
  const Transcript& told = cluster.run_until_saved(definition, 100);
  const std::vector<sim::Machine*> nodes = cluster.followers();
  for (const size_t one : {0, 2}) cluster.world.cut(*nodes[one], *nodes[one + 1]);
  cluster.world.run_for(60s);
  const size_t rollbacks = told.rollbacks.size();
  cluster.world.run_for(100s);
  EXPECT_EQ(count_in(NodeStatus::SET_ASIDE, cluster), 2);
  cluster.world.heal();
  cluster.world.run_for(30s);
  EXPECT_EQ(count_in(NodeStatus::STEPPING, cluster), 5);
  EXPECT_EQ(told.rollbacks.size(), rollbacks);
}

/// Too many nodes for all to test all their links at first.
TEST(BrokenLinks, TheLargerOfTwoGroupsGoesOn) {
  SmallCluster cluster(70);
  const Transcript& told = cluster.run_until_saved(gossips(60), 10);
  const std::vector<sim::Machine*> nodes = cluster.followers();
  for (size_t one = 0; one < 30; ++one) {
    for (size_t other = 30; other < nodes.size(); ++other) cluster.world.cut(*nodes[one], *nodes[other]);
  }
  cluster.await([&] { return told.saved.back().step() >= 40; });
  EXPECT_EQ(count_in(NodeStatus::SET_ASIDE, cluster), 30);
  cluster.expect_right_ending(told);
  EXPECT_LE(told.rollbacks.size(), 2);
  expect_no_recomputing(told);
}

/// The coordinator hears most nodes, but no two of those reach each other.
TEST(BrokenLinks, ACoordinatorWithTooFewNodesMakesWayForOneWithEnough) {
  SmallCluster cluster(5);
  RunDefinition definition = gossips(100);
  definition.set_copies(3);
  const Transcript& told = cluster.run_until_saved(definition, 20);
  const std::vector<sim::Machine*> nodes = cluster.followers();
  cluster.world.cut(*nodes[0], *nodes[1]);
  for (const size_t unheard : {2, 3}) cluster.world.cut(*nodes[unheard], cluster.coordinator());
  cluster.expect_right_ending(told);
}

/// Every node hears a minority, and none reaches all that its neighbour does.
TEST(BrokenLinks, TheRoleDoesNotGoRoundARingForEver) {
  SmallCluster cluster(7);
  const Transcript& told = cluster.run_until_saved(gossips(1000), 20);
  for (size_t one = 0; one < 7; ++one) {
    for (size_t ahead = 2; ahead < 6; ++ahead)
      cluster.world.cut(cluster.machine(one), cluster.machine((one + ahead) % 7));
  }
  cluster.expect_right_ending(told);
  EXPECT_LE(told.rollbacks.size(), 4);
}

TEST(BrokenLinks, TheRolePassesToTheOneNodeThatReachesAll) {
  SmallCluster cluster(7);
  const Transcript& told = cluster.run_until_saved(gossips(1000), 20);
  const sim::Machine& hub = *cluster.followers()[3];
  for (size_t one = 0; one < 7; ++one) {
    for (size_t other = 0; other < one; ++other) {
      if (one != hub.index() && other != hub.index())
        cluster.world.cut(cluster.machine(one), cluster.machine(other));
    }
  }
  cluster.expect_right_ending(told);
  EXPECT_TRUE(cluster.node(hub).is_coordinator());
  expect_no_recomputing(told);
}

/// The parameter is whether the first coordinator is lost as well, so that the next has never heard them.
class NodesThatReachNoStore : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(BrokenLinks, NodesThatReachNoStore, testing::Bool());

/// They can neither complain nor look up who leads, and the run needs four machines.
TEST_P(NodesThatReachNoStore, JoinACoordinatorThatReachesThem) {
  SmallCluster cluster(5);
  RunDefinition definition = gossips(100);
  definition.set_copies(4);
  const Transcript& told = cluster.run_until_saved(definition, 20);
  const std::vector<sim::Machine*> nodes = cluster.followers();
  sim::Machine& first = cluster.coordinator();
  cluster.world.store().serves = [&](const sim::Machine& one) {
    return &one != nodes[0] && &one != nodes[1];
  };
  for (const size_t unheard : {0, 1}) cluster.world.cut(*nodes[unheard], first);
  if (GetParam()) first.crash();
  const Duration cut_at = cluster.world.now();
  cluster.expect_right_ending(told);
  EXPECT_LT(cluster.world.now() - cut_at, 90s);
  expect_no_recomputing(told);
}

/// It has followed nobody in this life. The first voter that it knows of is gone.
TEST_P(NodesThatReachNoStore, OneThatRestartsLearnsFromAVoterWhoLeads) {
  SmallCluster cluster(5);
  RunDefinition definition = gossips(100);
  definition.set_copies(4);
  const Transcript& told = cluster.run_until_saved(definition, 20);
  const std::vector<sim::Machine*> nodes = cluster.followers();
  sim::Machine& gone = GetParam() ? cluster.coordinator() : *nodes[1];
  cluster.world.store().serves = [&](const sim::Machine& one) { return &one != nodes[0]; };
  gone.cut_power();
  nodes[0]->restart();
  cluster.world.run_for(1s);
  cluster.keeper(*nodes[0]).name_voters({gone.address(), nodes[0]->address(), nodes[2]->address()});
  const Duration restarted_at = cluster.world.now();
  cluster.expect_right_ending(told);
  EXPECT_LT(cluster.world.now() - restarted_at, 90s);
}

TEST(BrokenLinks, ACoordinatorThatHasBeenInNoEpochInvitesTheNodesThatTheKeepersList) {
  SmallCluster cluster(4);
  RunDefinition definition = gossips(10);
  definition.set_copies(4);
  cluster.expect_right_ending(cluster.run_until_saved(definition, 10));
  for (size_t node = 0; node < 4; ++node) cluster.machine(node).restart();
  cluster.world.run_for(30s);
  const sim::Machine& absent = *cluster.followers()[0];
  sim::Machine& first = cluster.coordinator();
  cluster.world.store().serves = [&](const sim::Machine& one) { return &one != &absent; };
  first.restart();
  cluster.world.run_for(30s);
  for (size_t node = 0; node < 4; ++node) cluster.keeper(cluster.machine(node)).nodes = {{absent.address()}};
  cluster.ask<RunStatus>([](Client& client, auto done) { client.resume(0, 20, done); });
  cluster.expect_right_ending(cluster.watch());
}

TEST(BrokenLinks, ANodeThatAnswersProbesButNeverJoinsDoesNotMakeTheRoleGoRound) {
  SmallCluster cluster(4);
  RunDefinition definition = gossips(100);
  definition.set_copies(4);
  cluster.run_until_saved(definition, 20);
  sim::Machine& absent = *cluster.followers()[0];
  const sim::Machine& first = cluster.coordinator();
  cluster.world.store().serves = [&](const sim::Machine& one) { return &one != &absent; };
  absent.crash();
  absent.start();
  EXPECT_FALSE(cluster.world.run_until([&] { return !cluster.node(first).is_coordinator(); }, 5min));
  EXPECT_EQ(cluster.status().nodes_size(), 3);
}

/// Its links to the followers work a little before that to the coordinator.
TEST(BrokenLinks, ANodeThatIsSlowToRejoinDoesNotMoveTheRole) {
  for (Duration absence = 40s; absence < 42s; absence += 250ms) {
    SmallCluster cluster(4);
    RunDefinition definition = gossips(100);
    definition.set_copies(4);
    const Transcript& told = cluster.run_until_saved(definition, 20);
    sim::Machine& absent = *cluster.followers()[0];
    sim::Machine& first = cluster.coordinator();
    absent.crash();
    cluster.world.run_for(absence);
    absent.faults.disk_hangs = true;
    absent.start();
    cluster.world.cut(first, absent);
    cluster.world.run_for(1500ms);
    cluster.world.heal();
    absent.faults.disk_hangs = false;
    cluster.expect_right_ending(told);
    EXPECT_TRUE(cluster.node(first).is_coordinator());
  }
}

TEST(BrokenLinks, ACoordinatorThatLosesTheStoreJoinsTheNext) {
  SmallCluster cluster(4);
  RunDefinition definition = gossips(100);
  definition.set_copies(4);
  const Transcript& told = cluster.run_until_saved(definition, 20);
  const sim::Machine& first = cluster.coordinator();
  cluster.world.store().serves = [&](const sim::Machine& one) { return &one != &first; };
  cluster.expect_right_ending(told);
}

/// The saved step's only way to the nodes that step is over a disk that takes nothing.
TEST(BrokenLinks, AStepThatCannotBeBroughtToTheNodesIsRecomputed) {
  SmallCluster cluster(7);
  const Transcript& told = cluster.run_until_saved(gossips(100), 20);
  const std::vector<sim::Machine*> nodes = cluster.followers();
  sim::Drive& drive = cluster.coordinator().drive();
  drive.capacity_bytes = drive.used_bytes();
  for (size_t one = 0; one < 3; ++one) {
    for (size_t other = 3; other < nodes.size(); ++other) cluster.world.cut(*nodes[one], *nodes[other]);
  }
  cluster.expect_right_ending(told);
}

/// Its heartbeats still arrive, so only the padding can show that it hears nothing.
TEST(PaddedHeartbeatReplies, ANodeThatHearsNoneAfterAPaddedOneIsDropped) {
  SmallCluster cluster(4);
  cluster.world.run_for(20s);
  const sim::Machine& coordinator = cluster.coordinator();
  sim::Machine& follower = *cluster.followers()[0];
  bool is_padded = false;
  cluster.world.on_send = [&](sim::Machine& from, const Address& to, Lane, ByteView bytes) {
    is_padded |= &from == &coordinator && to == follower.address() && bytes.size() > padding_bytes;
  };
  cluster.await([&] { return is_padded; });
  cluster.world.run_for(5ms);
  follower.faults.longest_in = 0;
  cluster.world.run_for(60s);
  EXPECT_EQ(cluster.status().nodes_size(), 3);
}

}  // namespace
}  // namespace halo
