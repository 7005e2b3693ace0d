#include "migrate/released_jobs.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "base/error.hpp"
#include "base/scratch_folder.hpp"

namespace halo::migrate {
namespace {

TEST(ReleasedJobs, TheScratchFolderIsReadFromTheAdvice) {
  const ScratchFolder folder;
  const std::filesystem::path note = folder.path() / "RESCUE.txt";
  std::ofstream(note)
      << "Steps that have no archive are with the job's nodes, in /my disk/tmp/halo-7-*, on the "
         "machines that /shared/job-7-0/hosts lists.\n";
  EXPECT_EQ(scratch_in_rescue_note(note, "/halo-7"), "/my disk/tmp/");
  EXPECT_THROW(scratch_in_rescue_note(note, "/halo-8"), Corrupt);
}

TEST(ReleasedJobs, RowsBeginWithTheChainUnlessTheJobHasNotedAnotherStep) {
  RunDefinition run;
  run.set_first_step(50);
  run.mutable_job_origin()->set_step(10);
  note_first_recorded_step(run);
  EXPECT_FALSE(run.job_origin().has_recorded_from()) << "the run records nothing";

  run.mutable_recording();
  note_first_recorded_step(run);
  EXPECT_EQ(run.job_origin().recorded_from(), 10);

  run.mutable_job_origin()->set_recorded_from(30);
  note_first_recorded_step(run);
  EXPECT_EQ(run.job_origin().recorded_from(), 30);
}

}  // namespace
}  // namespace halo::migrate
