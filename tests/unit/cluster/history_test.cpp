// A history whose log segments have lost every copy is recomputed, and is then told exactly as before.
#include "both_recoveries.hpp"
#include "cluster/coordinator/history/outline.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::HasSubstr;

constexpr size_t nodes = 4;

RunDefinition long_run(uint64_t steps, uint64_t save_every = 3) {
  RunDefinition definition = gossips(steps);
  definition.set_save_every(save_every);
  (*definition.mutable_settings())["agents"] = "20";
  return definition;
}

RunCatalogue catalogue(SmallCluster& cluster) {
  return cluster.ask<RunCatalogue>([&](Client& client, auto done) { client.catalogue(0, done); }).value;
}

/// No node is told: they find out when they next read the log segment.
void lose_log_segments(SmallCluster& cluster, const std::vector<size_t>& numbers) {
  const std::vector<Shard> log_segments = RunFiles::of(catalogue(cluster).run).log_segments;
  for (const size_t number : numbers) {
    for (size_t node = 0; node < nodes; ++node)
      cluster.machine(node).process().disk().remove(log_segments.at(number).name, [](auto) {});
  }
  cluster.world.run_for(10s);
}

void expect_same(const Transcript& first, const Transcript& second) {
  const auto bytes = [](const auto& message) { return message.SerializeAsString(); };
  EXPECT_TRUE(std::ranges::equal(first.saved, second.saved, {}, bytes, bytes));
  EXPECT_TRUE(std::ranges::equal(first.rollbacks, second.rollbacks, {}, bytes, bytes));
}

size_t files_on_disks(SmallCluster& cluster) {
  cluster.world.run_for(90s);
  size_t files = 0;
  for (size_t node = 0; node < nodes; ++node)
    files += cluster.machine(node).drive().list(std::string(checkpoint_store_folder)).size();
  return files;
}

TEST(History, LostLogSegmentsOfAFinishedRunAreToldAgainWithTheirRecoveries) {
  for (const bool is_replaced : {true, false}) {
    SCOPED_TRACE(is_replaced ? "a replay" : "a rollback");
    SmallCluster cluster(nodes);
    RunDefinition definition = long_run(4000);
    definition.add_keep_steps(0);
    const Transcript& told = cluster.run_until_saved(definition, 100);
    sim::Machine& victim = *cluster.followers()[0];
    victim.crash();
    if (!is_replaced) cluster.await([&] { return !told.rollbacks.empty(); });
    victim.start();
    cluster.expect_right_ending(told);
    ASSERT_FALSE(told.rollbacks.empty());
    const size_t files = files_on_disks(cluster);

    lose_log_segments(cluster, {0, 2});
    const Transcript& again = cluster.watch();
    cluster.expect_right_ending(again);
    expect_same(told, again);
    EXPECT_EQ(files_on_disks(cluster), files);
  }
}

TEST(History, ARunThatStepsGivesWayToAClientThatWaitsAndThenGoesOn) {
  SmallCluster cluster(nodes);
  const Transcript& told = cluster.run_until_saved(long_run(6000), 3000);
  lose_log_segments(cluster, {1});
  const Transcript& again = cluster.watch();
  cluster.await([&] { return !again.saved.empty() && again.saved.back().step() >= 3000; });
  EXPECT_FALSE(told.ending.has_value());
  cluster.expect_right_ending(told);
  cluster.expect_right_ending(again);
  expect_same(told, again);
  ASSERT_EQ(told.rollbacks.size(), 1);
  EXPECT_THAT(told.rollbacks[0].reason(), HasSubstr("history"));
}

TEST(History, RecomputingOutlivesTheLossOfAFollowerAndThenOfTheCoordinator) {
  SmallCluster cluster(nodes);
  const Transcript& told = cluster.run_until_saved(long_run(4000), 4000);
  lose_log_segments(cluster, {0, 1, 2});
  const Transcript& again = cluster.watch();
  cluster.world.run_for(20s);
  cluster.followers()[0]->crash();
  cluster.world.run_for(15s);
  ASSERT_LT(again.saved.size(), told.saved.size());
  cluster.coordinator().cut_power();
  cluster.expect_right_ending(again);
  expect_same(told, again);
}

TEST(History, AFaultThatKeepsSpoilingTheRecomputingIsToldAndNotGivenUpOnForGood) {
  SmallCluster cluster(nodes);
  const Transcript& told = cluster.run_until_saved(long_run(2000), 2000);
  lose_log_segments(cluster, {0});
  const Transcript& again = cluster.watch();
  bool strikes = true;
  cluster.world.on_send = [&](sim::Machine& from, const Address&, Lane lane, ByteView) {
    if (strikes && lane == Lane::halo) from.faults.messages_to_garble = 1;
  };
  const auto is_told = [&] {
    return std::ranges::any_of(cluster.reasons_to_wait, [](const std::string& text) {
      return text.find("has come back") != text.npos;
    });
  };
  ASSERT_TRUE(cluster.world.run_until(is_told, 10min));
  EXPECT_FALSE(again.ending.has_value());

  strikes = false;
  cluster.expect_right_ending(again);
  expect_same(told, again);
}

TEST(History, AnIdleClusterRecomputesWhatItKnowsToBeLostUnasked) {
  SmallCluster cluster(nodes);
  cluster.expect_right_ending(cluster.run_until_saved(long_run(2000, 1), 2000));
  lose_log_segments(cluster, {0});
  const RunCatalogue before = catalogue(cluster);
  CheckpointStore::JobPtr job;
  const auto verified = [&](Client& client, auto done) {
    job = client.checkpoint_store().verify(RunFiles::of(before.run).log_segments, nullptr, before.replicas,
                                           [done](const CheckResult& result) { done({.value = result}); });
  };
  ASSERT_FALSE(cluster.ask<CheckResult>(verified).value.unreadable.empty());
  cluster.world.run_for(5min);
  for (const Shard& log_segment : RunFiles::of(catalogue(cluster).run).log_segments)
    EXPECT_EQ(log_segment.replicas.size(), 3);
}

