// One test for each row of the table in docs/faults.md.
#include <gmock/gmock.h>

#include <optional>

#include "unit/keeper/simulated_cluster.hpp"

namespace halo::keeping {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

class Scenario : public testing::TestWithParam<int> {
 protected:
  SimulatedCluster& begin(size_t nodes, size_t etcd_members = 3) {
    cluster_.emplace(GetParam(), nodes, 3, etcd_members);
    EXPECT_TRUE(cluster_->progresses(nodes - 1));
    cluster_->world.run_for(5s);
    return *cluster_;
  }

  /// Each seed aims at another node, since any of them may be the leader.
  size_t node(size_t offset) const {
    return (GetParam() + offset) % std::min<size_t>(cluster_->nodes.size(), 3);
  }

  void TearDown() override { EXPECT_THAT(cluster_->violations, IsEmpty()); }

 private:
  std::optional<SimulatedCluster> cluster_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Scenario, testing::Range(0, 6));

TEST_P(Scenario, RestartedMemberRejoinsAsLearnerInTheSameGeneration) {
  SimulatedCluster& cluster = begin(3);
  for (size_t i = 0; i < 3; ++i) {
    cluster[node(i)].crash();
    cluster[node(i)].start();
    EXPECT_TRUE(cluster.world.run_until([&] { return cluster.etcd.promotions() == i + 1; }, 30s));
    EXPECT_TRUE(cluster.progresses(node(i)));
  }
  EXPECT_EQ(cluster.etcd.bootstraps(), 1U);
  EXPECT_THAT(cluster.etcd.voting_members(), SizeIs(3));
}

TEST_P(Scenario, RegisterStatesThatCannotBeReadAreAwaitedAndNotReplaced) {
  SimulatedCluster& cluster = begin(3);
  cluster.cut_all_power();
  std::vector<sim::Drive::Image> before;
  for (size_t i = 0; i < 3; ++i) {
    cluster[i].drive().refuse_reads(saved_path, make_error_code(std::errc::permission_denied));
    before.push_back(cluster[i].drive().durable());
    cluster[i].start();
  }
  cluster.world.run_for(1min);
  for (size_t i = 0; i < 3; ++i) {
    EXPECT_EQ(cluster[i].drive().durable(), before[i]);
    EXPECT_THAT(cluster.nodes[i].waiting, HasSubstr("Permission denied"));
    cluster[i].drive().refuse_reads(saved_path, {});
  }
  EXPECT_TRUE(cluster.progresses(node(0)));
}

TEST_P(Scenario, PersistsWithOneKeeperOfThreeDead) {
  SimulatedCluster& cluster = begin(3);
  cluster[node(0)].cut_power();
  EXPECT_TRUE(cluster.progresses(node(1), 15s));
  EXPECT_EQ(cluster.etcd.bootstraps(), 1U);
}

TEST_P(Scenario, KeepersGoneForGoodAreReplacedOneAfterAnother) {
  SimulatedCluster& cluster = begin(9);
  for (size_t i = 0; i < 3; ++i) {
    cluster[node(i)].cut_power();
    cluster.world.run_for(25s);
    EXPECT_THAT(cluster.etcd.voting_members(), SizeIs(3));
  }
  EXPECT_EQ(cluster.etcd.bootstraps(), 1U);

  cluster.cut_all_power();
  for (size_t i = 3; i < 9; ++i) cluster[i].start();
  for (size_t i = 3; i < 9; ++i) EXPECT_TRUE(cluster.progresses(i));
}

TEST_P(Scenario, WithoutAStreamTimeoutOnlyACrashedMemberIsReplacedAtOnce) {
  SimulatedCluster& cluster = begin(9);
  cluster.etcd.has_stream_timeout = false;
  for (size_t i = 0; i < 3; ++i) {
    const bool silently = i == 1;
    silently ? cluster[node(i)].cut_power() : cluster[node(i)].crash();
    cluster.world.run_for(25s);
    EXPECT_THAT(cluster.etcd.voting_members(), SizeIs(silently ? 2 : 3));
    cluster.world.run_for(silently ? 90s : 0s);
    EXPECT_THAT(cluster.etcd.voting_members(), SizeIs(3));
  }
  EXPECT_EQ(cluster.etcd.bootstraps(), 1U);

  cluster.cut_all_power();
  for (size_t i = 3; i < 9; ++i) cluster[i].start();
  for (size_t i = 3; i < 9; ++i) EXPECT_TRUE(cluster.progresses(i));
}

TEST_P(Scenario, AVolunteerThatReachesTooFewMembersMakesWayForAnother) {
  SimulatedCluster& cluster = begin(7, 5);
  cluster.world.run_for(20s);
  const std::vector<sim::Machine*> voting_members = cluster.etcd.voting_members();
  ASSERT_THAT(voting_members, SizeIs(5));
  size_t first_spare = 0;
  while (std::ranges::count(voting_members, &cluster[first_spare]) != 0) ++first_spare;
  std::vector<sim::Machine*> others = voting_members;
  const RegisterState register_state = cluster.saved(0).register_state();
  const auto leader = std::ranges::find(register_state.voters(), register_state.version().ballot().owner(),
                                        &VoterId::incarnation);
  if (leader != register_state.voters().end()) std::erase(others, cluster.world.find(leader->address()));
  for (sim::Machine* voter : others) cluster.world.cut(cluster[first_spare], *voter);
  others.back()->cut_power();
  cluster.world.run_for(90s);
  EXPECT_THAT(cluster.etcd.voting_members(), SizeIs(5));
  EXPECT_THAT(cluster.etcd.voting_members(), Not(Contains(&cluster[first_spare])));
  EXPECT_EQ(cluster.etcd.bootstraps(), 1U);
}

TEST_P(Scenario, LostQuorumOfEtcdIsBootstrappedAnew) {
  SimulatedCluster& cluster = begin(3);
  cluster.etcd.kill_member(cluster[node(0)]);
  cluster.etcd.kill_member(cluster[node(1)]);
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.nodes[0].generation == 2; }, 10s));
  EXPECT_TRUE(cluster.progresses(0));
}

