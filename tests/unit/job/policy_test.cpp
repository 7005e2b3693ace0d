#include <gmock/gmock.h>

#include "unit/job/simulated_job.hpp"

namespace halo::job {
namespace {

using testing::HasSubstr;

struct JobWithARun : testing::Test {
  JobWithARun() { job.submit_own(1000); }

  void reach(uint64_t step) {
    ASSERT_TRUE(job.advance_until([&] { return job.runs[job.own_run].saved >= step; }));
  }
  void await_fallback() {
    ASSERT_TRUE(job.advance_until([&] { return job.fallbacks == 1; }));
  }

  SimulatedJob job{1, {.period = 1h, .patience = 80s}};
  SimulatedJob::Folder& folder = job.folders[own_series];
};

TEST_F(JobWithARun, LeavesOnlyTheKeptStepsAndTheLast) {
  EXPECT_EQ(job.finish(), "");
  EXPECT_EQ(folder.latest, 1000);
  EXPECT_EQ(folder.archives.size(), 1000 / SimulatedJob::keep_every + 1);
}

TEST_F(JobWithARun, KeepsTheDataWhileMachinesThatItCannotReachMayHaveLaterSteps) {
  reach(60);
  job.runs[job.own_run].is_cut_off = true;
  await_fallback();
  job.policy.cut_short();
  EXPECT_THAT(job.finish(), HasSubstr("machines that do not answer"));
}

TEST_F(JobWithARun, ArchivesTheStepItHasReachedOnceMostTasksAreSignalled) {
  reach(100);
  for (const char* machine : {"near", "far"}) job.policy.note_signal(machine, job.now);
  job.advance();
  EXPECT_TRUE(job.policy.has_notice() && job.policy.is_ending());
  EXPECT_EQ(job.finish(), "");
  EXPECT_EQ(folder.latest, job.runs[1].step);
  EXPECT_LT(folder.latest, 120);
}

TEST_F(JobWithARun, GoesOnWhileOneMachineAfterAnotherIsSignalled) {
  reach(100);
  job.policy.note_signal("near", job.now);
  reach(300);
  job.policy.note_signal("far", job.now);
  EXPECT_EQ(job.finish(), "");
  EXPECT_EQ(folder.latest, 1000);
}

TEST_F(JobWithARun, CountsSignalsAmongTheMachinesThatAreLeft) {
  reach(60);
  job.runs[job.own_run].is_cut_off = true;
  await_fallback();
  job.policy.note_signal("far", job.now);
  job.advance();
  EXPECT_FALSE(job.policy.is_ending());
  job.policy.note_signal("near", job.now);
  job.advance();
  EXPECT_TRUE(job.policy.is_ending());
}

TEST(JobThatHasSeenNoMachine, TakesNoSignalToOneOfThemForANotice) {
  Policy policy({.machines = 3});
  policy.note_signal("one", 1s);
  policy.decide(1s);
  EXPECT_FALSE(policy.is_ending());
  policy.note_signal("two", 2s);
  policy.decide(2s);
  EXPECT_TRUE(policy.is_ending());
}

TEST_F(JobWithARun, ArchivesAReplacedRunThatReturns) {
  reach(60);
  job.runs[1].is_cut_off = true;
  await_fallback();
  job.runs[1].is_cut_off = job.runs[1].is_active = false;
  job.policy.cut_short();
  EXPECT_EQ(job.finish(), "");
  EXPECT_EQ(folder.latest, job.runs[1].saved);
}

TEST_F(JobWithARun, GivesUpKeptStepsThatNoMachineHas) {
  reach(60);
  job.is_folder_full = true;
  reach(200);
  job.runs.clear();
  await_fallback();
  job.is_folder_full = false;
  job.policy.cut_short();
  EXPECT_EQ(job.finish(), "");
  EXPECT_LT(folder.latest, SimulatedJob::keep_every);
}

TEST_F(JobWithARun, ArchivesTheFirstSaveAfterAFallback) {
  reach(40);
  job.runs.clear();
  await_fallback();
  const std::optional<uint64_t> before = folder.latest;
  reach(60);
  EXPECT_GT(folder.latest, before);
}

TEST_F(JobWithARun, FallsBackEvenAfterItsLastStep) {
  reach(1000);
  job.runs[1].lost = {1000};
  EXPECT_EQ(job.finish(), "");
  EXPECT_EQ(job.fallbacks, 1);
  EXPECT_EQ(folder.latest, 1000);
}

TEST_F(JobWithARun, HoldsNoFailureOfALostRunAgainstTheNext) {
  job.is_folder_full = true;
  reach(130);
  job.runs.clear();
  await_fallback();
  reach(130);
  job.is_folder_full = false;
  EXPECT_EQ(job.finish(), "");
  EXPECT_EQ(folder.latest, 1000);
}

TEST_F(JobWithARun, ArchivesAndEndsIfTooFewMachinesAreLeft) {
  reach(100);
  job.lacks_machines = true;
  EXPECT_EQ(job.finish(), "");
  EXPECT_THAT(job.policy.trouble(), HasSubstr("too few machines"));
  EXPECT_EQ(folder.latest, 100);
}

TEST_F(JobWithARun, EndsThoughEveryArchiveHangs) {
  reach(100);
  job.hanging_tasks = 1000;
  job.policy.cut_short();
  EXPECT_THAT(job.finish(), HasSubstr(hung_text));
}

TEST_F(JobWithARun, NeverGivesUpAnArchiveThatGrows) {
  job.time_to_write = 20min;
  reach(20);
  job.policy.cut_short();
  EXPECT_EQ(job.finish(), "");
  EXPECT_LT(job.now, 22min);
}

TEST_F(JobWithARun, TakesAnArchiveThatOnlySeemedToHang) {
  reach(40);
  job.time_to_write = 25s;
  job.shows_progress = false;
  job.policy.cut_short();
  EXPECT_TRUE(job.advance_until([&] { return folder.latest > 40; }, 40s));
  EXPECT_EQ(job.finish(), "");
}

TEST_F(JobWithARun, EndsIfEveryArchiveIsDamaged) {
  job.spoilt_writes = 1000;
  EXPECT_THAT(job.finish(), HasSubstr("damaged"));
  EXPECT_GT(job.spoilt_writes, 990);
}

TEST_F(JobWithARun, FailsIfAKeptStepIsDamagedThatTheNodesHaveLost) {
  reach(200);
  job.runs.clear();
  await_fallback();
  folder.archives.at(SimulatedJob::keep_every).is_sound = false;
  EXPECT_THAT(job.finish(), HasSubstr("kept step 70"));
  EXPECT_LT(folder.latest, SimulatedJob::keep_every);
}

TEST_F(JobWithARun, WaitsForAClusterThatRecomputesAKeptStep) {
  job.runs[1].lost = {SimulatedJob::keep_every};
  job.is_mending = true;
  reach(900);
  job.runs[1].lost.clear();
  job.is_mending = false;
  EXPECT_EQ(job.finish(), "");
  EXPECT_EQ(job.fallbacks, 0);
}

TEST_F(JobWithARun, BlamesNotItsFolderForAFirstArchiveThatTheNodesCannotGive) {
  for (uint64_t step = 0; step <= 400; step += SimulatedJob::save_every) job.runs[1].lost.insert(step);
  job.is_mending = true;
  reach(400);
  job.runs[1].lost.clear();
  job.is_mending = false;
  EXPECT_EQ(job.finish(), "");
  EXPECT_EQ(job.policy.trouble(), "");
  EXPECT_EQ(folder.latest, 1000);
}

TEST_F(JobWithARun, EndsIfItsFolderTakesNoFirstArchive) {
  job.is_folder_full = true;
  EXPECT_THAT(job.finish(), HasSubstr("no room"));
  EXPECT_THAT(job.policy.trouble(), HasSubstr("cannot write any archive"));
  EXPECT_LT(job.runs[1].saved, 400);
}

TEST_F(JobWithARun, LetsLatestPassNoKeptStepThatIsYetToBeReadBack) {
  ASSERT_TRUE(job.advance_until([&] { return folder.latest == 10; }));
  job.is_folder_full = true;
  reach(100);
  job.policy.cut_short();
  job.is_folder_full = false;
  job.time_to_check = 1min;
  EXPECT_FALSE(job.advance_until([&] { return folder.latest > 70 && !folder.archives.at(70).was_read; }));
  EXPECT_GE(folder.latest, 100);
}

TEST_F(JobWithARun, DeletesAPeriodicArchiveOnlyIfTheLastThenFits) {
  reach(40);
  job.is_folder_full = true;
  job.policy.cut_short();
  EXPECT_FALSE(job.advance_until([&] { return !folder.archives.contains(10); }, 30s));
  job.is_folder_full = false;
  job.is_crowded = true;
  EXPECT_EQ(job.finish(), "");
}

TEST_F(JobWithARun, DeletesNoKeptStepForTheLast) {
  job.is_crowded = true;
  EXPECT_THAT(job.finish(), HasSubstr("no room"));
}

TEST_F(JobWithARun, WritesSparesOfWhatItsFolderRefusesAndKeepsTheData) {
  reach(900);
  job.is_folder_full = true;
  EXPECT_THAT(job.finish(), HasSubstr("no room"));
  EXPECT_THAT(folder.spares, testing::ElementsAre(910, 980, 1000));
}

TEST_F(JobWithARun, FreesDisksThatAreFullOfArchivedSteps) {
  job.room_for_kept_steps = 4;
  job.time_to_write = 20s;
  EXPECT_EQ(job.finish(), "");
  EXPECT_EQ(job.fallbacks, 3);
  EXPECT_EQ(folder.latest, 1000);
}

TEST_F(JobWithARun, FreesNoDiskWhileItsFolderIsFull) {
  job.room_for_kept_steps = 4;
  reach(100);
  job.is_folder_full = true;
  EXPECT_FALSE(job.advance_until([&] { return job.fallbacks != 0; }, 10min));
}

struct JobWithALostRunOfAClient : testing::Test {
  JobWithALostRunOfAClient() {
    SimulatedJob::Run& run = job.runs[job.submit({.last_step = 1000})];
    job.advance_until([&] { return run.saved == 100; });
    run.lost = {70, 100};
    run.lacks_state = true;
  }