TEST(History, KeptStepsAndTheLastThatLoseEveryCopyAreRecomputedAndNotAnnouncedAgain) {
  SmallCluster cluster(nodes);
  RunDefinition definition = gossips(60);
  for (const uint64_t step : {0, 20, 40}) definition.add_keep_steps(step);
  const Transcript& told = cluster.run_until_saved(definition, 60);
  cluster.expect_right_ending(told);
  const size_t files = files_on_disks(cluster);
  const std::vector<Manifest> before = RunFiles::of(catalogue(cluster).run).saves;
  for (size_t node = 0; node < nodes; ++node) {
    for (const size_t save : {0, 2, 3})
      cluster.machine(node).process().disk().remove(before.at(save).shards.at(0).name, [](auto) {});
  }
  cluster.world.run_for(10min);

  const std::vector<Manifest> after = RunFiles::of(catalogue(cluster).run).saves;
  const size_t pinned_by_this_client =
      3 * ((nodes - 1) * 2 + 3);  // the three old saves' other shards and manifests
  EXPECT_EQ(files_on_disks(cluster), files + pinned_by_this_client);
  ASSERT_EQ(after.size(), before.size());
  for (size_t save = 0; save < after.size(); ++save) {
    EXPECT_EQ(after[save].id.step, before[save].id.step);
    EXPECT_EQ(after[save].digest, before[save].digest);
    EXPECT_EQ(after[save].id == before[save].id, save == 1);
    for (const Shard& shard : after[save].shards) EXPECT_EQ(shard.replicas.size(), 2);
  }
  const Transcript& again = cluster.watch();
  cluster.expect_right_ending(again);
  expect_same(told, again);
}

/// Each save makes a log segment.
RunDefinition wide_run(uint64_t saves) {
  RunDefinition definition = long_run(saves * 9, 9);
  (*definition.mutable_settings())["bins"] = "1000";
  return definition;
}

TEST(History, ShortLogSegmentsAreMergedAndCanStillBeRecomputed) {
  for (const char* jump : jumps_of_both_recoveries) {
    SCOPED_TRACE(jump);
    SmallCluster cluster(nodes);
    const Transcript& told = cluster.run_until_saved(with_jump(wide_run(260), jump), 100);
    cluster.followers()[0]->restart();
    cluster.expect_right_ending(told);
    ASSERT_FALSE(told.rollbacks.empty());
    ASSERT_LT(catalogue(cluster).run.history().log_segments_size(), 40);
    EXPECT_LT(files_on_disks(cluster), 3 * 50);
    for (const bool is_lost : {false, true}) {
      if (is_lost) lose_log_segments(cluster, {1});
      const Transcript& again = cluster.watch();
      cluster.expect_right_ending(again);
      expect_same(told, again);
    }
  }
}

TEST(History, ALogSegmentThatIsLostUnnoticedHoldsUpNoSaveAndNoLaterMerge) {
  SmallCluster cluster(nodes, {.checkpoint_store = {.scrub_rest = 1h}});
  const Transcript& told = cluster.run_until_saved(wide_run(200), 400);
  const Shard log_segment = RunFiles::of(catalogue(cluster).run).log_segments.at(10);
  for (const std::string& replica : log_segment.replicas) {
    Bytes bytes = *cluster.world.find(replica)->drive().find(log_segment.name);
    bytes[0] ^= std::byte{1};
    ASSERT_FALSE(cluster.world.find(replica)->drive().replace(log_segment.name, std::move(bytes)));
  }
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, testing::IsEmpty());
  EXPECT_LT(catalogue(cluster).run.history().log_segments_size(), 100);
  const Transcript& again = cluster.watch();
  cluster.expect_right_ending(again);
  expect_same(told, again);
}

TEST(History, AnOutlineOfRegularSavesIsShort) {
  RunEvents content;
  for (uint64_t step = 15; step <= 5000; step += 5) {
    SavedStep& saved = *content.add_events()->mutable_saved();
    saved.set_step(step);
    saved.set_copies(step < 100 ? 2 : 3);
    if (step == 500) content.add_events()->mutable_recovery()->set_reason("a node was lost");
  }
  History::LogSegment log_segment;
  write_outline(log_segment, 10, content.events());
  EXPECT_EQ(log_segment.outline_size(), 4);
  EXPECT_EQ(read_outline(log_segment, 10).SerializeAsString(), content.SerializeAsString());
}

TEST(History, ARunWithManyHopelessGapsHoldsUpAnotherOnlyOnce) {
  SmallCluster cluster(nodes);
  RunDefinition hopeless = long_run(90);
  hopeless.set_keep_every(3);
  cluster.expect_right_ending(cluster.run_until_saved(hopeless, 90));
  cluster.expect_right_ending(cluster.run_until_saved(long_run(9), 9));
  const uint64_t first = cluster.status().runs(0).run();
  for (size_t node = 0; node < nodes; ++node) {
    sim::Machine& machine = cluster.machine(node);
    machine.cut_power();
    for (const Disk::Entry& file : machine.drive().list(std::string(checkpoint_store_folder))) {
      if (id_in_name(file.path)->run == first || !is_blob(file.path)) machine.drive().remove(file.path);
    }
    machine.start();
  }
  cluster.world.run_for(90s);
  EXPECT_EQ(cluster.status().runs(0).copies(), 0);
  EXPECT_GE(cluster.status().runs(1).copies(), 2);
}

}  // namespace
}  // namespace halo
