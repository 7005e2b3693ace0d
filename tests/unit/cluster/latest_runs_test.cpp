// Which run is active, and which is the latest, after two sides' metadata has been merged.
#include "metadata_line.hpp"

namespace halo::metadata_line {
namespace {

TEST(MetadataMerge, OfTwoActiveRunsTheOneThatAUserBeganLastGoesOn) {
  Line line;
  const uint64_t first = line.submit();
  const Line old = line;
  for (int run = 0; run < 3; ++run) {
    line.end(RUN_DONE);
    line.submit();
  }
  const uint64_t returning = latest_run(line.metadata).id();
  Line untouched = old.fork(), used = old.fork();
  untouched.save(90);
  untouched.repair_from(line);
  EXPECT_EQ(untouched.status(first).phase(), RUN_STOPPED);
  EXPECT_EQ(untouched.status(0).run(), returning);
  EXPECT_EQ(untouched.status(0).phase(), RUN_ACTIVE);

  used.end(RUN_DONE);
  const uint64_t newer = used.submit();
  used.repair_from(old);
  used.repair_from(line);
  EXPECT_EQ(used.status(returning).phase(), RUN_STOPPED);
  EXPECT_EQ(used.status(0).run(), newer);
  EXPECT_EQ(used.status(0).phase(), RUN_ACTIVE);
}

TEST(MetadataMerge, AnActiveRunThatReturnsDoesNotDisplaceALaterOneThatIsDone) {
  for (const bool has_restarted : {false, true}) {
    Line lost, line;
    const uint64_t earlier = lost.submit();
    lost.save(10);
    const uint64_t later = line.submit(/*generation=*/1001);
    line.end(RUN_DONE);
    if (has_restarted) line = line.fork();
    line.repair_from(lost);
    EXPECT_EQ(line.latest(), std::nullopt);
    // After a restart the metadata is as in the next test, where the active run must go on.
    if (has_restarted) continue;
    EXPECT_EQ(line.status(0).run(), later);
    EXPECT_EQ(line.status(earlier).phase(), RUN_STOPPED);
    EXPECT_THAT(line.status(earlier).kept_steps(), ElementsAre(10));
  }
}

TEST(MetadataMerge, NorIsItStoppedForAnEarlierOneOfARecoveredSide) {
  Line recovered, other;
  recovered.submit(/*generation=*/1001);
  recovered.end(RUN_DONE);
  recovered = recovered.fork();
  const uint64_t at_work = other.submit();
  other.save(10);
  recovered.repair_from(other);
  EXPECT_EQ(recovered.status(0).run(), at_work);
  EXPECT_EQ(recovered.status(0).phase(), RUN_ACTIVE);
}

TEST(MetadataMerge, ButTheRunAtWorkIsNotStoppedForOneThatIsDone) {
  Line lost, line;
  lost.submit(/*generation=*/5);
  lost.end(RUN_DONE);
  const uint64_t at_work = line.submit();
  line = line.fork();
  line.repair_from(lost);
  EXPECT_EQ(line.status(0).run(), at_work);
  EXPECT_EQ(line.status(0).phase(), RUN_ACTIVE);
}

/// The two lines are the same whichever submission came first.
TEST(MetadataMerge, OfTwoSidesThatBothTakeRunsNeitherRunPassesForTheLatest) {
  Line other;
  other.submit();
  other.end(RUN_DONE);
  Line recovered = other.fork();
  const uint64_t own = recovered.submit(/*generation=*/1001);
  const uint64_t returning = other.submit();
  recovered.repair_from(other);
  EXPECT_EQ(recovered.latest(), std::nullopt);
  EXPECT_EQ(recovered.status(0).run(), own);
  EXPECT_THAT(latest_runs(recovered.metadata), ElementsAre(returning, own));

  Line rebuilt;
  rebuilt.repair_from(recovered);
  EXPECT_EQ(rebuilt.latest(), std::nullopt);
  for (const auto& [forgotten, left] : {std::pair(own, returning), {returning, own}}) {
    Line line = recovered;
    forget_run(line.metadata, forgotten);
    EXPECT_EQ(line.latest(), left);
  }
  recovered.resume(200);
  EXPECT_EQ(recovered.latest(), own);
  rebuilt.repair_from(recovered);
  EXPECT_EQ(rebuilt.latest(), own);
}

TEST(MetadataMerge, NorIfOneSideHasOnlyResumedARunOrHasForgottenItsEarlierOnes) {
  for (const bool forgets : {false, true}) {
    Line line;
    const uint64_t first = line.submit();
    line.end(RUN_DONE);
    Line other = line.fork();
    other.submit();
    if (forgets) forget_run(line.metadata, first);
    forgets ? static_cast<void>(line.submit()) : line.resume(200);
    other.repair_from(line);
    EXPECT_EQ(other.latest(), std::nullopt);
  }
}

TEST(MetadataMerge, MetadataThatWasOnlyLostOrStaleKnowsItsLatestRun) {
  Line line;
  std::vector<Line> earlier{Line()};
  for (int round = 0; round < 100; ++round) {
    if (chance()() % 2 == 0) line = line.fork();
    if (round == 0 || chance()() % 3 != 0) {
      line.submit();
    } else {
      const Metadata before = line.metadata;
      activate_run(line.metadata, before.runs(static_cast<int>(chance()() % before.runs_size())));
      count_changes(before, line.metadata);
    }
    line.end(RUN_DONE);
    if (line.metadata.runs_size() > 1 && chance()() % 4 == 0)
      forget_run(line.metadata,
                 line.metadata.runs(static_cast<int>(chance()() % line.metadata.runs_size())).id());
    earlier.push_back(line.fork());
  }
  for (Line& stale : earlier) {
    stale.repair_from(line);
    EXPECT_EQ(latest_runs(stale.metadata), latest_runs(line.metadata));
  }
}

TEST(MetadataMerge, ARunThatHasOnlySteppedOnFromStaleMetadataIsNoCandidateOnceItHasEnded) {
  Line line;
  line.submit();
  Line stale = line.fork();
  line.end(RUN_STOPPED);
  const uint64_t later = line.submit();
  stale.save(100);
  stale.end(RUN_DONE);
  stale.repair_from(line);
  EXPECT_EQ(stale.latest(), later);
}

TEST(MetadataMerge, AMarkThatIsCarriedOverIsNotTakenOffByASuccessorThatNeverSawIt) {
  Line successor;
  successor.submit();
  successor.end(RUN_DONE);
  const Line before = successor;
  Line paused = successor;
  paused.resume(200);
  paused.end(RUN_STOPPED);
  for (const uint64_t step : {10, 20, 30, 40}) successor.save(step);
  successor.submit();
  Line carried = paused.fork();
  count_on_new_timeline(before.metadata, carried.metadata);
  successor.repair_from(carried);
  EXPECT_EQ(successor.latest(), std::nullopt);
}

TEST(LatestRuns, NoOtherRunTakesThePlaceOfOneThatIsForgottenUnlessItIsTheOnlyOne) {
  Line line;
  std::vector<uint64_t> runs;
  for (int count = 0; count < 3; ++count) {
    runs.push_back(line.submit());
    line.end(RUN_DONE);
  }
  forget_run(line.metadata, runs[2]);
  EXPECT_THAT(latest_runs(line.metadata), ElementsAre(runs[0], runs[1]));
  forget_run(line.metadata, runs[1]);
  EXPECT_EQ(line.latest(), runs[0]);
}

}  // namespace
}  // namespace halo::metadata_line
