// Branches of the record, and what becomes of a run when they meet.
#include "cluster/record_merge.hpp"

#include <gmock/gmock.h>

#include <set>

#include "cluster/branch.hpp"
#include "cluster/coordinator/epochs/launcher.hpp"
#include "cluster/id_set.hpp"
#include "cluster/run_ids.hpp"
#include "keeper/protocol/record.hpp"
#include "model/files.hpp"

namespace halo {
namespace {

using testing::ElementsAre;

std::mt19937_64& chance() {
  static std::mt19937_64 random(1);
  return random;
}

/// A line of commits, as a coordinator makes them.
struct Line {
  Line() { begin_branch(record, chance()); }

  /// The line that a store begins from this one's present record.
  Line fork() const {
    Line stale = *this;
    begin_branch(stale.record, chance());
    return stale;
  }

  void commit(const std::function<void(RunRecord&)>& edit) {
    const Record before = record;
    edit(latest_run(record));
    count_changes(before, record);
  }

  uint64_t submit(uint64_t generation = 0) {
    const Record before = record;
    RunRecord run;
    run.set_id(reserve_run_id(record, chance()()));
    run.mutable_definition()->set_steps(100);
    RunFiles{.model = {blob_name({run.id()}, view_of("model"))}}.write_to(run);
    activate_run(record, run, generation);
    count_changes(before, record);
    return run.id();
  }

  void save(uint64_t step) {
    begin_epoch(record, {});
    commit([&](RunRecord& run) {
      run.clear_saves();
      run.add_saves(string_of(Manifest{{run.id(), step, record.epoch()}}.serialise()));
      run.mutable_last_saved()->set_step(step);
    });
  }

  void end(RunPhase phase) {
    commit([&](RunRecord& run) {
      run.set_phase(phase);
      if (phase == RUN_STOPPED) note_command(record, run);
    });
  }

  void resume(uint64_t steps) {
    commit([&](RunRecord& run) {
      run.mutable_definition()->set_steps(steps);
      activate_run(record, run);
    });
  }

  void repair_from(
      const Line& other, const IsReadable& is_readable = [](const Manifest&) { return true; }) {
    std::vector<Entry> entries{entry_of_forgotten(other.record, 1)};
    for (const RunRecord& run : other.record.runs())
      entries.push_back(decode_entry(encode_entry(entry_of_run(other.record, run, 1))));
    merge_entries(record, entries, is_readable, chance());
    for (const RunRecord& run : other.record.runs()) {
      const RunRecord* merged = find_run(record, run.id());
      EXPECT_TRUE(merged ? covers(merged->versions(), run.versions())
                         : contains(record.forgotten(), run.id()));
    }
  }

  RunStatus status(uint64_t id) const { return status_of(*find_run(record, id)); }

  /// The run that a command means if it names none, or nothing if it is refused.
  std::optional<uint64_t> latest() const {
    const RunRecord& last = *find_run(record);
    return last.rival() == 0 ? std::optional(last.id()) : std::nullopt;
  }

  Record record;
};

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

TEST(Branches, ShareNoRunIdAndNoEpoch) {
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
      EXPECT_TRUE(epochs.insert(line.record.epoch()).second);
    }
  }
}

