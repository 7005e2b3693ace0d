// A run that the voters and every metadata file have lost is listed again from its other files.
#include "cluster/metadata_file.hpp"
#include "keeper/recovery.hpp"
#include "model/description.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::ElementsAre;

class RunSketch : public testing::Test {
 protected:
  static constexpr size_t nodes = 3;

  /// The files whose names have that `ending` go too.
  void lose_all_metadata_and_recover(std::string_view ending = ".none") {
    for (size_t node = 0; node < nodes; ++node) cluster.machine(node).cut_power();
    for (size_t node = 0; node < nodes; ++node) {
      sim::Drive::Image disk = last_disk = cluster.machine(node).drive().durable();
      std::erase_if(disk, [&](const auto& file) {
        return file.first.starts_with("keeper") || file.first.starts_with(metadata_files_folder) ||
               file.first.ends_with(ending);
      });
      cluster.machine(node).drive().restore(disk);
    }
    for (const auto& [path, bytes] : last_disk) {
      if (run_of_metadata_file_path(path))
        cluster.known.bootstrapped = decode_metadata_file(*bytes).cluster_id();
    }
    for (size_t node = 0; node < nodes; ++node) cluster.machine(node).start();
    recover();
  }

  void recover() {
    bool works = false;
    sim::Process& terminal = cluster.world.add_client(fmt::format("operator{}", ++commands)).process();
    terminal.emplace<Recovery>(terminal.loop(), terminal.network(), std::vector<Address>{"m0:1"},
                               std::vector<Address>(),
                               [&](const std::string& obstacle) { works = obstacle.empty(); });
    cluster.await([&] { return works; });
    terminal.machine().crash();
  }

  SmallCluster cluster{nodes, {}, SmallCluster::Keepers::agreed};
  int commands = 0;
  sim::Drive::Image last_disk;  ///< of the last node, before the loss
};

class RebuiltRun : public RunSketch, public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(Without, RebuiltRun, testing::Values(".none", ".sketch"));

TEST_P(RebuiltRun, BringsAFinishedRunBackWithItsKeptStepsAndItsHistory) {
  RunDefinition definition = gossips(50);
  definition.add_keep_steps(20);
  cluster.expect_right_ending(cluster.run_until_saved(definition, 50));
  lose_all_metadata_and_recover(GetParam());
  const Transcript& told = cluster.watch();
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.saved_steps(), ElementsAre(10, 20, 30, 40, 50));
  EXPECT_THAT(told.ending->kept_steps(), ElementsAre(20, 50));
}

TEST_P(RebuiltRun, LeavesAnUnfinishedRunStoppedAndTheRunsInTheirOrder) {
  cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
  cluster.run_until_saved(gossips(100'000), 20);
  const RunStatus stopped =
      cluster.ask<RunStatus>([](Client& client, auto done) { client.stop(0, done); }).value;
  lose_all_metadata_and_recover(GetParam());
  // The client knows of the stop, which no saved step does. Only an operator can give that up.
  cluster.client().status([](const auto&) {});
  cluster.world.run_for(1min);
  EXPECT_THAT(cluster.reasons_to_wait, testing::Contains(testing::HasSubstr("lacks a stop or resume")));
  recover();
  const ClusterStatus status = cluster.status();
  ASSERT_EQ(status.runs_size(), 2);
  EXPECT_EQ(status.runs(1).run(), stopped.run());
  EXPECT_EQ(status.runs(1).phase(), RUN_STOPPED);
  EXPECT_EQ(status.runs(1).digest(), stopped.digest());
}

TEST_F(RunSketch, BringsBackARunThatHasSavedNothing) {
  const uint64_t run = cluster.submit(gossips(30)).value.run();
  lose_all_metadata_and_recover();
  ASSERT_EQ(cluster.status().runs_size(), 1);
  ASSERT_FALSE(
      cluster.ask<RunStatus>([&](Client& client, auto done) { client.resume(run, 0, done); }).refusal);
  cluster.expect_right_ending(cluster.watch());
}

TEST_F(RunSketch, BringsBackAStoppedRunWhoseManifestsAreLostToo) {
  RunDefinition definition = gossips(100'000);
  definition.add_keep_steps(10);
  cluster.run_until_saved(definition, 20);
  const RunStatus stopped =
      cluster.ask<RunStatus>([](Client& client, auto done) { client.stop(0, done); }).value;
  cluster.world.run_for(1s);
  lose_all_metadata_and_recover(".manifest");
  cluster.world.run_for(3min);
  const RunStatus found = cluster.status().runs().at(0);
  EXPECT_EQ(found.phase(), RUN_STOPPED);
  EXPECT_EQ(found.digest(), stopped.digest());
  EXPECT_THAT(found.kept_steps(), ElementsAre(10, stopped.saved_step()));
  EXPECT_EQ(found.copies(), 2);
}

TEST_F(RunSketch, NamesTheModelThatHasReplacedThatOfTheLastStep) {
  cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
  const auto catalogue = [&] {
    return cluster.ask<RunCatalogue>([](Client& client, auto done) { client.catalogue(0, done); }).value;
  };
  const RunCatalogue first = catalogue();
  stored::Description description;
  description.mutable_schema();
  const Bytes other = with_description(bytes_of("gossips"), description);
  cluster.ask<RunStatus>([&](Client& client, auto done) { client.replace_model(first, other, done); });
  const std::string model = RunFiles::of(catalogue().run).model.name;
  ASSERT_NE(model, RunFiles::of(first.run).model.name);
  cluster.world.run_for(5s);
  for (size_t node = 0; node < nodes; ++node) {
    const auto is_a_sketch = [](const auto& file) { return file.first.ends_with(".sketch"); };
    EXPECT_EQ(std::ranges::count_if(cluster.machine(node).drive().durable(), is_a_sketch), 1);
  }
  lose_all_metadata_and_recover();
  EXPECT_EQ(RunFiles::of(catalogue().run).model.name, model);
}

TEST_P(RebuiltRun, GivesWayToAMetadataFileThatReturns) {
  const Transcript& told = cluster.run_until_saved(gossips(30), 30);
  cluster.expect_right_ending(told);
  lose_all_metadata_and_recover(GetParam());
  ASSERT_EQ(cluster.status().runs_size(), 1);
  sim::Machine& returning = cluster.machine(nodes - 1);
  returning.cut_power();
  returning.drive().restore(last_disk);
  returning.start();
  cluster.world.run_for(1min);
  EXPECT_EQ(cluster.status().runs(0).figures().DebugString(), told.ending->figures().DebugString());
  cluster.expect_right_ending(cluster.watch());
}

}  // namespace
}  // namespace halo
