#include "cluster/upgrades.hpp"

#include <gtest/gtest.h>

#include "base/release.hpp"
#include "cluster/coordinator/upkeep/copy_policy.hpp"
#include "cluster/metadata.hpp"
#include "recording/segments.hpp"

namespace halo {
namespace {

/// Killed after it had saved step 20, and recorded up to step 30.
RunMetadata run_of_earlier_release() {
  RunMetadata run;
  run.set_id(7);
  run.mutable_definition()->set_engine_version("0.0.1");
  run.mutable_last_saved()->set_step(20);
  list_segment(*run.mutable_recording(), 7, {{7, 0, 1, true}, 0, 25});
  list_segment(*run.mutable_recording(), 7, {{7, 26, 1, true}, 26, 30});
  return run;
}

TEST(Upgrades, OnlyTheStepsAfterTheLastSaveBelongToTheNewRelease) {
  RunMetadata run = run_of_earlier_release();
  EXPECT_TRUE(awaits_upgrade(run.definition()));
  for (int repeat = 0; repeat < 2; ++repeat) note_upgrade(run, halo_version);
  const RunDefinition& definition = run.definition();
  EXPECT_EQ(definition.upgrades_size(), 1);
  EXPECT_EQ(release_of_step(definition, 20), "0.0.1");
  EXPECT_EQ(release_of_step(definition, 21), halo_version);
  EXPECT_TRUE(is_of_earlier_release(definition, 20) && keeps(definition, 20));
  EXPECT_FALSE(is_of_earlier_release(definition, 21) || keeps(definition, 21));
}

TEST(Upgrades, StepsOfAnEarlierReleaseGetAsManyCopiesAsAnImport) {
  Metadata metadata;
  RunMetadata& run = *metadata.add_runs() = run_of_earlier_release();
  run.set_model(string_of(serialise(Shard{blob_name({7}, {}), 100, 0, everywhere})));
  note_upgrade(run, halo_version);
  set_saves(run, {{7, 20, 1}, {7, 40, 2}});
  const std::vector<Want> wants =
      wanted(metadata, {}, {.copies = 5, .machines = 5}, [](const SaveId&) { return true; });
  EXPECT_EQ(wants.size(), 4);
  for (const Want& want : wants) EXPECT_EQ(want.copies, want.id.step == 40 ? 2 : 3) << want.id.step;
}

TEST(Upgrades, RowsOfStepsThatWereNeverSavedAreRecordedAgain) {
  RunMetadata run = run_of_earlier_release();
  note_upgrade(run, halo_version);
  EXPECT_EQ(segments_in(run.recording(), 7), (std::vector<RecordedSegment>{{{7, 0, 1, true}, 0, 20}}));
}

TEST(Upgrades, AHistoryThatWentFurtherWithTheOldPluginKeepsThoseStepsAsOld) {
  RunMetadata upgraded = run_of_earlier_release(), further = upgraded;
  note_upgrade(upgraded, halo_version);
  upgraded.set_model("new");
  further.mutable_last_saved()->set_step(30);
  take_later_model(further, upgraded);
  EXPECT_EQ(further.model(), "new");
  EXPECT_EQ(last_step_before_upgrade(further.definition()), 30);
}

}  // namespace
}  // namespace halo