TEST_P(Scenario, PowerCutEverywhereWithOneDiskOldOrEmpty) {
  SimulatedCluster& cluster = begin(2 + GetParam() % 4);
  const sim::Drive::Image old = cluster[node(0)].drive().durable();
  for (const sim::Drive::Image& image : {old, sim::Drive::Image()}) {
    EXPECT_TRUE(cluster.progresses(0));
    const uint64_t dead_generation = cluster.nodes[0].generation;
    cluster.cut_all_power();
    cluster[node(0)].drive().restore(image);
    for (auto& each : cluster.nodes) each.machine->start();
    cluster.world.run_until([&] { return cluster.nodes[0].generation != 0; }, 30s);
    EXPECT_GT(cluster.nodes[0].generation, dead_generation);
    EXPECT_TRUE(cluster.progresses(node(0)));
  }
  EXPECT_GE(cluster.nodes[node(0)].generation, 3U);
}

TEST_P(Scenario, PowerCutEverywhereWithOneMachineGoneAndOneDiskOld) {
  SimulatedCluster& cluster = begin(4 + GetParam() % 3);
  const sim::Drive::Image old = cluster[node(1)].drive().durable();
  EXPECT_TRUE(cluster.progresses(0));
  cluster.cut_all_power();
  cluster[node(1)].drive().restore(old);
  for (size_t i = 0; i < cluster.nodes.size(); ++i) {
    if (i != node(0)) cluster[i].start();
  }
  EXPECT_TRUE(cluster.progresses(node(1)));
}

TEST_P(Scenario, OldDiskAndOneThatMissedTheCommittedValueWaitForTheThird) {
  SimulatedCluster& cluster = begin(3);
  const sim::Drive::Image old = cluster[node(1)].drive().durable();
  cluster[node(0)].cut_power();
  EXPECT_TRUE(cluster.progresses(node(2)));
  cluster.cut_all_power();
  cluster[node(1)].drive().restore(old);
  cluster[node(0)].start();
  cluster[node(1)].start();
  EXPECT_FALSE(cluster.progresses(node(0), 120s));
  EXPECT_EQ(cluster.nodes[node(0)].generation, 0U);
  EXPECT_THAT(cluster.nodes[node(0)].waiting, HasSubstr("no answer from " + cluster.address(node(2))));

  cluster[node(2)].start();
  EXPECT_TRUE(cluster.progresses(node(0)));
  EXPECT_EQ(cluster.nodes[node(0)].waiting, "");
}

