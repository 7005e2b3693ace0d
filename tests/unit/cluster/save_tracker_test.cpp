#include "epoch_parts.hpp"

namespace halo {
namespace {

using testing::ElementsAre;

class TrackedSaves : public EpochParts {
 protected:
  wire::Plan plan_save(uint64_t step, SaveKind kind = SaveKind::announced) {
    wire::Plan plan;
    saves->plan(plan, step, kind, now, 0.01);
    return plan;
  }
};

TEST_F(TrackedSaves, AreStoredOnceTheStepIsReachedAndEveryPartIsIn) {
  begin();
  EXPECT_THAT(plan_save(100).snapshots(), ElementsAre(100));
  EXPECT_FALSE(saves->add_part(part_of(0)));
  EXPECT_FALSE(saves->add_part(part_of(1)));
  EXPECT_TRUE(saves->add_part(part_of(2)));
  EXPECT_FALSE(saves->is_stored());
  EXPECT_THROW(saves->add_part(part_of(2)), Corrupt);
  reach_save();
  ASSERT_TRUE(saves->is_stored());
  EXPECT_FALSE(saves->check_stored());
  EXPECT_EQ(saves->take_stored(now).manifest.shards.size(), 3);
  EXPECT_FALSE(saves->is_stored()) << "it is given out once";
  EXPECT_EQ(saves->stored_step(), 0);
  saves->release();
  EXPECT_EQ(saves->stored_step(), 100);
}

TEST_F(TrackedSaves, AreRefusedIfAnAgentIsMissing) {
  begin();
  plan_save(100);
  reach_save(31);
  for (const NodeIndex node : {0, 1, 2}) saves->add_part(part_of(node));
  EXPECT_EQ(saves->check_stored().value().kind(), wire::FaultReport::FATAL);
}

TEST_F(TrackedSaves, AreRefusedIfAShardHasOneCopy) {
  begin();
  plan_save(100);
  reach_save();
  for (const NodeIndex node : {0, 1}) saves->add_part(part_of(node));
  saves->add_part(part_of(2, {"c"}));
  EXPECT_EQ(saves->check_stored().value().text(), "step 100 was stored with too few copies");
}

TEST_F(TrackedSaves, OnlyACheckpointThatTheEpochCanDoWithoutIsDropped) {
  begin();
  EXPECT_TRUE(plan_save(10, SaveKind::checkpoint).may_drop_save());
  reach_save();
  wire::Report::SavePart failed = part_of(0);
  failed.set_failure("no room");
  saves->add_part(failed);
  for (const NodeIndex node : {1, 2}) saves->add_part(part_of(node));
  EXPECT_EQ(saves->take_stored(now).failure, "no room");
  saves->release();
  EXPECT_EQ(saves->stored_step(), 0);
  EXPECT_EQ(saves->tried_step(), 10);

  wire::Plan halt;
  saves->plan(halt, 20, SaveKind::checkpoint, now, 0.01, /*is_last=*/true);
  EXPECT_FALSE(halt.may_drop_save());
  finish_save();
  EXPECT_FALSE(plan_save(100).may_drop_save());
  failed.set_manifest(part_of(0).manifest());
  EXPECT_THROW(saves->add_part(failed), Corrupt);
}

TEST_F(TrackedSaves, KeepTheNodesThatTheyWerePlannedWith) {
  begin();
  plan_save(100);
  const Team more = team_named({"a", "b", "c", "d"});
  roster.change(101, more);
  saves->change_nodes(more);
  EXPECT_THROW(saves->add_part(part_of(3)), Corrupt);
  EXPECT_THAT(finish_save().ownership.nodes(), ElementsAre("a", "b", "c"));
  EXPECT_EQ(saves->replicas()->size(), 4);
}

TEST_F(TrackedSaves, OnlyAnAnnouncedStepMakesRoomInTheLedger) {
  begin(/*most_steps_between_saves=*/30);
  plan_save(10, SaveKind::checkpoint);
  finish_save();
  EXPECT_EQ(saves->next_named_after(10), 30);
  plan_save(20);
  EXPECT_EQ(saves->next_named_after(20), 50);
}

TEST_F(TrackedSaves, AreCalledForByRowsThatWouldTakeSecondsToCopy) {
  launch.records_from = 0;
  begin();
  const auto note = [&](uint64_t step, uint64_t row_bytes) {
    wire::StepSum sum;
    sum.set_step(step);
    sum.set_row_bytes(row_bytes);
    saves->note(sum, now);
    return saves->wanted(now, 1000);
  };
  EXPECT_EQ(note(1, 0), SaveKind::none);
  EXPECT_EQ(note(2, 50), SaveKind::checkpoint);
  EXPECT_EQ(plan_save(10, SaveKind::checkpoint).save_seconds(), 0);
  EXPECT_EQ(note(9, 100), SaveKind::none);
  reach_save();
  note(11, 50);
  EXPECT_TRUE(saves->has_too_many_rows()) << "the steps are to wait for the save that is under way";
  now += std::chrono::seconds(1);
  finish_save();
  EXPECT_EQ(note(12, 350), SaveKind::none);
  EXPECT_EQ(note(13, 450), SaveKind::checkpoint);
}

TEST_F(TrackedSaves, RepeatASmallSegmentUntilANodeLeaves) {
  launch.records_from = 0;
  begin();
  EXPECT_FALSE(plan_save(100).repeats_segment());
  finish_save();
  EXPECT_TRUE(plan_save(200).repeats_segment());
  EXPECT_EQ(finish_save().recorded_from, 0);
  const Team fewer = team_named({"a", "b"});
  roster.change(201, fewer);
  saves->change_nodes(fewer);
  EXPECT_FALSE(plan_save(300).repeats_segment());
  EXPECT_EQ(finish_save().recorded_from, 201);
}

}  // namespace
}  // namespace halo
