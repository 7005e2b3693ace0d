// Steps that are computed but not announced: a stop saves them or says why not, and no fault that leaves
// their checkpoint readable gives it up.
#include "exchange/frame.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::Contains;
using testing::HasSubstr;

class KeptWork : public testing::Test {
 protected:
  /// The run announces no step unless it is stopped.
  void begin(size_t nodes) {
    cluster.emplace(nodes, options);
    definition.set_save_every(0);
    ASSERT_FALSE(cluster->submit(definition).refusal);
    told = &cluster->watch();
    cluster->await([&] { return told->progress >= 100; });
    reached = told->progress;
  }

  void stop(bool at_once = false) {
    cluster->client().stop(
        0, [&](Answer<RunStatus> given) { answer = std::move(given); }, at_once);
  }

  void expect_stop_at_the_step_reached() {
    cluster->await([&] { return answer.has_value(); });
    ASSERT_FALSE(answer->refusal) << answer->refusal->text;
    EXPECT_EQ(answer->value.phase(), RUN_STOPPED);
    EXPECT_GE(answer->value.saved_step(), reached);
  }

  /// The step at which the run goes on after its next recovery.
  uint64_t step_after_recovery() {
    cluster->await([&, earlier = told->rollbacks.size()] { return told->rollbacks.size() > earlier; });
    told->progress = 0;
    cluster->await([&] { return told->progress != 0; });
    return told->progress;
  }

  NodeOptions options;
  RunDefinition definition = gossips(100'000);
  std::optional<SmallCluster> cluster;
  Transcript* told = nullptr;
  uint64_t reached = 0;
  std::optional<Answer<RunStatus>> answer;
};

TEST_F(KeptWork, AStopSavesThoughANodeIsFrozen) {
  begin(4);
  cluster->followers().back()->pause();
  stop();
  expect_stop_at_the_step_reached();
}

TEST_F(KeptWork, AStopSavesThoughTheCoordinatorHasJustDied) {
  begin(4);
  cluster->coordinator().cut_power();
  stop();
  expect_stop_at_the_step_reached();
}

TEST_F(KeptWork, AStopThatCannotSaveSaysWhyAndOutlastsItsCoordinator) {
  begin(2);
  sim::Machine &coordinator = cluster->coordinator(), &other = *cluster->followers().back();
  other.cut_power();
  stop();
  cluster->world.run_for(1min);
  EXPECT_FALSE(answer);
  EXPECT_THAT(cluster->reasons_to_wait,
              Contains(HasSubstr("`halo stop --now` would give up: waiting for machines")));
  coordinator.restart();
  cluster->world.run_for(1min);
  other.start();
  expect_stop_at_the_step_reached();
}

TEST_F(KeptWork, AStopAtOnceEndsOneThatWaits) {
  begin(2);
  cluster->followers().back()->cut_power();
  stop();
  cluster->world.run_for(1min);
  stop(/*at_once=*/true);
  cluster->await([&] { return answer.has_value(); });
  EXPECT_EQ(answer->value.phase(), RUN_STOPPED);
}

TEST_F(KeptWork, ACheckpointOutlivesAFaultThatLosesNoNode) {
  begin(3);
  sim::Machine& joiner = cluster->add_node();
  cluster->await([&] { return told->progress >= reached + 300; });
  joiner.faults.messages_to_garble = 3;
  EXPECT_GE(step_after_recovery(), reached);
}

TEST_F(KeptWork, ARunThatChoosesItsIntervalSavesBeforeANodeJoins) {
  cluster.emplace(3);
  definition.clear_save_every();
  told = &cluster->run_until_saved(definition, 1);
  cluster->world.run_for(2s);
  reached = told->progress;
  sim::Machine& joiner = cluster->add_node();
  const auto steps = [&] {
    const ClusterStatus status = cluster->status();
    return status.nodes_size() == 4 && status.nodes(3).agents() != 0;
  };
  while (!steps()) cluster->world.run_for(100ms);
  joiner.crash();
  EXPECT_GE(step_after_recovery(), reached);
}

TEST_F(KeptWork, ARunWhoseLastSaveIsLostSavesAgain) {
  definition.add_keep_steps(20);
  begin(3);
  for (size_t node = 0; node < 3; ++node) {
    sim::Drive& drive = cluster->machine(node).drive();
    for (const Disk::Entry& file : drive.list(std::string(checkpoint_store_folder))) {
      if (!is_blob(file.path)) drive.remove(file.path);
    }
  }
  cluster->world.run_for(30s);
  EXPECT_EQ(told->saved.size(), 2);
  EXPECT_TRUE(told->rollbacks.empty());
}

TEST_F(KeptWork, RowsThatWaitForADiskHoldTheStepsUp) {
  options.save_memory_bytes = 4096;
  options.checkpoint_store.slice_bytes = 4096;
  (*definition.mutable_settings())["agents"] = "3000";
  (*definition.mutable_settings())["side"] = "40";
  RecordOptions::Frames& frames = *definition.mutable_recording()->add_frames();
  frames.set_name("frames");
  frames.set_every(1);
  frames.set_sample(1);
  begin(3);
  sim::Machine& slow = *cluster->followers().back();
  uint64_t step = 0;
  cluster->world.on_send = [&](sim::Machine& from, const Address&, Lane lane, ByteView message) {
    if (&from == &slow && lane == Lane::halo) step = std::max(step, peek_frame(message).step);
  };
  cluster->await([&] { return step != 0; });
  const uint64_t stalled_at = step;
  slow.faults.disk_hangs = true;
  cluster->world.run_for(3s);
  EXPECT_LE(step, stalled_at + 6);
  slow.faults.disk_hangs = false;
  cluster->await([&] { return step > stalled_at + 50; });
  EXPECT_TRUE(told->rollbacks.empty());
}

TEST_F(KeptWork, RowsThatADiskRefusesEndTheEpochAtOnce) {
  options.save_memory_bytes = 4096;
  RecordOptions::Frames& frames = *definition.mutable_recording()->add_frames();
  frames.set_name("frames");
  frames.set_every(1);
  frames.set_sample(1);
  begin(3);
  cluster->followers().back()->faults.disk_fails = [](const std::string& path) {
    return !path.starts_with("entries");
  };
  cluster->await([&] { return !told->rollbacks.empty() || told->progress > 3000; });
  ASSERT_EQ(told->rollbacks.size(), 1);
  EXPECT_THAT(told->rollbacks[0].reason(), HasSubstr("recorded rows were not saved"));
}

}  // namespace
}  // namespace halo
