// `halo cluster recover` names machines that are alive, or that return with their register states.
#include <gmock/gmock.h>

#include "unit/keeper/simulated_cluster.hpp"

namespace halo::keeping {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

/// Five voters, of which the operator names the first three.
class LivingMachines : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.progresses(0));
    cluster.world.run_for(15s);
    ASSERT_EQ(cluster.saved(4).register_state().voters_size(), 5);
  }

  void cut(sim::Machine& one, sim::Machine& other) {
    cluster.world.cut(one, other);
    cluster.world.cut(other, one);
  }

  void cut_named_from(sim::Machine& other) {
    for (const size_t node : named) cut(cluster[node], other);
  }

  /// Returns that one of the named, which is not their leader.
  sim::Machine& mend_links_of_one() {
    const RegisterState register_state = cluster.saved(0).register_state();
    const auto leader = std::ranges::find(register_state.voters(), register_state.version().ballot().owner(),
                                          &VoterId::incarnation);
    sim::Machine& one = cluster[leader->address() == SimulatedCluster::address(0) ? 1 : 0];
    for (const size_t other : {3, 4}) {
      cluster.world.mend(one, cluster[other]);
      cluster.world.mend(cluster[other], one);
    }
    return one;
  }

  /// The command runs until it succeeds.
  Recovery& recover(size_t contact = 3, const std::vector<std::string>& gone = {"n0", "n1", "n2"}) {
    sim::Process& process = terminal.restart();
    return process.emplace<Recovery>(process.loop(), process.network(),
                                     std::vector{SimulatedCluster::address(contact)}, gone,
                                     [this](const std::string& obstacle) { told.push_back(obstacle); });
  }

  bool succeeds() {
    return cluster.world.run_until([&] { return !told.empty() && told.back().empty(); }, 2min);
  }

  uint64_t store_of(size_t node) { return cluster.saved(node).register_state().store_id(); }

  static constexpr std::array<size_t, 3> named{0, 1, 2};
  SimulatedCluster cluster{static_cast<uint64_t>(GetParam()), 5};
  sim::Machine& terminal = cluster.world.add_client("operator");
  std::vector<std::string> told;
};

INSTANTIATE_TEST_SUITE_P(Seeds, LivingMachines, testing::Range(0, 12));

TEST_P(LivingMachines, RecoverThatIsGivenAtOnceSucceedsOnlyWhenTheOthersGoOn) {
  for (const size_t node : named) cluster[node].pause();
  recover();
  ASSERT_TRUE(succeeds());
  terminal.crash();
  EXPECT_TRUE(cluster.progresses(3));
  EXPECT_THAT(cluster.violations, IsEmpty());
}

/// They go on answering until they have noticed.
TEST_P(LivingMachines, RecoverSucceedsOnlyWhenTheOthersGoOnIfTheirDisksHang) {
  for (const size_t node : named) cluster[node].faults.disk_hangs = true;
  cluster.world.run_for(GetParam() * 2s);
  recover();
  ASSERT_TRUE(succeeds());
  terminal.crash();
  EXPECT_TRUE(cluster.progresses(3));
}

/// A leader writes to the cluster file's keepers whether or not they answer.
TEST_P(LivingMachines, RecoverDoesNotSucceedForAKeeperThatOnlyHearsThem) {
  for (const size_t other : {1, 2, 3, 4}) cluster.world.cut(cluster[0], cluster[other]);
  for (const size_t other : {1, 2, 3, 4}) {
    if (GetParam() % 2 == 0) cut(terminal, cluster[other]);
  }
  cluster.world.run_for(GetParam() * 5s);
  recover(0, {"n1", "n2", "n3", "n4"});
  EXPECT_FALSE(succeeds());
  EXPECT_THAT(told, Contains(HasSubstr(GetParam() % 2 == 0 ? "commits nothing" : "still at work")));
  EXPECT_THAT(cluster.violations, IsEmpty());
  cluster.world.heal();
  EXPECT_TRUE(succeeds());
}

TEST_P(LivingMachines, RecoverWaitsWhileItHearsThatTheyAreAtWork) {
  for (const size_t other : {3, 4}) cut_named_from(cluster[other]);
  cluster.world.run_for(GetParam() * 1s);
  recover();
  ASSERT_FALSE(succeeds());
  EXPECT_THAT(told, Contains(HasSubstr("still at work")));
  EXPECT_FALSE(cluster.progresses(3));
  EXPECT_THAT(cluster.violations, IsEmpty());

  for (const size_t node : named) cluster[node].cut_power();
  ASSERT_TRUE(succeeds());
  EXPECT_TRUE(cluster.progresses(3));
}

