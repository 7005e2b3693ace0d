#include "epoch_parts.hpp"

namespace halo {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using State = StepPlanner::State;

class PlannedSteps : public EpochParts {
 protected:
  /// Nothing if the planner has no news.
  std::optional<wire::Plan> extend() {
    wire::Plan plan;
    if (!planner->extend(plan, now)) return std::nullopt;
    snapshots.insert(snapshots.end(), plan.snapshots().begin(), plan.snapshots().end());
    return plan;
  }

  /// The nodes take steps of 10 ms, each as soon as it is planned.
  void step_to(uint64_t last) {
    for (uint64_t step = planner->reached_step() ? *planner->reached_step() + 1 : 0; step <= last; ++step) {
      extend();
      ASSERT_LE(step, planner->planned_step());
      wire::StepSum sum;
      sum.set_step(step);
      sum.mutable_seconds()->set_total(0.03);
      planner->reach(sum, now += 10ms, false);
      if (saves->save() && saves->save()->step == step) reach_save();
    }
    extend();
  }

  std::vector<uint64_t> snapshots;
};

TEST_F(PlannedSteps, GoOnBesideASaveUpToTheStepBeforeTheNext) {
  begin();
  step_to(199);
  EXPECT_THAT(snapshots, ElementsAre(100));
  EXPECT_EQ(planner->planned_step(), 199);
  EXPECT_EQ(planner->plan_of_no_steps().hurry_step(), 100);
  EXPECT_FALSE(extend());
  finish_save();
  EXPECT_THAT(extend().value().snapshots(), ElementsAre(200));
}

TEST_F(PlannedSteps, AreWithdrawnForAHaltWhichSavesTheStepAfterTheFurthest) {
  begin();
  step_to(20);
  ASSERT_GT(planner->planned_step(), 30);
  EXPECT_THROW(planner->add_begun_step(21), Corrupt);
  ASSERT_TRUE(planner->halt(SaveKind::checkpoint));
  EXPECT_TRUE(extend().value().withdraws_steps());
  planner->add_begun_step(24);
  planner->add_begun_step(21);
  EXPECT_EQ(planner->state(), State::withdrawing);
  EXPECT_FALSE(extend());
  planner->add_begun_step(22);
  EXPECT_EQ(planner->state(), State::withdrawn);

  const wire::Plan last = extend().value();
  EXPECT_EQ(planner->state(), State::finishing);
  EXPECT_FALSE(last.withdraws_steps());
  EXPECT_EQ(last.through_step(), 25);
  EXPECT_THAT(last.snapshots(), ElementsAre(25));
  EXPECT_EQ(saves->save()->kind, SaveKind::checkpoint);
  EXPECT_TRUE(planner->halts_at(25));
}

TEST_F(PlannedSteps, AreNotWithdrawnWhileASaveLiesAmongThem) {
  begin();
  step_to(95);
  ASSERT_THAT(snapshots, ElementsAre(100));
  planner->halt(SaveKind::announced);
  step_to(99);
  EXPECT_EQ(planner->state(), State::halting);
  step_to(100);
  EXPECT_EQ(planner->state(), State::withdrawing);
}

TEST_F(PlannedSteps, AreNotWithdrawnWhileTheNodesChange) {
  begin();
  step_to(20);
  const uint64_t planned = planner->planned_step();
  roster.change(planned + 1, team_named({"a", "b"}));
  planner->halt(SaveKind::announced);
  EXPECT_THAT(extend().value().snapshots(), ElementsAre(planned + 1));
  EXPECT_EQ(planner->state(), State::halting);
}

TEST_F(PlannedSteps, WaitForASaveBeforeAStepThatHasCrashed) {
  Death& death = *run.add_deaths();
  death.set_cause(Death::CRASHED);
  death.set_step(105);
  begin();
  step_to(104);
  EXPECT_EQ(planner->planned_step(), 104);
  finish_save();
  EXPECT_GE(extend().value().through_step(), 105);
}

TEST_F(PlannedSteps, ComeSinglyAndRestAfterASaveBeforeASuspectedStep) {
  launch.single_steps = {.last_step = 5, .rest = 6s};
  begin();
  step_to(2);
  EXPECT_EQ(planner->planned_step(), 3);
  step_to(4);
  EXPECT_TRUE(planner->is_resting());
  EXPECT_THAT(snapshots, ElementsAre(4));
  EXPECT_EQ(planner->planned_step(), 4);
  planner->end_rest();
  EXPECT_EQ(extend().value().through_step(), 5);
  step_to(5);
  EXPECT_GT(planner->planned_step(), 6);
}

TEST_F(PlannedSteps, ComeToAMistakeOnlyOnceTheSavesBeforeItHaveEnded) {
  begin();
  step_to(100);
  EXPECT_TRUE(planner->note_mistake(104));
  EXPECT_TRUE(planner->note_mistake(102));
  EXPECT_FALSE(planner->note_mistake(103));
  step_to(101);
  EXPECT_FALSE(planner->has_come_to_mistake());
  finish_save();
  EXPECT_TRUE(planner->has_come_to_mistake());
}

TEST_F(PlannedSteps, StopBeforeASaveThatAwaitsRoom) {
  launch.awaits_room = true;
  begin();
  step_to(99);
  EXPECT_THAT(snapshots, IsEmpty());
  saves->has_room();
  EXPECT_THAT(extend().value().snapshots(), ElementsAre(100));
}

TEST_F(PlannedSteps, CannotBeCutShortByALastStepAmongThem) {
  begin();
  step_to(20);
  EXPECT_FALSE(planner->set_last_step(planner->planned_step()));
  const uint64_t last = planner->planned_step() + 1;
  ASSERT_TRUE(planner->set_last_step(last));
  step_to(last);
  EXPECT_THAT(snapshots, ElementsAre(last));
  EXPECT_FALSE(planner->goes_on());
}

}  // namespace
}  // namespace halo