TEST_P(Scenario, EmptyDiskBesideOldOnesWaitsForAnAbsentVoter) {
  SimulatedCluster& cluster = begin(4 + GetParam() % 2);
  std::vector<sim::Drive::Image> old;
  for (size_t i = 0; i < cluster.nodes.size(); ++i) old.push_back(cluster[i].drive().durable());
  old[node(1)].clear();
  EXPECT_TRUE(cluster.progresses(0));
  cluster.cut_all_power();
  for (size_t i = 0; i < cluster.nodes.size(); ++i) {
    if (i == node(0)) continue;
    cluster[i].drive().restore(old[i]);
    cluster[i].start();
  }
  EXPECT_FALSE(cluster.progresses(node(2), 180s));
  EXPECT_THAT(cluster.nodes[node(2)].waiting, HasSubstr("no answer from " + cluster.address(node(0))));
  cluster[node(0)].start();
  EXPECT_TRUE(cluster.progresses(node(1)));
}

TEST_P(Scenario, TwoEmptyDisksOfThreeWaitForTheOperator) {
  SimulatedCluster& cluster = begin(3);
  cluster.cut_all_power();
  cluster[node(0)].drive().restore({});
  cluster[node(1)].drive().restore({});
  for (auto& each : cluster.nodes) each.machine->start();
  EXPECT_FALSE(cluster.progresses(node(2), 60s));
  EXPECT_THAT(cluster.nodes[node(2)].waiting, HasSubstr("an empty disk on"));

  EXPECT_TRUE(cluster.recover({cluster.address(node(0)), cluster.address(node(1))}, node(0)));
  for (size_t i = 0; i < 3; ++i) EXPECT_TRUE(cluster.progresses(i));
}

TEST_P(Scenario, OperatorDeclaresAllOfEtcdGone) {
  SimulatedCluster& cluster = begin(8);
  for (size_t i = 0; i < 3; ++i) cluster[i].cut_power();
  cluster.world.run_for(1s);
  EXPECT_FALSE(cluster.progresses(7, 60s));
  for (size_t i = 3; i < 8; ++i) EXPECT_THAT(cluster.nodes[i].waiting, HasSubstr("halo cluster recover"));

  EXPECT_TRUE(cluster.recover({"n0", "n1", "n2:1"}, 7));
  EXPECT_TRUE(cluster.progresses(7));
}

TEST_P(Scenario, EmptyReplacementsOfAllKeepersDoNotFoundASecondCluster) {
  SimulatedCluster& cluster = begin(5);
  for (size_t i = 0; i < 3; ++i) {
    cluster[i].crash();
    cluster[i].drive().restore({});
  }
  cluster.world.run_for(5s);
  for (size_t i = 0; i < 3; ++i) cluster[i].start();
  EXPECT_FALSE(cluster.progresses(0, 60s));
  EXPECT_TRUE(cluster.recover({"n0", "n1", "n2"}, 0));
  EXPECT_TRUE(cluster.progresses(0));
}

TEST_P(Scenario, MinorityPersistsNothingEvenWithEtcdsMajority) {
  SimulatedCluster& cluster = begin(5);
  cluster.world.partition({&cluster[node(0)], &cluster[node(1)]});
  cluster.world.run_for(1s);
  const size_t persisted_before = cluster.nodes[node(0)].persisted;
  EXPECT_TRUE(cluster.progresses(4));
  cluster.world.run_for(20s);
  EXPECT_EQ(cluster.nodes[4].generation, 2U);
  EXPECT_EQ(cluster.nodes[node(0)].persisted, persisted_before);
  EXPECT_THAT(cluster.nodes[node(0)].waiting, Not(IsEmpty()));

  cluster.world.heal();
  EXPECT_TRUE(cluster.progresses(node(0), 60s));
}

TEST_P(Scenario, PausedLeaderAndAVoterThatForgotItsPromiseAreNoQuorum) {
  SimulatedCluster& cluster = begin(3, 1);
  const sim::Drive::Image old = cluster[node(1)].drive().durable();
  cluster[node(0)].pause();
  cluster.world.partition({&cluster[node(0)]});
  cluster.etcd.kill_member(cluster[node(1)]);
  cluster.etcd.kill_member(cluster[node(2)]);
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.nodes[node(2)].generation > 1; }, 30s));

  cluster.world.heal();
  cluster.world.partition({&cluster[node(2)]});
  cluster[node(1)].crash();
  cluster[node(1)].drive().restore(old);
  cluster[node(1)].start();
  cluster[node(0)].resume();
  EXPECT_FALSE(cluster.progresses(node(0), 60s));
  cluster.world.heal();
  EXPECT_TRUE(cluster.progresses(node(0), 60s));
}

