// A stop or a resume acts once, on the run that was meant, although its answer is lost and it is repeated.
#include "cluster/coordinator/facts/registry.hpp"
#include "platform/sim/store_service.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

TEST(RepeatedSubmission, IsAnsweredWhileAllDisksAreFull) {
  SmallCluster cluster(4, {}, SmallCluster::Keepers::agreed);
  cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
  cluster.world.run_for(30s);
  for (size_t node = 0; node < 4; ++node) cluster.machine(node).drive().capacity_bytes = 0;
  cluster.world.run_for(10s);
  EXPECT_TRUE(cluster.submit(gossips(10)).value.is_repeat());
  EXPECT_FALSE(
      cluster.ask<RunStatus>([](Client& client, auto done) { client.make_latest(0, done); }).refusal);
  cluster.world.run_for(30s);
  EXPECT_EQ(cluster.status().runs_size(), 1);
}

/// The parameter says whether another node has become the coordinator by the time of the repeat.
class LostAnswer : public testing::TestWithParam<bool> {
 protected:
  LostAnswer() { cluster.run_until_saved(gossips(1'000'000), 10); }

  Client::Done<RunStatus> keep_answer() {
    return [this](const Answer<RunStatus>& given) { answer = given; };
  }

  /// Cuts the distant client off as soon as the store has the run in this phase.
  void lose_answer_at(RunPhase phase) {
    cluster.await([&] {
      const MetadataLog log(cluster.world.newest_store().state().list(metadata_key));
      return parse_metadata(log.plain()).runs(0).phase() == phase;
    });
    distant_machine.faults.deaf = distant_machine.faults.mute = true;
    cluster.world.run_for(20s);
    ASSERT_FALSE(answer.has_value());
  }

  void let_it_repeat() {
    if (GetParam()) cluster.coordinator().crash();
    distant_machine.faults = {};
    cluster.await([&] { return answer.has_value(); });
    cluster.world.run_for(10s);
  }

  void stop() {
    cluster.ask<RunStatus>([](Client& client, auto done) { client.stop(0, done, /*at_once=*/true); });
  }
  void resume() {
    cluster.ask<RunStatus>([](Client& client, auto done) { client.resume(0, 0, done); });
  }
  RunPhase phase_of_latest() { return cluster.status().runs().rbegin()->phase(); }

  SmallCluster cluster{3};
  sim::Machine& distant_machine = cluster.world.add_client("distant");
  Client& distant = distant_machine.process().emplace<Client>(
      distant_machine.process().loop(), distant_machine.process().network(),
      ClientOptions{.nodes = {"m0:1", "m1:1", "m2:1"}, .patience = 1h});
  std::optional<Answer<RunStatus>> answer;
};

TEST_P(LostAnswer, AStopOfTheLatestRunDoesNotStopTheNext) {
  distant.stop(0, keep_answer(), /*at_once=*/true);
  lose_answer_at(RUN_STOPPED);
  const uint64_t next = cluster.submit(gossips(2'000'000)).value.run();
  let_it_repeat();
  EXPECT_EQ(phase_of_latest(), RUN_ACTIVE);
  EXPECT_NE(answer->value.run(), next);
  EXPECT_EQ(answer->value.phase(), RUN_STOPPED);
}

TEST_P(LostAnswer, AStopDoesNotUndoALaterResume) {
  distant.stop(0, keep_answer());
  lose_answer_at(RUN_STOPPED);
  resume();
  let_it_repeat();
  EXPECT_EQ(phase_of_latest(), RUN_ACTIVE);
  EXPECT_FALSE(answer->refusal.has_value());
}

TEST_P(LostAnswer, AResumeDoesNotUndoALaterStop) {
  stop();
  distant.resume(0, 0, keep_answer());
  lose_answer_at(RUN_ACTIVE);
  stop();
  let_it_repeat();
  EXPECT_EQ(phase_of_latest(), RUN_STOPPED);
  EXPECT_FALSE(answer->refusal.has_value());
}

TEST_P(LostAnswer, AResumeThatIsOlderThanAllThatTheRunListsIsRefused) {
  stop();
  distant.resume(0, 0, keep_answer());
  lose_answer_at(RUN_ACTIVE);
  for (int round = 0; round < 20; ++round) resume(), stop();
  let_it_repeat();
  EXPECT_EQ(phase_of_latest(), RUN_STOPPED);
  EXPECT_THAT(answer->refusal.value().text, testing::HasSubstr("out of touch"));
}

INSTANTIATE_TEST_SUITE_P(Orders, LostAnswer, testing::Bool());

}  // namespace
}  // namespace halo