TEST(Branches, ForgottenRunsAreListedForEverInLittleRoom) {
  Line line;
  const uint64_t first = line.submit();
  forget_run(line.record, first);
  for (int run = 0; run < 10'000; ++run) forget_run(line.record, line.submit());
  EXPECT_TRUE(contains(line.record.forgotten(), first));
  EXPECT_LT(line.record.ByteSizeLong(), 100);
}

TEST(Branches, AnEpochThatMayHaveGoneOnElsewhereIsNotClosed) {
  Line line;
  line.submit();
  const auto launch = [](Line& on) {
    begin_epoch(on.record, {});
    open_epoch(on.record, latest_run(on.record));
    return on.record.epoch();
  };
  const uint64_t ended = launch(line), inherited = launch(line);
  Line stale = line.fork();
  const uint64_t own = launch(stale), running = launch(stale);
  const IdSet& closed = latest_run(stale.record).closed_epochs();
  EXPECT_TRUE(contains(closed, ended) && contains(closed, own));
  EXPECT_FALSE(contains(closed, inherited) || contains(closed, running));
}

TEST(Branches, AnEditThatIsCarriedOverDoesNotPassForASuccessorsEdit) {
  Line successor;
  successor.submit();
  const Line before = successor;
  Line paused = successor;
  paused.end(RUN_STOPPED);
  successor.save(10);
  Line carried = paused.fork();
  count_on_new_branch(before.record, carried.record);
  const RunRecord &one = latest_run(carried.record), &other = latest_run(successor.record);
  EXPECT_FALSE(covers(one.versions(), other.versions()) || covers(other.versions(), one.versions()));
  EXPECT_FALSE(covers(other.versions(), one.commanded_at()));
}

TEST(RecordMerge, AnOlderEntryChangesNothing) {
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

TEST(RecordMerge, AForgottenRunStaysSoWhicheverSideForgotIt) {
  Line line;
  const uint64_t id = line.submit();
  Line stale = line.fork();
  stale.save(50);
  forget_run(line.record, id);
  const Line unaware = stale;
  stale.repair_from(line);
  EXPECT_TRUE(stale.record.runs().empty());
  line.repair_from(unaware);
  EXPECT_TRUE(line.record.runs().empty());
}

TEST(RecordMerge, AnUploadThatAStaleRecordAbandonedWasARunAfterAll) {
  Line line, stale;
  const uint64_t id = line.submit();
  stale.record.add_uploads(id);
  abandon_upload(stale.record, id);
  stale.repair_from(line);
  EXPECT_EQ(stale.status(id).phase(), RUN_ACTIVE);
  EXPECT_FALSE(contains(stale.record.abandoned_uploads(), id));
}

TEST(RecordMerge, ARunThatWentOnPastItsStopIsStoppedAndKeepsThatStep) {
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

TEST(RecordMerge, TheFurtherHistoryIsTakenWithTheLaterResume) {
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

TEST(RecordMerge, AStopStandsAgainstALostResumeThatNeverSawIt) {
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

TEST(RecordMerge, ALostResumeUndoesTheStopThatItSaw) {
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

TEST(RecordMerge, ALostResumeExtendsARunThatIsDoneOnAFurtherHistory) {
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

TEST(RecordMerge, ButDoesNotPassTheModelsEnding) {
  Line line;
  const uint64_t id = line.submit();
  Line stale = line.fork();
  line.resume(200);
  stale.save(50);
  stale.commit([](RunRecord& run) { end_at(*run.mutable_definition(), 50); });
  stale.end(RUN_DONE);
  stale.repair_from(line);
  EXPECT_EQ(stale.status(id).phase(), RUN_DONE);
  EXPECT_EQ(stale.status(id).definition().steps(), 50);
}

TEST(RecordMerge, ALostStopBringsTheStepsOfTheResumeBeforeIt) {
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

TEST(RecordMerge, ALostResumeMakesARunTheLatestThatIsDoneOnAFurtherHistory) {
  Line line;
  const uint64_t id = line.submit();
  Line stale = line.fork();
  line.end(RUN_STOPPED);
  line.submit();
  line.end(RUN_DONE);
  const Record before = line.record;
  activate_run(line.record, *find_run(before, id));
  count_changes(before, line.record);
  stale.save(100);
  stale.end(RUN_DONE);
  stale.repair_from(line);
  EXPECT_EQ(stale.status(0).run(), id);
  EXPECT_EQ(stale.status(0).phase(), RUN_DONE);
}

TEST(RecordMerge, TheResultsOfThreeHistoriesAreAllKept) {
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

TEST(RecordMerge, AResumeThatNeverSawTheModelsEndingDoesNotPassIt) {
  Line line;
  const uint64_t id = line.submit();
  line.save(10);
  Line stale = line.fork();
  line.save(50);
  line.commit([](RunRecord& run) { end_at(*run.mutable_definition(), 50); });
  line.resume(50);  // as to make lost files again
  stale.resume(150);
  stale.resume(200);
  stale.repair_from(line);
  EXPECT_EQ(stale.status(id).definition().steps(), 50);
}

TEST(RecordMerge, ASaveThatCanBeReadIsNotGivenUpForOneThatCannot) {
  for (const uint64_t own_step : {40, 50}) {
    Line line;
    line.submit();
    Line stale = line.fork();
    line.save(50);
    line.end(RUN_DONE);
    stale.save(own_step);
    const SaveId own = RunFiles::of(latest_run(stale.record)).saves.back().id;
    stale.repair_from(line, [&](const Manifest& save) { return save.id == own; });
    const RunFiles files = RunFiles::of(latest_run(stale.record));
    EXPECT_EQ(files.saves.back().id.step, 50);
    EXPECT_EQ(files.previous.value_or(files.saves.back()).id, own);
  }
}

TEST(RecordMerge, ARecomputedSaveIsTakenBeforeItsHoldersHaveJoined) {
  for (const bool is_own : {false, true}) {
    Line line;
    line.submit();
    line.save(50);
    Line recomputed = line.fork();
    line.end(RUN_DONE);
    recomputed.save(50);
    const SaveId later = RunFiles::of(latest_run(recomputed.record)).saves.back().id;
    Line& own = is_own ? recomputed : line;
    own.repair_from(is_own ? line : recomputed, [](const Manifest&) { return false; });
    EXPECT_EQ(RunFiles::of(latest_run(own.record)).saves.back().id, later);
  }
}

Line line_with_import() {
  Line line;
  line.submit();
  line.commit([](RunRecord& run) { run.set_imported(string_of(Manifest{{run.id()}}.serialise())); });
  return line;
}

/// Nothing can be read at the merge. Any of the saves may be the one whose holders then join.
TEST(RecordMerge, AShorterHistorysSavesAreKeptWhileTheRunCouldNotBeRecomputed) {
  for (const bool has_import : {false, true}) {
    Line line = line_with_import();
    Line shorter = line.fork();
    line.save(50);
    shorter.save(30);
    const std::string previous = latest_run(shorter.record).saves(0);
    shorter.save(40);
    shorter.commit([&](RunRecord& run) { run.set_previous_save(previous); });
    line.repair_from(shorter, [&](const Manifest& state) { return has_import && state.id.step == 0; });
    std::vector<uint64_t> steps;
    for (const Manifest& save : RunFiles::of(latest_run(line.record)).saves) steps.push_back(save.id.step);
    const std::vector<uint64_t> all{30, 40, 50}, last{50};
    EXPECT_EQ(steps, has_import ? last : all);
  }
}

TEST(RecordMerge, SoAreBothSavesOfOneStep) {
  Line line = line_with_import();
  Line other = line.fork();
  line.save(50);
  other.save(50);
  const std::set both{latest_run(line.record).saves(0), latest_run(other.record).saves(0)};
  line.repair_from(other, [](const Manifest&) { return false; });
  const RunRecord& run = latest_run(line.record);
  std::set listed{run.previous_save()};
  listed.insert(run.saves().begin(), run.saves().end());
  listed.insert(run.spare_saves().begin(), run.spare_saves().end());
  EXPECT_THAT(listed, testing::IsSupersetOf(both));
}

TEST(RecordMerge, AndThoseOfAThirdHistory) {
  const Line common = line_with_import();
  std::vector<Line> lines;
  std::set<std::string> all;
  for (int history = 0; history < 3; ++history) {
    lines.emplace_back(common.fork()).save(50);
    all.insert(latest_run(lines.back().record).saves(0));
  }
  lines[1].repair_from(lines[2], [](const Manifest&) { return false; });
  lines[0].repair_from(lines[1], [](const Manifest&) { return false; });
  const RunRecord& run = latest_run(lines[0].record);
  std::vector listed{run.saves(0)};
  listed.insert(listed.end(), run.spare_saves().begin(), run.spare_saves().end());
  EXPECT_THAT(listed, testing::UnorderedElementsAreArray(all));
}

TEST(RecordMerge, OfTwoActiveRunsTheOneThatAUserBeganLastGoesOn) {
  Line line;
  const uint64_t first = line.submit();
  const Line old = line;
  for (int run = 0; run < 3; ++run) {
    line.end(RUN_DONE);
    line.submit();
  }
  const uint64_t returning = latest_run(line.record).id();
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

/// The file is a witness's, from commit 1c83617. One run had been forgotten, and another had finished.
TEST(RecordMerge, ARecordFromBeforeEntriesGoesOnAndIsRepairedLikeAnyOther) {
  constexpr uint64_t forgotten = 1647444, finished = 2647852;
  const Bytes file = read_file(HALO_TESTS_DIR "/unit/cluster/keeper_state_before_entries");
  Line earlier;
  earlier.record = decode_record(keeping::decode_saved(file).record().anchor().value());
  Line upgraded = earlier.fork(), stale = earlier.fork();
  EXPECT_TRUE(contains(upgraded.record.forgotten(), forgotten));
  EXPECT_TRUE(upgraded.record.abandoned_uploads().ranges().empty());
  EXPECT_THAT(upgraded.status(finished).kept_steps(), ElementsAre(10, 20));

  upgraded.resume(100);
  upgraded.save(30);
  stale.repair_from(upgraded);
  EXPECT_THAT(stale.status(finished).kept_steps(), ElementsAre(30));
}

/// As 1c83617 commits: it counts nothing, and keeps what it does not know.
TEST(RecordMerge, ARunThatOnlyAnOlderRecordOfAnEarlierVersionListsDisplacesNoOther) {
  const auto record_of = [](uint64_t version, const Line& line) {
    Record record;
    record.set_version(version);
    *record.mutable_runs() = line.record.runs();
    for (RunRecord& run : *record.mutable_runs()) {
      run.clear_versions();
      run.clear_commanded_at();
      run.clear_activation();
      run.clear_activated_on();
    }
    return record;
  };
  for (const RunPhase phase : {RUN_ACTIVE, RUN_DONE}) {
    Line before, after;
    before.submit();
    before.end(RUN_DONE);
    const uint64_t forgotten = before.submit();
    const uint64_t latest = after.submit();
    after.end(phase);
    const Record stale = record_of(7, before), present = record_of(100, after);
    for (auto [record, other] : {std::pair(stale, present), std::pair(present, stale)}) {
      merge_entries(
          record, entries_never_written(other, 1), [](const Manifest&) { return true; }, chance());
      EXPECT_EQ(latest_run(record).id(), latest);
      EXPECT_EQ(latest_run(record).phase(), phase);
      EXPECT_EQ(find_run(record, forgotten)->phase(), RUN_STOPPED);
    }
  }
}

TEST(RecordMerge, WhatAnEarlierVersionDidAfterAnUpgradeWasUndoneIsNewerThanTheEntries) {
  Line line;
  const uint64_t forgotten = line.submit();
  line.save(10);
  const uint64_t extended = line.submit();
  line.save(10);
  Line later = line;
  later.save(20);
  const std::vector<Entry> entries{entry_of_run(line.record, *find_run(line.record, forgotten), 1),
                                   entry_of_run(line.record, *find_run(line.record, extended), 1)};
  Record record = later.record;
  *latest_run(record).mutable_versions() = latest_run(line.record).versions();
  record.mutable_runs()->erase(record.mutable_runs()->begin());
  record.add_lately_forgotten(forgotten);
  record.set_version(record.version() + 1);

  std::mt19937_64 random(1);
  merge_entries(
      record, entries, [](const Manifest&) { return true; }, random);
  ASSERT_EQ(record.runs_size(), 1);
  EXPECT_EQ(latest_run(record).last_saved().step(), 20);
  EXPECT_FALSE(covers(entries.back().head(), entry_of_run(record, latest_run(record), 1).head()));
}

TEST(RecordMerge, ARunStaysForgottenThatAnEarlierVersionNoLongerLists) {
  Line line;
  const uint64_t forgotten = line.submit();
  line.save(10);
  const uint64_t kept = line.submit();
  line.record.set_version(7);
  note_counted(line.record);
  const std::vector<Entry> entries{entry_of_run(line.record, *find_run(line.record, forgotten), 1)};
  Record record = line.record;
  record.mutable_runs()->erase(record.mutable_runs()->begin());
  record.set_version(record.version() + 1);

  merge_entries(
      record, entries, [](const Manifest&) { return true; }, chance());
  ASSERT_EQ(record.runs_size(), 1);
  EXPECT_EQ(latest_run(record).id(), kept);
}

/// Two records of 1c83617. Between them the active run was forgotten, and then 32 more.
class ForgottenBeforeAnUpgrade : public testing::Test {
 protected:
  ForgottenBeforeAnUpgrade() {
    stale.set_version(7);
    stale.set_epoch(2);
    add_run(stale, kept, RUN_DONE);
    add_run(stale, forgotten, RUN_ACTIVE);
    upgraded.record.Clear();
    upgraded.record.set_version(200);
    upgraded.record.set_epoch(40);
    add_run(upgraded.record, kept, RUN_DONE);
    for (uint64_t id = 100; id < 132; ++id) upgraded.record.add_lately_forgotten(id);
    upgraded = upgraded.fork();
  }

  static void add_run(Record& record, uint64_t id, RunPhase phase) {
    RunRecord& run = *record.add_runs();
    run.set_id(id);
    run.set_phase(phase);
    RunFiles{.model = {blob_name({id}, view_of("model"))}}.write_to(run);
  }

  static void merge(Line& line, const std::vector<Entry>& entries) {
    merge_entries(
        line.record, entries, [](const Manifest&) { return true; }, chance());
  }

  /// As when the former witness's record has won.
  Line gone_back() const {
    Line line;
    line.record = stale;
    return line.fork();
  }

  static constexpr uint64_t kept = 1, forgotten = 2;
  Record stale;
  Line upgraded;
};

TEST_F(ForgottenBeforeAnUpgrade, ARunDoesNotReturnToARecordThatIsRebuilt) {
  forget_run(upgraded.record, kept);
  std::vector<Entry> entries = entries_never_written(stale, 1);
  entries.push_back(entry_of_forgotten(upgraded.record, 1));
  Line rebuilt;
  merge(rebuilt, entries);
  EXPECT_TRUE(rebuilt.record.runs().empty());
  EXPECT_FALSE(contains(rebuilt.record.forgotten(), forgotten)) << "that would delete files";
}

TEST_F(ForgottenBeforeAnUpgrade, ARunThatWasKeptReturnsEvenIfOnlyItsOldEntryIsLeft) {
  Line rebuilt;
  merge(rebuilt, {entry_of_forgotten(upgraded.record, 1)});
  merge(rebuilt, entries_never_written(stale, 1));
  ASSERT_EQ(rebuilt.record.runs_size(), 1);
  EXPECT_EQ(latest_run(rebuilt.record).id(), kept);
}

TEST_F(ForgottenBeforeAnUpgrade, TheNewerListCountsInWhateverOrderTheyCome) {
  for (uint64_t id = 50; id < 82; ++id) stale.add_lately_forgotten(id);
  const Entry older = entries_never_written(stale, 1).front(), newer = entry_of_forgotten(upgraded.record, 1);
  for (const std::vector<Entry>& lists : {std::vector{older, newer}, std::vector{newer, older}}) {
    Line rebuilt;
    for (const Entry& list : lists) merge(rebuilt, {list});
    for (const Entry& list : lists)
      EXPECT_TRUE(covers(entry_of_forgotten(rebuilt.record, 1).head(), list.head()));
    merge(rebuilt, entries_never_written(stale, 1));
    EXPECT_EQ(find_run(rebuilt.record, forgotten), nullptr);
  }
}

TEST_F(ForgottenBeforeAnUpgrade, ARunThatHasGoneOnFromTheOldRecordIsStoppedAndKeepsItsStep) {
  forget_run(upgraded.record, kept);
  const uint64_t latest = upgraded.submit();
  upgraded.end(RUN_DONE);
  Line line = gone_back();
  line.save(10);
  line.repair_from(upgraded);
  EXPECT_EQ(latest_run(line.record).id(), latest);
  EXPECT_EQ(line.status(forgotten).phase(), RUN_STOPPED);
  EXPECT_THAT(line.status(forgotten).kept_steps(), ElementsAre(10));
}

TEST_F(ForgottenBeforeAnUpgrade, ButNotOneThatAUserHasResumed) {
  Line line = gone_back();
  line.resume(100);
  line.repair_from(upgraded);
  EXPECT_EQ(latest_run(line.record).id(), forgotten);
  EXPECT_EQ(latest_run(line.record).phase(), RUN_ACTIVE);
}

/// Expected to fail: see U1 in the README's known issues.
TEST_F(ForgottenBeforeAnUpgrade, NorDoesItStayInARecordThatHasGoneBack) {
  Line line = gone_back();
  line.repair_from(upgraded);
  if (find_run(line.record, forgotten)) GTEST_SKIP() << "U1: the forgotten run is listed";
  ADD_FAILURE() << "this part of U1 no longer shows: take the skip off";
}

/// The entries of 227b633 say nothing of the upgrade. Expected to fail: see U1 in the README's known issues.
TEST_F(ForgottenBeforeAnUpgrade, NorDoesItReturnToARecordThatIsRebuiltFromEntriesOf227b633) {
  Entry list = entry_of_forgotten(upgraded.record, 1);
  list.mutable_head()->clear_earlier_version();
  list.mutable_head()->clear_earlier_epoch();
  list.mutable_head()->clear_earlier_runs();
  Line rebuilt;
  merge(rebuilt, {list, entry_of_run(upgraded.record, latest_run(upgraded.record), 1)});
  ASSERT_EQ(rebuilt.latest(), kept);
  merge(rebuilt, entries_never_written(stale, 1));
  if (find_run(rebuilt.record, forgotten)) GTEST_SKIP() << "U1: the forgotten run is listed";
  ADD_FAILURE() << "this part of U1 no longer shows: take the skip off";
}

TEST_F(ForgottenBeforeAnUpgrade, OfTwoRunsThatHaveBothGoneOnThatOfTheOlderRecordIsStopped) {
  Line user;
  user.record.Clear();
  user.record.set_version(200);
  add_run(user.record, 3, RUN_ACTIVE);
  for (uint64_t id = 100; id < 132; ++id) user.record.add_lately_forgotten(id);
  user = user.fork();
  user.save(10);
  Line line = gone_back();
  line.save(10);
  line.repair_from(user);
  EXPECT_EQ(line.status(3).phase(), RUN_ACTIVE);
  EXPECT_EQ(line.status(forgotten).phase(), RUN_STOPPED);
}

/// After a `recover` under 1c83617, the record that goes on may have a lower version than the one it left.
class RecoveredBeforeAnUpgrade : public ForgottenBeforeAnUpgrade {
 protected:
  RecoveredBeforeAnUpgrade() {
    left.set_version(300);
    for (uint64_t id = 100; id < 132; ++id) left.add_lately_forgotten(id);
    for (uint64_t id = 10; id < 15; ++id) add_run(left, id, RUN_DONE);
  }

  static Line recovered(int forgotten_runs, RunPhase last_phase) {
    Line line;
    line.record.Clear();
    line.record.set_version(200);
    for (int id = 100; id < 100 + forgotten_runs; ++id) line.record.add_lately_forgotten(id);
    add_run(line.record, first, RUN_DONE);
    add_run(line.record, last, last_phase);
    return line.fork();
  }

  static constexpr uint64_t first = 20, last = 21;
  Record left;
};

TEST_F(RecoveredBeforeAnUpgrade, TheRunAtWorkGoesOnWhenTheOtherMachinesReturn) {
  for (const int forgotten_runs : {0, 32}) {
    Line line = recovered(forgotten_runs, RUN_ACTIVE), rebuilt;
    line.save(10);
    merge(rebuilt, entries_never_written(left, 1));
    merge(rebuilt, {entry_of_run(line.record, latest_run(line.record), 1)});  // before its record's list
    merge(line, entries_never_written(left, 1));
    for (const Line& repaired : {line, rebuilt}) {
      EXPECT_EQ(repaired.status(0).run(), last);
      EXPECT_EQ(repaired.status(0).phase(), RUN_ACTIVE);
    }
  }
}

TEST_F(RecoveredBeforeAnUpgrade, AlsoIfTheirRunHasSteppedAndFewRunsWereForgotten) {
  Line other;
  other.record.Clear();
  other.record.set_version(300);
  add_run(other.record, 10, RUN_ACTIVE);
  other = other.fork();
  other.save(10);
  Line line = recovered(0, RUN_ACTIVE);
  line.save(10);
  line.repair_from(other);
  EXPECT_EQ(line.status(0).run(), last);
  EXPECT_EQ(line.status(0).phase(), RUN_ACTIVE);
}

TEST_F(RecoveredBeforeAnUpgrade, NoRunIsLostWithTheRecord) {
  for (const int forgotten_runs : {0, 32}) {
    const Line line = recovered(forgotten_runs, RUN_DONE);
    Line other;
    other.record = left;
    other = other.fork();
    EXPECT_FALSE(
        covers(entry_of_forgotten(other.record, 1).head(), entry_of_forgotten(line.record, 1).head()));
    other.repair_from(line);
    Line rebuilt;
    rebuilt.repair_from(other);
    EXPECT_NE(find_run(rebuilt.record, first), nullptr);
    EXPECT_NE(find_run(rebuilt.record, last), nullptr);
  }
}

TEST_F(RecoveredBeforeAnUpgrade, NoRunOfTheOtherMachinesPassesForTheLatest) {
  for (const int forgotten_runs : {0, 32}) {
    Line line = recovered(forgotten_runs, RUN_DONE);
    merge(line, entries_never_written(left, 1));
    EXPECT_EQ(line.latest(), std::nullopt);
    EXPECT_EQ(latest_run(line.record).rival(), last);
    const uint64_t next = line.submit();
    line.repair_from(Line());
    EXPECT_EQ(line.latest(), next);
  }
}

/// The machines that were left are upgraded first, by a version that notes no `earlier_version`.
/// Expected to fail: see U1 in the README's known issues.
TEST_F(RecoveredBeforeAnUpgrade, NorDoesOneIfTheUpgradeNotedNothing) {
  Record went_on;
  went_on.set_version(200);
  add_run(went_on, last, RUN_DONE);
  Line line;
  line.record = left;
  line = line.fork();
  line.record.clear_earlier_version();
  merge(line, entries_never_written(went_on, 1));
  ASSERT_NE(find_run(line.record, last), nullptr);
  if (line.latest().value_or(last) != last) GTEST_SKIP() << "U1: an earlier run passes for the latest";
  ADD_FAILURE() << "this part of U1 no longer shows: take the skip off";
}

TEST_F(ForgottenBeforeAnUpgrade, ARunThatHasReturnedAndSteppedDoesNotPassForTheLatest) {
  Line line = gone_back();
  line.save(10);
  line.repair_from(upgraded);
  EXPECT_EQ(line.latest(), std::nullopt);
  forget_run(line.record, forgotten);
  EXPECT_EQ(line.latest(), kept);
}

TEST_F(ForgottenBeforeAnUpgrade, AFormerWitnessCastsNoDoubtOnTheLatestRun) {
  for (const bool has_noted_upgrade : {true, false}) {
    Line line = upgraded;
    if (!has_noted_upgrade) line.record.clear_earlier_version();
    merge(line, entries_never_written(stale, 1));
    EXPECT_EQ(line.latest(), kept);
  }
}

/// A record that is rebuilt counts its versions from 1 again.
TEST_F(ForgottenBeforeAnUpgrade, ARunThatIsBegunWhileTheUpgradeOfARebuiltRecordIsUndoneStaysTheLatest) {
  Line line;
  line.repair_from(upgraded);
  line.record.set_version(3);
  note_counted(line.record);
  add_run(line.record, 3, RUN_DONE);
  line.record.set_version(9);
  Line rebuilt;
  rebuilt.repair_from(line.fork());
  EXPECT_EQ(rebuilt.status(0).run(), 3);
}

TEST(RecordMerge, AnActiveRunThatReturnsDoesNotDisplaceALaterOneThatIsDone) {
  for (const bool has_restarted : {false, true}) {
    Line lost, line;
    const uint64_t earlier = lost.submit();
    lost.save(10);
    const uint64_t later = line.submit(/*generation=*/1001);
    line.end(RUN_DONE);
    if (has_restarted) line = line.fork();
    line.repair_from(lost);
    EXPECT_EQ(line.latest(), std::nullopt);
    // After a restart the records are as in the next test, where the active run must go on.
    if (has_restarted) continue;
    EXPECT_EQ(line.status(0).run(), later);
    EXPECT_EQ(line.status(earlier).phase(), RUN_STOPPED);
    EXPECT_THAT(line.status(earlier).kept_steps(), ElementsAre(10));
  }
}

TEST(RecordMerge, NorIsItStoppedForAnEarlierOneOfARecoveredSide) {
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

TEST(RecordMerge, ButTheRunAtWorkIsNotStoppedForOneThatIsDone) {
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
TEST(RecordMerge, OfTwoSidesThatBothTakeRunsNeitherRunPassesForTheLatest) {
  Line other;
  other.submit();
  other.end(RUN_DONE);
  Line recovered = other.fork();
  const uint64_t own = recovered.submit(/*generation=*/1001);
  const uint64_t returning = other.submit();
  recovered.repair_from(other);
  EXPECT_EQ(recovered.latest(), std::nullopt);
  EXPECT_EQ(recovered.status(0).run(), own);
  EXPECT_EQ(latest_run(recovered.record).rival(), returning);

  Line rebuilt;
  rebuilt.repair_from(recovered);
  EXPECT_EQ(rebuilt.latest(), std::nullopt);
  for (const auto& [forgotten, left] : {std::pair(own, returning), {returning, own}}) {
    Line line = recovered;
    forget_run(line.record, forgotten);
    EXPECT_EQ(line.latest(), left);
  }
  recovered.resume(200);
  EXPECT_EQ(recovered.latest(), own);
  rebuilt.repair_from(recovered);
  EXPECT_EQ(rebuilt.latest(), own);
}

/// As 227b633 would have left it, after the restart for an upgrade.
Line without_turns(Line line) {
  line.record.clear_turns();
  for (RunRecord& run : *line.record.mutable_runs()) {
    run.clear_turn();
    run.clear_earlier_turns();
  }
  return line.fork();
}

TEST(RecordMerge, NorIfAVersionThatNotedNoTurnsGaveTwoRunsTheSameActivation) {
  for (const int more : {0, 1, 2}) {
    Line other;
    other.submit();
    other.end(RUN_DONE);
    Line recovered = other.fork();
    for (int run = 0; run <= more; ++run) {
      recovered.submit();
      recovered.end(RUN_DONE);
    }
    const uint64_t later = other.submit();
    other.end(RUN_DONE);
    for (const auto& [own, returning] : {std::pair(recovered, other), {other, recovered}}) {
      Line line = without_turns(own);
      line.repair_from(without_turns(returning));
      EXPECT_EQ(line.latest(), std::nullopt);
      Line forgetful = line;
      forget_run(forgetful.record, later);
      EXPECT_EQ(forgetful.latest(), recovered.latest());
      const uint64_t next = line.submit();
      Line rebuilt;
      rebuilt.repair_from(line);
      EXPECT_EQ(rebuilt.latest(), next);
    }
  }
}

TEST(RecordMerge, ALostOrStaleRecordOfSuchAVersionKnowsItsLatestRun) {
  Line line;
  std::mt19937_64 random(1);
  std::vector<Line> earlier{Line()};
  for (int round = 0; round < 100; ++round) {
    line = without_turns(line);
    line.record.runs().empty() || random() % 3 != 0 ? static_cast<void>(line.submit()) : line.resume(200);
    line.end(RUN_DONE);
    earlier.push_back(without_turns(line));
    if (round < 99 && random() % 3 == 0) forget_run(line.record, latest_run(line.record).id());
  }
  for (Line& stale : earlier) {
    stale.repair_from(without_turns(line));
    EXPECT_EQ(stale.latest(), line.latest().value());
  }
}

/// Expected to fail: see W36 in the README's known issues.
TEST(RecordMerge, NorIfAVersionThatNotedNoTurnsTookThem) {
  Line other;
  other.submit();
  other.end(RUN_DONE);
  Line recovered = other.fork();
  const uint64_t earlier = recovered.submit(/*generation=*/1001);
  other.submit();
  for (Record* record : {&recovered.record, &other.record}) {
    record->clear_turns();
    for (RunRecord& run : *record->mutable_runs()) {
      run.clear_turn();
      run.clear_earlier_turns();
    }
  }
  recovered.repair_from(other);
  if (recovered.latest() == earlier) GTEST_SKIP() << "W36: the earlier run passes for the latest";
  ADD_FAILURE() << "this part of W36 no longer shows: take the skip off";
}

/// Expected to fail: see W36 in the README's known issues.
TEST(RecordMerge, ARunThatWasBegunWhileAnUpgradeWasUndoneIsTheLatestOfARebuiltRecord) {
  Line line;
  line.submit();
  line.end(RUN_DONE);
  line = line.fork();
  line.submit();
  latest_run(line.record).clear_turn();
  latest_run(line.record).clear_earlier_turns();
  Line rebuilt;
  rebuilt.repair_from(line.fork());
  if (!rebuilt.latest()) GTEST_SKIP() << "W36: commands must name their run, although nothing was split";
  ADD_FAILURE() << "this part of W36 no longer shows: take the skip off";
}

TEST(RecordMerge, NorIfOneSideHasOnlyResumedARunOrHasForgottenItsEarlierOnes) {
  for (const bool forgets : {false, true}) {
    Line line;
    const uint64_t first = line.submit();
    line.end(RUN_DONE);
    Line other = line.fork();
    other.submit();
    if (forgets) forget_run(line.record, first);
    forgets ? static_cast<void>(line.submit()) : line.resume(200);
    other.repair_from(line);
    EXPECT_EQ(other.latest(), std::nullopt);
  }
}

TEST(RecordMerge, ARecordThatWasOnlyLostOrStaleKnowsItsLatestRun) {
  Line line;
  std::vector<Line> earlier{Line()};
  for (int round = 0; round < 100; ++round) {
    if (chance()() % 2 == 0) line = line.fork();
    if (round == 0 || chance()() % 3 != 0) {
      line.submit();
    } else {
      const Record before = line.record;
      activate_run(line.record, before.runs(static_cast<int>(chance()() % before.runs_size())));
      count_changes(before, line.record);
    }
    line.end(RUN_DONE);
    if (line.record.runs_size() > 1 && chance()() % 4 == 0)
      forget_run(line.record, line.record.runs(static_cast<int>(chance()() % line.record.runs_size())).id());
    earlier.push_back(line.fork());
  }
  for (Line& stale : earlier) {
    stale.repair_from(line);
    EXPECT_EQ(stale.latest(), line.latest().value());
  }
  EXPECT_LE(latest_run(line.record).earlier_turns().changes_size(), 17);
}

TEST(RecordMerge, ARunThatWasForgottenBeforeAnUpgradeDisplacesNoRunThatWasBegunAfterIt) {
  Line before, after;
  before.submit();
  before.end(RUN_DONE);
  before.submit();
  Record stale;
  stale.set_version(7);
  *stale.mutable_runs() = before.record.runs();
  for (RunRecord& run : *stale.mutable_runs()) {
    run.clear_versions();
    run.clear_commanded_at();
    run.clear_activation();
    run.clear_activated_on();
  }
  const uint64_t latest = after.submit();
  Record record = after.fork().record;  // as it is rebuilt from the later run's entry
  merge_entries(
      record, entries_never_written(stale, 1), [](const Manifest&) { return true; }, chance());
  EXPECT_EQ(latest_run(record).id(), latest);
  EXPECT_EQ(latest_run(record).phase(), RUN_ACTIVE);
}

TEST(Entry, AnyDamageIsNoticed) {
  Line line;
  line.submit();
  const Bytes sound = encode_entry(entry_of_run(line.record, latest_run(line.record), 1));
  for (size_t at = 0; at < sound.size(); ++at) {
    Bytes flipped{ByteView(sound)};
    flipped[at] ^= std::byte{1};
    EXPECT_THROW(decode_entry(flipped), Corrupt);
    EXPECT_THROW(decode_entry(ByteView(sound).first(at)), Corrupt);
  }
}

}  // namespace
}  // namespace halo
