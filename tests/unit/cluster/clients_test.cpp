// Runs without faults, as clients see them.
#include <set>

#include "cluster/wire.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Answer<RunStatus> resume(SmallCluster& cluster, uint64_t steps) {
  return cluster.ask<RunStatus>([&](Client& client, auto done) { client.resume(0, steps, done); });
}

std::set<uint64_t> steps_on_disk(SmallCluster& cluster, size_t nodes) {
  cluster.world.run_for(5s);
  std::set<uint64_t> steps;
  for (size_t node = 0; node < nodes; ++node) {
    cluster.machine(node).process().disk().list(
        std::string(checkpoint_store_folder), [&](auto, const auto& files) {
          for (const Disk::Entry& file : files) {
            if (const SaveId id = id_in_name(file.path).value(); id.epoch != 0) steps.insert(id.step);
          }
        });
  }
  cluster.world.run_for(1s);
  return steps;
}

TEST(Runs, OneNodeKeepsOneCopyAndSaysSo) {
  SmallCluster cluster(1);
  RunDefinition definition = gossips(25);
  definition.set_share_machines(true);
  const Transcript& told = cluster.run_until_saved(definition, 25);
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.saved_steps(), ElementsAre(10, 20, 25));
  EXPECT_EQ(told.saved.back().copies(), 1);
  EXPECT_EQ(told.ending->definition().model_hash(),
            "9c9aa08622cd83979ec03bbbe506740baec6ab3a41989f677b95438ec115d4f7");
}

TEST(Runs, ATreeOfTwoLevelsAddsUpEveryNode) {
  SmallCluster cluster(70);
  const Transcript& told = cluster.run_until_saved(gossips(25), 25);
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, IsEmpty());
  EXPECT_EQ(told.saved.back().machines(), 2);
}

TEST(Runs, NoStepsSavesTheFirstState) {
  SmallCluster cluster(2);
  const Transcript& told = cluster.run_until_saved(gossips(0), 0);
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.saved_steps(), ElementsAre(0));
}

TEST(Runs, WithNoIntervalNamedSavesComeByThemselves) {
  SmallCluster cluster(3);
  RunDefinition definition = gossips(800);
  definition.clear_save_every();
  const Transcript& told = cluster.run_until_saved(definition, 800);
  cluster.expect_right_ending(told);
  EXPECT_GT(told.saved.size(), 1);
  EXPECT_LT(told.saved.size(), 10);
}

TEST(Runs, OnlyTheLastAndTheKeptSavesStayOnDisk) {
  SmallCluster cluster(3);
  RunDefinition definition = gossips(50);
  definition.add_keep_steps(13);
  const Transcript& told = cluster.run_until_saved(definition, 50);
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.ending->kept_steps(), ElementsAre(13, 50));
  EXPECT_THAT(steps_on_disk(cluster, 3), ElementsAre(13, 50));

  cluster.ask<ClusterStatus>([](Client& client, auto done) { client.forget(0, done); });
  EXPECT_THAT(steps_on_disk(cluster, 3), IsEmpty());
}

TEST(Runs, ARunWaitsForTheNodesThatItNames) {
  SmallCluster cluster(2);
  cluster.world.after(20s, [&] { cluster.add_node(); });
  RunDefinition definition = gossips(100);
  definition.set_wait_for_nodes(3);
  cluster.run_until_saved(definition, 10);
  EXPECT_EQ(cluster.status().nodes_size(), 3);
  EXPECT_EQ(cluster.status().runs(0).epoch(), 1);
}

TEST(Clients, ARepeatedSubmissionIsTheSameRunAndAnotherMustWait) {
  SmallCluster cluster(3);
  const uint64_t first = cluster.submit(gossips(60)).value.run();
  EXPECT_EQ(cluster.submit(gossips(60)).value.run(), first);
  EXPECT_THAT(cluster.submit(gossips(20)).refusal.value().text, HasSubstr("busy"));
  cluster.expect_right_ending(cluster.watch());

  EXPECT_EQ(cluster.submit(gossips(60)).value.phase(), RUN_DONE);
  EXPECT_NE(cluster.submit(gossips(20)).value.run(), first);
  cluster.expect_right_ending(cluster.watch());
  EXPECT_THAT(steps_on_disk(cluster, 3), ElementsAre(20, 60));
}

