// A run that the voters and every metadata file have lost is listed again from its saved steps.
#include "cluster/metadata_file.hpp"
#include "keeper/recovery.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::ElementsAre;

class RunSketch : public testing::Test {
 protected:
  static constexpr size_t nodes = 3;

  void lose_all_metadata_and_recover() {
    for (size_t node = 0; node < nodes; ++node) cluster.machine(node).cut_power();
    for (size_t node = 0; node < nodes; ++node) {
      sim::Drive::Image disk = last_disk = cluster.machine(node).drive().durable();
      std::erase_if(disk, [](const auto& file) {
        return file.first.starts_with("keeper") || file.first.starts_with(metadata_files_folder);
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

TEST_F(RunSketch, BringsAFinishedRunBackWithItsKeptStepsAndItsHistory) {
  RunDefinition definition = gossips(50);
  definition.add_keep_steps(20);
  cluster.expect_right_ending(cluster.run_until_saved(definition, 50));
  lose_all_metadata_and_recover();
  const Transcript& told = cluster.watch();
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.saved_steps(), ElementsAre(10, 20, 30, 40, 50));
  EXPECT_THAT(told.ending->kept_steps(), ElementsAre(20, 50));
}

TEST_F(RunSketch, LeavesAnUnfinishedRunStoppedAndTheRunsInTheirOrder) {
  cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
  cluster.run_until_saved(gossips(100'000), 20);
  const RunStatus stopped =
      cluster.ask<RunStatus>([](Client& client, auto done) { client.stop(0, done); }).value;
  lose_all_metadata_and_recover();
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

TEST_F(RunSketch, GivesWayToAMetadataFileThatReturns) {
  const Transcript& told = cluster.run_until_saved(gossips(30), 30);
  cluster.expect_right_ending(told);
  lose_all_metadata_and_recover();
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
