// Timelines of the metadata, and what becomes of a run when they meet.
#include "metadata_line.hpp"

namespace halo::metadata_line {
namespace {

TEST(IdSet, IsASetAndKeepsNeighboursAsOneRange) {
  IdSet ids;
  std::set<uint64_t> same;
  for (int round = 0; round < 2000; ++round) {
    const uint64_t id = chance()() % 40;
    const IdSet before = ids;
    if (chance()() % 3 == 0) {
      erase(ids, id);
      ASSERT_EQ(contains(ids, before), same.erase(id) == 0);
    } else {
      insert(ids, id);
      ASSERT_EQ(contains(before, ids), !same.insert(id).second);
    }
    for (uint64_t other = 0; other <= 40; ++other) ASSERT_EQ(contains(ids, other), same.contains(other));
    ASSERT_EQ(ids.ranges_size(),
              std::ranges::count_if(same, [&](uint64_t one) { return !same.contains(one + 1); }));
  }
}

TEST(Timelines, ShareNoRunIdAndNoEpoch) {
  Line common;
  common.submit();
  common.save(10);
  std::vector<Line> lines(100, common);
  for (size_t index = 1; index < lines.size(); ++index) lines[index] = common.fork();
  std::set<uint64_t> ids, epochs;
  for (Line& line : lines) {
    for (int run = 0; run < 10; ++run) {
      EXPECT_TRUE(ids.insert(line.submit()).second);
      line.save(10);
      EXPECT_TRUE(epochs.insert(line.metadata.epoch()).second);
    }
  }
}

TEST(Timelines, AStepOfAnotherHistoryBringsItsDigestThoughItsManifestIsLost) {
  Line stopped;
  stopped.submit();
  Line further = stopped.fork();
  stopped.save(10);
  stopped.commit([](RunMetadata& run) { run.mutable_last_saved()->set_digest("of 10"); });
  stopped.end(RUN_STOPPED);
  further.save(20);
  further.repair_from(stopped, [](const Manifest&) { return false; });
  EXPECT_THAT(latest_run(further.metadata).merged_digests(), ElementsAre(testing::Pair(10, "of 10")));
}

TEST(Timelines, ForgottenRunsAreListedForEverInLittleRoom) {
  Line line;
  const uint64_t first = line.submit();
  forget_run(line.metadata, first);
  for (int run = 0; run < 10'000; ++run) forget_run(line.metadata, line.submit());
  EXPECT_TRUE(contains(line.metadata.forgotten(), first));
  EXPECT_LT(line.metadata.ByteSizeLong(), 100);
}

TEST(Timelines, AnEpochThatMayHaveGoneOnElsewhereIsNotClosed) {
  Line line;
  line.submit();
  const auto launch = [](Line& on) {
    begin_epoch(on.metadata, {});
    open_epoch(on.metadata, latest_run(on.metadata));
    return on.metadata.epoch();
  };
  const uint64_t ended = launch(line), inherited = launch(line);
  Line stale = line.fork();
  const uint64_t own = launch(stale), running = launch(stale);
  const IdSet& closed = latest_run(stale.metadata).closed_epochs();
  EXPECT_TRUE(contains(closed, ended) && contains(closed, own));
  EXPECT_FALSE(contains(closed, inherited) || contains(closed, running));
}

TEST(Timelines, AnEditThatIsCarriedOverDoesNotPassForASuccessorsEdit) {
  Line successor;
  successor.submit();
  const Line before = successor;
  Line paused = successor;
  paused.end(RUN_STOPPED);
  successor.save(10);
  Line carried = paused.fork();
  count_on_new_timeline(before.metadata, carried.metadata);
  const RunMetadata &one = latest_run(carried.metadata), &other = latest_run(successor.metadata);
  EXPECT_FALSE(covers(one.versions(), other.versions()) || covers(other.versions(), one.versions()));
  EXPECT_FALSE(covers(other.versions(), one.commanded_at()));
}

TEST(MetadataMerge, AnOlderMetadataFileChangesNothing) {
  Line line;
  const uint64_t id = line.submit();
  line.save(10);
  line.end(RUN_STOPPED);
  const Line old = line;
  line.resume(100);
  line.save(20);
  line.repair_from(old);
  EXPECT_EQ(line.status(id).phase(), RUN_ACTIVE);
  EXPECT_THAT(line.status(id).kept_steps(), ElementsAre(20));
}

TEST(MetadataMerge, AForgottenRunStaysSoWhicheverSideForgotIt) {
  Line line;
  const uint64_t id = line.submit();
  Line stale = line.fork();
  stale.save(50);
  forget_run(line.metadata, id);
  const Line unaware = stale;
  stale.repair_from(line);
  EXPECT_TRUE(stale.metadata.runs().empty());
  line.repair_from(unaware);
  EXPECT_TRUE(line.metadata.runs().empty());
}

TEST(MetadataMerge, AnUploadThatStaleMetadataAbandonedWasARunAfterAll) {
  Line line, stale;
  const uint64_t id = line.submit();
  stale.metadata.add_uploads(id);
  abandon_upload(stale.metadata, id);
  stale.repair_from(line);
  EXPECT_EQ(stale.status(id).phase(), RUN_ACTIVE);
  EXPECT_FALSE(contains(stale.metadata.abandoned_uploads(), id));
}

TEST(MetadataMerge, ARunThatWentOnPastItsStopIsStoppedAndKeepsThatStep) {
  Line line;
  const uint64_t id = line.submit();
  line.save(10);
  Line stale = line.fork();
  line.save(17);
  line.end(RUN_STOPPED);
  stale.save(40);
  stale.repair_from(line);
  EXPECT_EQ(stale.status(id).phase(), RUN_STOPPED);
  EXPECT_THAT(stale.status(id).kept_steps(), ElementsAre(17, 40));
}

TEST(MetadataMerge, ARunThatWentOnPastALaterCommandsLastStepIsStopped) {
  for (const bool has_reached_it : {true, false}) {
    Line line;
    const uint64_t id = line.submit();
    line.save(10);
    Line stale = line.fork();
    line.resume(17);
    if (has_reached_it) {
      line.save(17);
      line.end(RUN_DONE);
    }
    stale.save(40);
    line.repair_from(stale);
    EXPECT_EQ(line.status(id).phase(), RUN_STOPPED);
    EXPECT_EQ(std::ranges::count(line.status(id).kept_steps(), 17), has_reached_it);
  }
}

TEST(MetadataMerge, TheFurtherHistoryIsTakenWithTheLaterResume) {
  Line line;
  const uint64_t id = line.submit();
  line.save(10);
  Line stale = line.fork();
  line.save(50);
  line.end(RUN_STOPPED);
  stale.resume(200);
  stale.save(20);
  stale.repair_from(line);
  EXPECT_EQ(stale.status(id).phase(), RUN_ACTIVE);
  EXPECT_EQ(stale.status(id).definition().steps(), 200);
  EXPECT_THAT(stale.status(id).kept_steps(), ElementsAre(50));
  EXPECT_TRUE(keeps(stale.status(id).definition(), 50));
}

TEST(MetadataMerge, AStopStandsAgainstALostResumeThatNeverSawIt) {
  for (const uint64_t lost_step : {20, 60}) {
    Line line;
    const uint64_t id = line.submit();
    line.save(10);
    Line stale = line.fork();
    line.end(RUN_STOPPED);
    line.resume(100);
    line.save(lost_step);
    stale.save(40);
    stale.end(RUN_STOPPED);
    stale.repair_from(line);
    EXPECT_EQ(stale.status(id).phase(), RUN_STOPPED);
    EXPECT_THAT(stale.status(id).kept_steps(), testing::Contains(40));
  }
}

TEST(MetadataMerge, ALostResumeUndoesTheStopThatItSaw) {
  Line line;
  const uint64_t id = line.submit();
  line.save(10);
  line.end(RUN_STOPPED);
  Line stale = line.fork();
  line.resume(100);
  stale.save(10);  // recomputed
  stale.repair_from(line);
  EXPECT_EQ(stale.status(id).phase(), RUN_ACTIVE);
}

TEST(MetadataMerge, ALostResumeExtendsARunThatIsDoneOnAFurtherHistory) {
  for (const RunPhase phase : {RUN_ACTIVE, RUN_STOPPED}) {
    for (const bool is_own : {false, true}) {
      Line line;
      const uint64_t id = line.submit();
      Line stale = line.fork();
      line.save(10);
      line.end(RUN_STOPPED);
      line.resume(200);
      if (phase == RUN_STOPPED) line.end(phase);
      stale.save(100);
      stale.end(RUN_DONE);
      Line& own = is_own ? line : stale;
      own.repair_from(is_own ? stale : line);
      EXPECT_EQ(own.status(id).phase(), phase);
      EXPECT_EQ(own.status(id).definition().steps(), 200);
      EXPECT_EQ(own.status(id).saved_step(), 100);
      EXPECT_TRUE(keeps(own.status(id).definition(), 100));
    }
  }
}

TEST(MetadataMerge, ButDoesNotPassTheModelsEnding) {
  Line line;
  const uint64_t id = line.submit();
  Line stale = line.fork();
  line.resume(200);
  stale.save(50);
  stale.commit([](RunMetadata& run) { end_at(*run.mutable_definition(), 50); });
  stale.end(RUN_DONE);
  stale.repair_from(line);
  EXPECT_EQ(stale.status(id).phase(), RUN_DONE);
  EXPECT_EQ(stale.status(id).definition().steps(), 50);
}

TEST(MetadataMerge, ALostStopBringsTheStepsOfTheResumeBeforeIt) {
  Line line;
  const uint64_t id = line.submit();
  Line stale = line.fork();
  line.resume(200);
  line.end(RUN_STOPPED);
  stale.save(40);
  stale.repair_from(line);
  EXPECT_EQ(stale.status(id).phase(), RUN_STOPPED);
  EXPECT_EQ(stale.status(id).definition().steps(), 200);
}

TEST(MetadataMerge, ALostResumeMakesARunTheLatestThatIsDoneOnAFurtherHistory) {
  Line line;
  const uint64_t id = line.submit();
  Line stale = line.fork();
  line.end(RUN_STOPPED);
  line.submit();
  line.end(RUN_DONE);
  const Metadata before = line.metadata;
  activate_run(line.metadata, *find_run(before, id));
  count_changes(before, line.metadata);
  stale.save(100);
  stale.end(RUN_DONE);
  stale.repair_from(line);
  EXPECT_EQ(stale.status(0).run(), id);
  EXPECT_EQ(stale.status(0).phase(), RUN_DONE);
}

TEST(MetadataMerge, TheResultsOfThreeHistoriesAreAllKept) {
  Line common;
  const uint64_t id = common.submit();
  std::vector<Line> lines;
  for (const uint64_t step : {48, 128, 228}) {
    lines.push_back(common.fork());
    lines.back().save(step);
    lines.back().end(RUN_DONE);
  }
  lines[1].repair_from(lines[0]);
  lines[1].repair_from(lines[2]);
  EXPECT_THAT(lines[1].status(id).kept_steps(), ElementsAre(48, 128, 228));
}

TEST(MetadataMerge, AResumeThatNeverSawTheModelsEndingDoesNotPassIt) {
  Line line;
  const uint64_t id = line.submit();
  line.save(10);
  Line stale = line.fork();
  line.save(50);
  line.commit([](RunMetadata& run) { end_at(*run.mutable_definition(), 50); });
  line.resume(50);  // as to make lost files again
  stale.resume(150);
  stale.resume(200);
  stale.repair_from(line);
  EXPECT_EQ(stale.status(id).definition().steps(), 50);
}

TEST(MetadataMerge, ASaveThatCanBeReadIsNotGivenUpForOneThatCannot) {
  for (const uint64_t own_step : {40, 50}) {
    Line line;
    line.submit();
    Line stale = line.fork();
    line.save(50);
    line.end(RUN_DONE);
    stale.save(own_step);
    const SaveId own = saves_of(latest_run(stale.metadata)).back();
    stale.repair_from(line, [&](const Manifest& save) { return save.id == own; });
    const RunMetadata& run = latest_run(stale.metadata);
    EXPECT_EQ(saves_of(run).back().step, 50);
    EXPECT_EQ(previous_save_of(run).value_or(saves_of(run).back()), own);
  }
}

TEST(MetadataMerge, ARecomputedSaveIsTakenBeforeItsReplicasHaveJoined) {
  for (const bool is_own : {false, true}) {
    Line line;
    line.submit();
    line.save(50);
    Line recomputed = line.fork();
    line.end(RUN_DONE);
    recomputed.save(50);
    const SaveId later = saves_of(latest_run(recomputed.metadata)).back();
    Line& own = is_own ? recomputed : line;
    own.repair_from(is_own ? line : recomputed, [](const Manifest&) { return false; });
    EXPECT_EQ(saves_of(latest_run(own.metadata)).back(), later);
  }
}

Line line_with_import() {
  Line line;
  line.submit();
  line.commit([](RunMetadata& run) { set_import(run, Manifest{{run.id()}}, {}); });
  return line;
}

/// Nothing can be read at the merge. Any of the saves may be the one whose replicas then join.
TEST(MetadataMerge, AShorterHistorysSavesAreKeptWhileTheRunCouldNotBeRecomputed) {
  for (const bool has_import : {false, true}) {
    Line line = line_with_import();
    Line shorter = line.fork();
    line.save(50);
    shorter.save(30);
    const SaveId previous = saves_of(latest_run(shorter.metadata)).at(0);
    shorter.save(40);
    shorter.commit([&](RunMetadata& run) { set_previous_save(run, previous); });
    line.repair_from(shorter, [&](const Manifest& state) { return has_import && state.id.step == 0; });
    std::vector<uint64_t> steps;
    for (const SaveId& save : saves_of(latest_run(line.metadata))) steps.push_back(save.step);
    const std::vector<uint64_t> all{30, 40, 50}, last{50};
    EXPECT_EQ(steps, has_import ? last : all);
  }
}

TEST(MetadataMerge, SoAreBothSavesOfOneStep) {
  Line line = line_with_import();
  Line other = line.fork();
  line.save(50);
  other.save(50);
  const std::set both{saves_of(latest_run(line.metadata)).at(0), saves_of(latest_run(other.metadata)).at(0)};
  line.repair_from(other, [](const Manifest&) { return false; });
  const RunMetadata& run = latest_run(line.metadata);
  EXPECT_THAT(all_saves_of(run), testing::IsSupersetOf(both));
}

TEST(MetadataMerge, AndThoseOfAThirdHistory) {
  const Line common = line_with_import();
  std::vector<Line> lines;
  std::set<SaveId> all;
  for (int history = 0; history < 3; ++history) {
    lines.emplace_back(common.fork()).save(50);
    all.insert(saves_of(latest_run(lines.back().metadata)).at(0));
  }
  lines[1].repair_from(lines[2], [](const Manifest&) { return false; });
  lines[0].repair_from(lines[1], [](const Manifest&) { return false; });
  const RunMetadata& run = latest_run(lines[0].metadata);
  std::vector listed = spares_of(run);
  listed.push_back(saves_of(run).at(0));
  EXPECT_THAT(listed, testing::UnorderedElementsAreArray(all));
}

TEST(MetadataFile, AnyDamageIsNoticed) {
  Line line;
  line.submit();
  const Bytes sound = encode_metadata_file(metadata_file_of_run(line.metadata, latest_run(line.metadata), 1));
  for (size_t at = 0; at < sound.size(); ++at) {
    Bytes flipped{ByteView(sound)};
    flipped[at] ^= std::byte{1};
    EXPECT_THROW(decode_metadata_file(flipped), Corrupt);
    EXPECT_THROW(decode_metadata_file(ByteView(sound).first(at)), Corrupt);
  }
}

}  // namespace
}  // namespace halo::metadata_line