  SimulatedJob job{1, {.period = 1h, .patience = 80s}};
};

TEST_F(JobWithALostRunOfAClient, GoesOnFromItsArchive) {
  EXPECT_TRUE(job.advance_until([&] { return job.folders[2].latest == 1000; }));
  job.policy.cut_short();
  EXPECT_EQ(job.finish(), "");
  EXPECT_EQ(job.fallbacks, 1);
}

TEST_F(JobWithALostRunOfAClient, GoesOnAfterTheLossOfEveryDisk) {
  job.runs.clear();
  job.is_silent = true;
  EXPECT_TRUE(job.advance_until([&] { return job.folders[2].latest == 1000; }));
}

TEST_F(JobWithALostRunOfAClient, LeavesItIfTheClientHasForgottenIt) {
  job.runs.clear();
  EXPECT_FALSE(job.advance_until([&] { return job.fallbacks != 0; }, 10min));
}

TEST_F(JobWithALostRunOfAClient, KeepsTheDataUntilTheSuccessorHasPassedIt) {
  ASSERT_TRUE(job.advance_until([&] { return job.fallbacks == 1; }));
  job.policy.cut_short();
  EXPECT_THAT(job.finish(), HasSubstr("step 100 of run 1"));
}

}  // namespace
}  // namespace halo::job
