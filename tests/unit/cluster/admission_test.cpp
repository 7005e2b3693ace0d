// A run's files before it is admitted, after it is forgotten, and its model in between.
#include <set>

#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::set<uint64_t> runs_on(sim::Machine& machine) {
  std::set<uint64_t> runs;
  for (const Disk::Entry& file : machine.drive().list(std::string(checkpoint_store_folder)))
    runs.insert(id_in_name(file.path).value().run);
  return runs;
}

TEST(Admission, ANodeThatWasAwayWhileManyRunsWereForgottenDeletesThemAll) {
  SmallCluster cluster(3);
  cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
  sim::Machine& away = *cluster.followers()[0];
  ASSERT_THAT(runs_on(away), testing::SizeIs(1));
  away.crash();
  for (uint64_t seed = 0; seed < 40; ++seed) {
    cluster.ask<ClusterStatus>([](Client& client, auto done) { client.forget(0, done); });
    RunDefinition definition = gossips(0);
    definition.set_seed(seed);
    cluster.expect_right_ending(cluster.run_until_saved(definition, 0));
  }
  away.start();
  cluster.world.run_for(20s);
  for (size_t node = 0; node < 3; ++node)
    EXPECT_THAT(runs_on(cluster.machine(node)), ElementsAre(cluster.status().runs(0).run()));
}

TEST(Admission, AClientThatWasPausedUntilItsFilesWereDeletedIsRefused) {
  SmallCluster cluster(3);
  sim::Machine& machine = cluster.world.add_client("slow");
  Client& client = machine.process().emplace<Client>(machine.process().loop(), machine.process().network(),
                                                     ClientOptions{.nodes = {"m0:1"}});
  std::optional<Answer<RunStatus>> answer;
  client.submit({gossips(10), bytes_of("gossips")}, [&](auto given) { answer = given; });
  const auto stored = [&] { return runs_on(cluster.machine(0)).size() + runs_on(cluster.machine(1)).size(); };
  cluster.await([&] { return stored() > 0; });
  machine.pause();
  cluster.await([&] { return stored() == 0; });
  machine.resume();
  cluster.await([&] { return answer.has_value(); });
  EXPECT_THAT(answer->refusal.value().text, HasSubstr("submit again"));
  EXPECT_EQ(cluster.status().runs_size(), 0);
}

TEST(Admission, AnySubmissionOfTheSameModelMendsARunThatHasLostIt) {
  SmallCluster cluster(3);
  const Transcript& told = cluster.run_until_saved(gossips(100), 20);
  const std::string model = blob_name({cluster.status().runs(0).run()}, view_of("gossips"));
  for (size_t node = 0; node < 3; ++node) {
    cluster.machine(node).drive().remove(model);
    cluster.machine(node).restart();
  }
  cluster.world.run_for(30s);
  EXPECT_THAT(cluster.status().runs(0).warning(), HasSubstr("halo submit"));
  EXPECT_THAT(cluster.submit(gossips(7)).refusal.value().text, HasSubstr("busy"));
  cluster.expect_right_ending(told);
}

TEST(Admission, NoStepIsSavedWhileTheModelIsOnNoDisk) {
  SmallCluster cluster(3);
  const Transcript& told = cluster.run_until_saved(gossips(3000), 20);
  const std::string model = blob_name({cluster.status().runs(0).run()}, view_of("gossips"));
  for (size_t node = 0; node < 3; ++node) {
    cluster.machine(node).drive().remove(model);
    cluster.machine(node).faults.disk_fails = [](const std::string& path) {
      return path.find("+0-0-") != std::string::npos;
    };
  }
  cluster.world.run_for(15s);
  const size_t saved = told.saved.size();
  cluster.world.run_for(60s);
  EXPECT_EQ(told.saved.size(), saved);
  EXPECT_THAT(cluster.status().runs(0).warning(), HasSubstr("model"));

  for (size_t node = 0; node < 3; ++node) cluster.machine(node).faults.disk_fails = nullptr;
  cluster.await([&] { return told.saved.size() > saved; });
  EXPECT_THAT(cluster.status().runs(0).warning(), IsEmpty());
  EXPECT_THAT(told.rollbacks, IsEmpty());
}

}  // namespace
}  // namespace halo
