// A history whose chapters have lost every copy is recomputed, and is then told exactly as before.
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

/// No node is told: they find out when they next read the chapter.
void lose_chapters(SmallCluster& cluster, const std::vector<size_t>& numbers) {
  const std::vector<Piece> chapters = RunFiles::of(catalogue(cluster).run).chapters;
  for (const size_t number : numbers) {
    for (size_t node = 0; node < nodes; ++node)
      cluster.machine(node).process().disk().remove(chapters.at(number).name, [](auto) {});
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
    files += cluster.machine(node).drive().list(std::string(vault_folder)).size();
  return files;
}

TEST(History, LostChaptersOfAFinishedRunAreToldAgainWithTheirRecoveries) {
  SmallCluster cluster(nodes);
  RunDefinition definition = long_run(4000);
  definition.add_keep_steps(0);
  const Transcript& told = cluster.run_until_saved(definition, 100);
  sim::Machine& victim = *cluster.followers()[0];
  victim.crash();
  victim.start();
  cluster.expect_right_ending(told);
  ASSERT_FALSE(told.rollbacks.empty());
  const size_t files = files_on_disks(cluster);

  lose_chapters(cluster, {0, 2});
  const Transcript& again = cluster.watch();
  cluster.expect_right_ending(again);
  expect_same(told, again);
  EXPECT_EQ(files_on_disks(cluster), files);
}

TEST(History, ARunThatStepsGivesWayToAClientThatWaitsAndThenGoesOn) {
  SmallCluster cluster(nodes);
  const Transcript& told = cluster.run_until_saved(long_run(6000), 3000);
  lose_chapters(cluster, {1});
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
  lose_chapters(cluster, {0, 1, 2});
  const Transcript& again = cluster.watch();
  cluster.world.run_for(20s);
  cluster.followers()[0]->crash();
  cluster.world.run_for(15s);
  ASSERT_LT(again.saved.size(), told.saved.size());
  cluster.coordinator().cut_power();
  cluster.expect_right_ending(again);
  expect_same(told, again);
}

TEST(History, ATroubleThatKeepsSpoilingTheRecomputingIsToldAndNotGivenUpOnForGood) {
  SmallCluster cluster(nodes);
  const Transcript& told = cluster.run_until_saved(long_run(2000), 2000);
  lose_chapters(cluster, {0});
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
  lose_chapters(cluster, {0});
  const RunCatalogue before = catalogue(cluster);
  Vault::JobPtr job;
  const auto verified = [&](Client& client, auto done) {
    job = client.vault().verify(RunFiles::of(before.run).chapters, nullptr, before.holders,
                                [done](const CheckResult& result) { done({.value = result}); });
  };
  ASSERT_FALSE(cluster.ask<CheckResult>(verified).value.unreadable.empty());
  cluster.world.run_for(5min);
  for (const Piece& chapter : RunFiles::of(catalogue(cluster).run).chapters)
    EXPECT_EQ(chapter.holders.size(), 3);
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
      cluster.machine(node).process().disk().remove(before.at(save).pieces.at(0).name, [](auto) {});
  }
  cluster.world.run_for(10min);

  const std::vector<Manifest> after = RunFiles::of(catalogue(cluster).run).saves;
  const size_t pinned_by_this_client = 3 * (nodes - 1) * 2;  // what is left of the three old saves
  EXPECT_EQ(files_on_disks(cluster), files + pinned_by_this_client);
  ASSERT_EQ(after.size(), before.size());
  for (size_t save = 0; save < after.size(); ++save) {
    EXPECT_EQ(after[save].id.step, before[save].id.step);
    EXPECT_EQ(after[save].digest, before[save].digest);
    EXPECT_EQ(after[save].id == before[save].id, save == 1);
    for (const Piece& piece : after[save].pieces) EXPECT_EQ(piece.holders.size(), 2);
  }
  const Transcript& again = cluster.watch();
  cluster.expect_right_ending(again);
  expect_same(told, again);
}

/// Each save makes a chapter.
RunDefinition wide_run(uint64_t saves) {
  RunDefinition definition = long_run(saves * 9, 9);
  (*definition.mutable_settings())["bins"] = "1000";
  return definition;
}

TEST(History, ShortChaptersAreMergedAndCanStillBeRecomputed) {
  SmallCluster cluster(nodes);
  const Transcript& told = cluster.run_until_saved(wide_run(260), 100);
  cluster.followers()[0]->restart();
  cluster.expect_right_ending(told);
  ASSERT_FALSE(told.rollbacks.empty());
  ASSERT_LT(catalogue(cluster).run.history().chapters_size(), 40);
  EXPECT_LT(files_on_disks(cluster), 3 * 50);
  for (const bool is_lost : {false, true}) {
    if (is_lost) lose_chapters(cluster, {1});
    const Transcript& again = cluster.watch();
    cluster.expect_right_ending(again);
    expect_same(told, again);
  }
}

TEST(History, AChapterThatIsLostUnnoticedHoldsUpNoSaveAndNoLaterMerge) {
  SmallCluster cluster(nodes, {.vault = {.scrub_rest = 1h}});
  const Transcript& told = cluster.run_until_saved(wide_run(200), 400);
  const Piece chapter = RunFiles::of(catalogue(cluster).run).chapters.at(10);
  for (const std::string& holder : chapter.holders) {
    Bytes bytes = *cluster.world.find(holder)->drive().find(chapter.name);
    bytes[0] ^= std::byte{1};
    ASSERT_FALSE(cluster.world.find(holder)->drive().replace(chapter.name, std::move(bytes)));
  }
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, testing::IsEmpty());
  EXPECT_LT(catalogue(cluster).run.history().chapters_size(), 100);
  const Transcript& again = cluster.watch();
  cluster.expect_right_ending(again);
  expect_same(told, again);
}

TEST(History, AnOutlineOfRegularSavesIsShort) {
  Announcements content;
  for (uint64_t step = 15; step <= 5000; step += 5) {
    SavedStep& saved = *content.add_entries()->mutable_saved();
    saved.set_step(step);
    saved.set_copies(step < 100 ? 2 : 3);
    if (step == 500) content.add_entries()->mutable_recovery()->set_reason("a node was lost");
  }
  History::Chapter chapter;
  write_outline(chapter, 10, content.entries());
  EXPECT_EQ(chapter.outline_size(), 4);
  EXPECT_EQ(read_outline(chapter, 10).SerializeAsString(), content.SerializeAsString());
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
    for (const Disk::Entry& file : machine.drive().list(std::string(vault_folder))) {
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