TEST_P(LivingMachines, RecoverSucceedsWhenTheLinkToThemIsMended) {
  for (const size_t other : {3, 4}) cut_named_from(cluster[other]);
  recover();
  cluster.world.run_for(40s);
  cluster.world.heal();
  ASSERT_TRUE(succeeds());
  EXPECT_TRUE(cluster.progresses(3));
  EXPECT_THAT(cluster.violations, IsEmpty());
}

TEST_P(LivingMachines, NoSecondClusterIsMadeByNodesThatReachOneOfThem) {
  for (sim::Machine* other : {&cluster[3], &cluster[4], &terminal}) cut_named_from(*other);
  cluster.world.run_for(20s);
  mend_links_of_one();
  const uint64_t store = store_of(0);
  recover();
  EXPECT_FALSE(succeeds());
  EXPECT_THAT(told, Contains(HasSubstr("still at work")));
  for (size_t node = 0; node < 5; ++node) EXPECT_EQ(store_of(node), store) << node;
  EXPECT_THAT(cluster.violations, IsEmpty());
}

/// Their own side has confirmed nothing, so every committed value that was persisted must stay.
TEST_P(LivingMachines, ThoseThatReturnTakeTheNewerRegisterState) {
  for (const size_t node : named) cluster.nodes[node].persists = false;
  cluster.world.run_for(2s);
  for (sim::Machine* other : {&cluster[3], &cluster[4], &terminal}) cut_named_from(*other);
  recover();
  ASSERT_TRUE(succeeds() && cluster.progresses(3));
  const uint64_t generation = cluster.saved(3).register_state().generation();

  // Its refusal deposes their leader at once, while its vote, which has the newer register state, waits for
  // the disk.
  mend_links_of_one().faults.disk_slowdown = 1000;
  cluster.world.run_for(GetParam() * 1s);
  cluster.world.heal();
  cluster.world.run_for(1min);
  for (size_t node = 0; node < 5; ++node) {
    EXPECT_GE(cluster.saved(node).register_state().generation(), generation) << node;
    cluster.nodes[node].persists = true;
    EXPECT_TRUE(cluster.progresses(node)) << node;
  }
  EXPECT_THAT(cluster.violations, IsEmpty());
}

TEST_P(LivingMachines, AWorkingClusterRemembersWhoIsGone) {
  cluster[4].cut_power();
  cluster.world.run_for(GetParam() * 2s);
  recover(3, {"n4"});
  ASSERT_TRUE(succeeds());
  terminal.crash();
  cluster.world.run_for(1min);
  for (const size_t node : {0, 1}) cluster[node].cut_power();
  told.clear();
  recover(3, {"n0", "n1"});
  EXPECT_TRUE(succeeds()) << told.back();
}

TEST_P(LivingMachines, OneThatIsNamedToAWorkingClusterAndStaysIsNotTakenForGone) {
  recover(3, {"n4"});
  ASSERT_TRUE(succeeds());
  terminal.crash();
  cluster.world.run_for(30s);
  EXPECT_THAT(cluster.saved(0).register_state().departed(), IsEmpty());
}

/// The keepers listen for 20 s before they act on it.
TEST_P(LivingMachines, RecoverThatRunsOutOfTimeEitherSucceedsOrHasNoEffect) {
  for (const size_t node : named) cluster[node].cut_power();
  cluster.world.run_for(10s);
  Recovery& recovery = recover();
  cluster.world.run_for(19s + GetParam() * 200ms);
  std::optional<bool> has_taken_effect;
  recovery.withdraw([&](bool effect) { has_taken_effect = effect; });
  ASSERT_TRUE(cluster.world.run_until([&] { return has_taken_effect || told.back().empty(); }, 1min));
  terminal.crash();
  EXPECT_NE(has_taken_effect, true);
  EXPECT_EQ(cluster.progresses(3, 1min), told.back().empty());
  EXPECT_TRUE(GetParam() != 0 || !told.back().empty());
  EXPECT_TRUE(GetParam() != 11 || told.back().empty());
}

TEST_P(LivingMachines, RecoverWithLittlePatienceOutlastsTheListening) {
  for (const size_t node : named) cluster[node].cut_power();
  cluster.world.run_for(GetParam() % 3 * 4s);
  bool has_failed = false;
  recover().give_up_after(1s + GetParam() * 2s, [&](bool) { has_failed = true; });
  EXPECT_TRUE(succeeds());
  EXPECT_FALSE(has_failed);
}

TEST_P(LivingMachines, RecoverThatLacksMoreThanTimeEndsSoon) {
  for (const size_t node : named) cluster[node].cut_power();
  std::optional<bool> has_taken_effect;
  recover(3, {"n0"}).give_up_after(15s, [&](bool effect) { has_taken_effect = effect; });
  cluster.world.run_for(22s);
  EXPECT_EQ(has_taken_effect, false);
}

}  // namespace
}  // namespace halo::keeping