TEST(Clients, ARequestThatIsHeldLapsesWhenItsClientEnds) {
  SmallCluster cluster(3);
  const ClientOptions options{.nodes = {cluster.coordinator().address()}};
  sim::Machine &late = *cluster.followers().front(), &user = cluster.world.add_client("quitter");
  bool is_handed_in = false;
  cluster.world.on_send = [&](sim::Machine& from, const Address& /*to*/, Lane lane, ByteView message) {
    is_handed_in |= &from == &user && lane == Lane::control && wire::open(message).request().has_submit();
  };
  sim::Process& process = user.process();
  process.emplace<Client>(process.loop(), process.network(), options)
      .submit({gossips(10'000), bytes_of("gossips")}, [](const auto&) {});
  cluster.await([&] { return is_handed_in; });
  late.pause();  // The coordinator holds the request until every node has listed its files.
  cluster.world.run_for(100ms);
  user.crash();
  cluster.world.run_for(100ms);
  ASSERT_TRUE(cluster.status().runs().empty());
  late.resume();
  cluster.world.run_for(5s);
  EXPECT_TRUE(cluster.status().runs().empty());
}

TEST(Clients, AStopSavesFirstAndARunCanBeResumedAndExtended) {
  SmallCluster cluster(3);
  RunDefinition definition = gossips(150);
  definition.set_save_every(0);
  cluster.submit(definition);
  const Transcript& before = cluster.watch();
  cluster.await([&] { return before.progress > 20; });
  const uint64_t reached = before.progress;
  const RunStatus stopped =
      cluster.ask<RunStatus>([](Client& client, auto done) { client.stop(0, done); }).value;
  EXPECT_EQ(stopped.phase(), RUN_STOPPED);
  EXPECT_GE(stopped.saved_step(), reached);

  EXPECT_TRUE(resume(cluster, 5).refusal.value().bad_input);
  resume(cluster, 0);
  cluster.expect_right_ending(cluster.watch());
  resume(cluster, 160);
  const Transcript& whole = cluster.watch();
  cluster.expect_right_ending(whole);
  EXPECT_THAT(whole.saved_steps(), ElementsAre(stopped.saved_step(), 150, 160));
  EXPECT_THAT(whole.rollbacks, IsEmpty());
}

TEST(Clients, AStopAtOnceDoesNotWaitForAStepThatNeverEnds) {
  SmallCluster cluster(3);
  cluster.run_until_saved(gossips(1000), 10);
  cluster.machine(1).faults.compute_slowdown = 1e9;
  const auto answer = cluster.ask<RunStatus>([](Client& client, auto done) { client.stop(0, done, true); });
  EXPECT_EQ(answer.value.phase(), RUN_STOPPED);
}

TEST(Clients, AReaderFindsAStepThatWasAnnouncedJustBeforeAStopAtOnce) {
  SmallCluster cluster(5);
  cluster.run_until_saved(gossips(1000), 10);
  const auto stop_and_look = [&](Client& client, Client::Done<RunCatalogue> done) {
    client.stop(
        0, [](const auto&) {}, true);
    client.catalogue(0, std::move(done));
  };
  const RunCatalogue catalogue = cluster.ask<RunCatalogue>(stop_and_look).value;
  EXPECT_GE(count_copies(RunFiles::of(catalogue.run).saves.back().shards, *catalogue.replicas).copies, 1);
}

TEST(Clients, ARunCanBeExtendedWhileItSteps) {
  SmallCluster cluster(3);
  const Transcript& told = cluster.run_until_saved(gossips(65), 10);
  resume(cluster, 90);
  cluster.expect_right_ending(told);
  EXPECT_EQ(told.saved.back().step(), 90);
  EXPECT_THAT(told.rollbacks, IsEmpty());
}

TEST(Clients, AHistoryTooLongForTheMetadataIsReplayedFromAnyStepByAnyCoordinator) {
  SmallCluster cluster(4);
  RunDefinition definition = gossips(2000);
  definition.set_save_every(1);
  (*definition.mutable_settings())["agents"] = "20";
  cluster.expect_right_ending(cluster.run_until_saved(definition, 2000));
  const auto catalogue =
      cluster.ask<RunCatalogue>([](Client& client, auto done) { client.catalogue(0, done); });
  ASSERT_GE(catalogue.value.run.history().log_segments_size(), 2);

  cluster.coordinator().cut_power();
  cluster.expect_right_ending(cluster.watch());
  const Transcript& later = cluster.watch(777);
  cluster.await([&] { return later.ending.has_value(); });
  EXPECT_EQ(later.saved.front().step(), 777);
  EXPECT_EQ(later.saved.size(), 2000 - 776);
}

TEST(Clients, ARequestIsGivenUpWhenNoNodeAnswers) {
  SmallCluster cluster(1);
  cluster.machine(0).cut_power();
  EXPECT_THAT(cluster.submit(gossips(1)).refusal.value().text, HasSubstr("no coordinator"));
}

TEST(Clients, SilentAddressesDoNotCostAWaitEach) {
  SmallCluster cluster(8);
  for (size_t node = 0; node < 6; ++node) cluster.machine(node).cut_power();
  cluster.status();
  EXPECT_LT(cluster.world.now(), 5s);
}

TEST(Clients, AWatchThatACoordinatorHoldsWhenItIsCutOffDoesNotHearItBlameTheOthers) {
  SmallCluster cluster(3);
  cluster.run_until_saved(gossips(1000), 10);
  sim::Machine& coordinator = cluster.coordinator();
  cluster.followers()[0]->faults.compute_slowdown = 1e9;
  cluster.world.run_for(3s);
  cluster.keeper(coordinator).report_waiting("declare the others gone");
  cluster.world.run_for(20s);
  EXPECT_THAT(cluster.reasons_to_wait, testing::Not(testing::Contains("declare the others gone")));
}

TEST(Clients, TheFirstNodeAskedIsNotBelievedBeforeTheOthersHaveAnswered) {
  SmallCluster cluster(3);
  cluster.world.run_for(10s);
  cluster.keeper(cluster.machine(0)).report_waiting("declare the others gone");
  cluster.machine(1).pause();
  EXPECT_GE(cluster.status().nodes_size(), 1);
  EXPECT_THAT(cluster.reasons_to_wait, testing::Not(testing::Contains("declare the others gone")));
}

TEST(Clients, ANodeThatBlamesTheOthersIsNotBelievedWhileMostOfThemWaitForSomethingElse) {
  SmallCluster cluster(3);
  cluster.world.run_for(10s);
  for (size_t node = 0; node < 3; ++node)
    cluster.keeper(cluster.machine(node)).report_waiting(node == 2 ? "declare the others gone" : "starting");
  EXPECT_THAT(cluster.submit(gossips(1)).refusal.value().text, testing::EndsWith("starting"));
  EXPECT_THAT(cluster.reasons_to_wait, testing::ElementsAre("starting"));
}

TEST(Clients, TheOnlyNodeThatAnswersIsBelieved) {
  SmallCluster cluster(3);
  cluster.world.run_for(10s);
  cluster.keeper(cluster.machine(0)).report_waiting("declare the others gone");
  cluster.machine(1).cut_power();
  cluster.machine(2).crash();
  EXPECT_THAT(cluster.submit(gossips(1)).refusal.value().text, HasSubstr("declare the others gone"));
  EXPECT_THAT(cluster.reasons_to_wait, testing::ElementsAre("declare the others gone"));
}

TEST(Clients, AResumeThatDoesNotKnowOfTheModelsEndingDoesNotPassIt) {
  SmallCluster cluster(3);
  RunDefinition definition;
  definition.set_model_name("treatment");
  definition.set_steps(400);
  const uint64_t ending = cluster.run_until_saved(definition, 400).ending.value().saved_step();
  ASSERT_LT(ending, 400);
  for (const uint64_t known_ending : {uint64_t{0}, ending}) {
    cluster.ask<RunStatus>(
        [&](Client& client, auto done) { client.resume(0, ending + 5, done, known_ending); });
    const Transcript& told = cluster.watch();
    cluster.await([&] { return told.ending.has_value(); });
    EXPECT_EQ(told.ending->saved_step(), known_ending == 0 ? ending : ending + 5);
  }
}

}  // namespace
}  // namespace halo
