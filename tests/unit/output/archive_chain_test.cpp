#include "output/archive_chain.hpp"

#include <gtest/gtest.h>

namespace halo {
namespace {

RunDefinition first_job(const char* plugin) {
  RunDefinition run;
  run.set_model_hash(plugin);
  return run;
}

RunDefinition job_after(const RunDefinition& earlier, uint64_t step, const char* plugin) {
  RunDefinition run = first_job(plugin);
  run.set_first_step(step);
  *run.mutable_job_origin() = earlier.job_origin();
  note_upgrades_of_chain(earlier, run);
  return run;
}

RunDefinition upgraded_in_place(RunDefinition run, uint64_t first_step, const char* plugin) {
  Upgrade& upgrade = *run.add_upgrades();
  upgrade.set_first_step(first_step);
  upgrade.set_earlier_model_hash(run.model_hash());
  run.set_model_hash(plugin);
  return run;
}

TEST(ChainOfJobs, NotesNothingWhileItsPluginStays) {
  const RunDefinition third = job_after(job_after(first_job("new"), 20, "new"), 40, "new");
  EXPECT_EQ(third.job_origin().upgrades_size(), 0);
  EXPECT_EQ(first_step_by_other_plugins(third, first_job("new")), UINT64_MAX);
  EXPECT_EQ(first_step_by_other_plugins(third, first_job("old")), 0);
}

TEST(ChainOfJobs, SharesWithAnEarlierReleaseOnlyTheStepsUpToItsUpgrade) {
  const RunDefinition upgraded = job_after(first_job("old"), 10, "new");
  const RunDefinition later = job_after(job_after(upgraded, 20, "new"), 30, "newest");
  EXPECT_EQ(first_step_by_other_plugins(later, first_job("old")), 11);
  EXPECT_EQ(first_step_by_other_plugins(first_job("old"), later), 11);
  EXPECT_EQ(first_step_by_other_plugins(later, upgraded), 31);
  EXPECT_EQ(first_step_by_other_plugins(upgraded, job_after(first_job("old"), 30, "new")), 11);
}

TEST(ChainOfJobs, ThatIsRepeatedSharesNothingWithOneThatWasUpgradedToItsPlugin) {
  EXPECT_EQ(first_step_by_other_plugins(first_job("new"), job_after(first_job("old"), 10, "new")), 0);
}

TEST(ChainOfJobs, KnowsOfARunThatWasUpgradedInPlace) {
  const RunDefinition resumed = upgraded_in_place(first_job("old"), 16, "new");
  EXPECT_EQ(first_step_by_other_plugins(job_after(resumed, 20, "new"), first_job("old")), 16);
  EXPECT_EQ(first_step_by_other_plugins(job_after(resumed, 15, "new"), resumed), UINT64_MAX);
  EXPECT_EQ(first_step_by_other_plugins(job_after(resumed, 10, "new"), resumed), 11);

  const RunDefinition never_saved = upgraded_in_place(job_after(first_job("old"), 20, "old"), 0, "new");
  EXPECT_EQ(first_step_by_other_plugins(never_saved, first_job("old")), 21);
}

}  // namespace
}  // namespace halo