TEST_P(Scenario, BrokenLinkBetweenTwoKeepersStopsNeither) {
  SimulatedCluster& cluster = begin(3);
  cluster.world.cut(cluster[node(0)], cluster[node(1)]);
  cluster.world.run_for(30s);
  for (size_t i = 0; i < 3; ++i) EXPECT_TRUE(cluster.progresses(i));
}

TEST_P(Scenario, VoterWithAFullDiskIsDropped) {
  SimulatedCluster& cluster = begin(3);
  cluster[node(0)].drive().capacity_bytes = 0;
  cluster.world.run_for(10s);
  EXPECT_TRUE(cluster.progresses(node(0)));
  EXPECT_THAT(voters_of(cluster.saved(node(1)).register_state()), Not(Contains(cluster.address(node(0)))));
}

// The leader is cut off from the other two voters just as it writes that more are to join. The
// write then reaches a majority of the new voters, but not of the old.
TEST_P(Scenario, NewVotersCannotOutvoteTheOldOnesWhoNeverHeardOfThem) {
  SimulatedCluster& cluster = begin(5);
  cluster[3].crash();
  cluster[4].crash();
  cluster.world.run_for(10s);
  cluster.world.on_send = [&, cut = false](sim::Machine& from, const Address&, Lane, ByteView bytes) mutable {
    Envelope envelope;
    envelope.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
    if (cut || envelope.write().register_state().voters_size() <= 3) return;
    cut = true;
    cluster.world.partition({&from, &cluster[3], &cluster[4]});
  };
  // With the old voters' disks slow, both newcomers are ready by the time of the next write.
  for (size_t i = 0; i < 3; ++i) cluster[i].faults.disk_slowdown = 500;
  cluster[3].start();
  cluster[4].start();
  cluster.world.run_for(90s);
  cluster.world.heal();
  for (size_t i = 0; i < 5; ++i) EXPECT_TRUE(cluster.progresses(i, 60s));
}

/// The two others cannot tell these cases apart, so neither may go on by itself.
TEST_P(Scenario, UnusedKeepersWaitForASilentOneWhetherItIsDeadOrHoldsTheCluster) {
  SimulatedCluster& used = begin(3);
  SimulatedCluster unused(GetParam(), 3);
  for (SimulatedCluster* cluster : {&used, &unused}) {
    cluster->cut_all_power();
    cluster->world.run_for(1min);
    for (const size_t wiped : {node(1), node(2)}) {
      (*cluster)[wiped].drive().restore({});
      (*cluster)[wiped].start();
    }
    EXPECT_FALSE(cluster->progresses(node(1), 2min));
    EXPECT_EQ(cluster->nodes[node(1)].waiting, "waiting for " + cluster->address(node(0)) + " to start");
  }
  EXPECT_TRUE(unused.recover({unused.address(node(0))}, node(1)));
  EXPECT_TRUE(unused.progresses(node(1)));
  unused[node(0)].start();
  EXPECT_TRUE(unused.progresses(node(0)));
  EXPECT_THAT(unused.violations, IsEmpty());
}

TEST(ManyNodes, AllLearnEachGenerationAndNoneHasConnectionsToAll) {
  SimulatedCluster cluster(1, 2000);
  for (size_t i = 1; i < cluster.nodes.size(); ++i) cluster.nodes[i].persists = false;
  const auto all_know = [&](uint64_t generation) {
    return std::ranges::all_of(cluster.nodes,
                               [&](const auto& node) { return node.generation == generation; });
  };
  cluster.world.run_for(10s);
  EXPECT_TRUE(all_know(1));
  cluster[0].cut_power();
  cluster[1].cut_power();
  cluster.world.run_for(20s);
  cluster.nodes[0].generation = cluster.nodes[1].generation = 2;
  EXPECT_TRUE(all_know(2));
  for (auto& node : cluster.nodes) EXPECT_LT(node.machine->process().network().connections(), 1900U);
  EXPECT_THAT(cluster.violations, IsEmpty());
}

}  // namespace
}  // namespace halo::keeping
