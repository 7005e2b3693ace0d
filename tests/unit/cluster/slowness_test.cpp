// Runs that are held up by what is slow, and not dead. All times are simulated.
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

void keep_stopping(SmallCluster& cluster, sim::Machine& machine, Duration stopped, Duration running) {
  machine.pause();
  cluster.world.after(stopped, [&machine] { machine.resume(); });
  cluster.world.after(stopped + running,
                      [=, &cluster, &machine] { keep_stopping(cluster, machine, stopped, running); });
}

uint64_t steps_in(SmallCluster& cluster, const Transcript& told, Duration time) {
  const uint64_t first = told.saved.back().step();
  cluster.world.run_for(time);
  return told.saved.back().step() - first;
}

TEST(StoppedCoordinator, PassesItsRoleOnWithNoRollback) {
  SmallCluster cluster(4);
  const Transcript& told = cluster.run_until_saved(gossips(100'000), 20);
  const uint64_t usual = steps_in(cluster, told, 10s);
  sim::Machine& first = cluster.coordinator();
  keep_stopping(cluster, first, 2000ms, 300ms);
  cluster.world.run_for(150s);
  EXPECT_NE(cluster.status().coordinator(), first.address());
  EXPECT_GT(steps_in(cluster, told, 10s), usual / 2);
  EXPECT_THAT(told.rollbacks, IsEmpty());
}

class StarvedNodes : public testing::TestWithParam<int> {};

TEST_P(StarvedNodes, ThatAllLoseSecondsAtATimeStillSave) {
  SmallCluster cluster(5, {}, SmallCluster::Keepers::agreed);
  const Transcript& told = cluster.run_until_saved(gossips(100'000), 20);
  for (int index = 0; index < 5; ++index)
    keep_stopping(cluster, cluster.machine(index), GetParam() * 1s + index * 170ms, 1s);
  const size_t before = told.saved.size();
  EXPECT_TRUE(cluster.world.run_until([&] { return told.saved.size() >= before + 3; }, 10min));
  EXPECT_LE(told.rollbacks.size(), 2U);
}

INSTANTIATE_TEST_SUITE_P(Seconds, StarvedNodes, testing::Values(2, 4, 7));

bool is_stepping(SmallCluster& cluster, const sim::Machine& machine) {
  const ClusterStatus status = cluster.status();
  const auto node = std::ranges::find(status.nodes(), machine.address(), &NodeStatus::address);
  return node != status.nodes().end() && node->state() == NodeStatus::STEPPING;
}

/// Ten minutes are several terms.
void expect_no_work_while_slow(SmallCluster& cluster, const Transcript& told, const sim::Machine& slow,
                               uint64_t usual) {
  for (Duration time{}; time < 10min; time += 10s) {
    ASSERT_GT(steps_in(cluster, told, 10s), usual / 2) << seconds_of(time);
    ASSERT_FALSE(is_stepping(cluster, slow)) << seconds_of(time);
  }
  EXPECT_THAT(told.rollbacks, IsEmpty());
}

TEST(SlowLink, ThatIsMendedGetsWorkAgain) {
  SmallCluster cluster(4);
  const Transcript& told = cluster.run_until_saved(gossips(100'000), 20);
  sim::Machine& slow = *cluster.followers().back();
  slow.faults.per_byte_in = 40us;
  cluster.world.run_for(70s);
  ASSERT_FALSE(is_stepping(cluster, slow));
  slow.faults.per_byte_in = {};
  for (Duration time{}; !is_stepping(cluster, slow); time += 5s) {
    ASSERT_LT(time, 5min);
    cluster.world.run_for(5s);
  }
  EXPECT_THAT(told.rollbacks, IsEmpty());
}

TEST(SlowLink, OfAFollowerDoesNotHoldUpTheRun) {
  SmallCluster cluster(4);
  const Transcript& told = cluster.run_until_saved(gossips(100'000), 20);
  const uint64_t usual = steps_in(cluster, told, 10s);
  sim::Machine& slow = *cluster.followers().back();
  slow.faults.per_byte_in = 40us;
  cluster.world.run_for(100s);
  expect_no_work_while_slow(cluster, told, slow, usual);
}

TEST(SlowLink, OfTheCoordinatorCostsItTheRole) {
  SmallCluster cluster(4, {}, SmallCluster::Keepers::agreed);
  const Transcript& told = cluster.run_until_saved(gossips(100'000), 20);
  const uint64_t usual = steps_in(cluster, told, 10s);
  sim::Machine& first = cluster.coordinator();
  first.faults.per_byte_in = 40us;
  ASSERT_TRUE(cluster.world.run_until([&] { return !cluster.node(first).is_coordinator(); }, 60s));
  cluster.world.run_for(20s);
  EXPECT_NE(cluster.status().coordinator(), first.address());
  expect_no_work_while_slow(cluster, told, first, usual);
}

TEST(SlowLink, OfEveryNodeMovesNoRole) {
  SmallCluster cluster(4, {}, SmallCluster::Keepers::agreed);
  cluster.run_until_saved(gossips(100'000), 20);
  const uint64_t epoch = cluster.status().runs(0).epoch();
  cluster.world.conditions().latency = {120ms, 140ms};
  cluster.world.run_for(150s);
  EXPECT_EQ(cluster.status().runs(0).epoch(), epoch);
}

TEST(SlowSave, ThatTheRunWaitsForIsGivenAsTheReason) {
  SmallCluster cluster(3);
  const Transcript& told = cluster.run_until_saved(gossips(100), 20);
  const sim::Range usual = std::exchange(cluster.world.conditions().disk, {8s, 9s});
  std::vector<std::string> reasons;
  for (int round = 0; round < 30; ++round) {
    cluster.world.run_for(2s);
    reasons.push_back(cluster.status().runs(0).reason());
  }
  EXPECT_THAT(reasons, Contains(HasSubstr("waiting for the save of step")));
  EXPECT_THAT(cluster.reasons_to_wait, Contains(HasSubstr("waiting for the save of step")));
  cluster.world.conditions().disk = usual;
  cluster.expect_right_ending(told);
}

TEST(AbsentMachines, AStopThatWasGivenUpMeanwhileDoesNotOutlastAResume) {
  SmallCluster cluster(2);
  RunDefinition definition = gossips(300);
  definition.set_save_every(300);
  cluster.submit(definition);
  const Transcript& told = cluster.watch();
  cluster.await([&] { return told.progress > 5; });
  sim::Machine &away = *cluster.followers().back(), &impatient = cluster.world.add_client("impatient");
  const ClientOptions options{.nodes = {cluster.coordinator().address()}};
  away.pause();
  sim::Process& process = impatient.process();
  process.emplace<Client>(process.loop(), process.network(), options).stop(0, [](const auto&) { FAIL(); });
  cluster.world.run_for(8s);
  impatient.crash();
  cluster.world.run_for(2s);
  ASSERT_FALSE(cluster.ask<RunStatus>([](Client& client, auto done) { client.resume(0, 0, done); }).refusal);
  away.resume();
  cluster.expect_right_ending(told);
}

TEST(AbsentMachines, AreNotAwaitedAnewByARunThatIsResumedLongAfter) {
  SmallCluster cluster(8);
  std::vector<uint64_t> runs;
  for (const uint64_t steps : {20, 3000}) {
    runs.push_back(cluster.submit(gossips(steps)).value.run());
    const Transcript& told = cluster.watch();
    cluster.await([&] { return told.ending || told.saved.size() > 2; });
  }
  while (cluster.followers().size() > 1) cluster.followers().back()->crash();
  cluster.world.run_for(40s);
  cluster.ask<RunStatus>([&](Client& client, auto done) { client.stop(runs[1], done, /*at_once=*/true); });
  const Duration resumed = cluster.world.now();
  cluster.ask<RunStatus>([&](Client& client, auto done) { client.resume(runs[0], 40, done); });
  cluster.await([&, &told = cluster.watch(21)] { return !told.saved.empty(); });
  EXPECT_LT(cluster.world.now() - resumed, 15s);
}

}  // namespace
}  // namespace halo
