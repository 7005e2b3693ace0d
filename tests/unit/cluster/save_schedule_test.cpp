#include "cluster/coordinator/epochs/save_schedule.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "cluster/coordinator/epochs/save_cost.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;

RunDefinition long_run() {
  RunDefinition definition;
  definition.set_steps(100'000);
  return definition;
}

/// When saves end that each cost `cost_seconds`, and take all the time that they may.
std::vector<double> ends_of_saves(double cost_seconds, FaultRate faults = {}) {
  SaveSchedule schedule(long_run(), 0, faults);
  std::vector<double> ends;
  for (Duration now = 0s; ends.size() < 12; now += 100ms) {
    schedule.reached(now, cost_seconds);
    if (!schedule.is_due(now, 1e6)) continue;
    const double seconds = std::max(cost_seconds, schedule.begin(now, 1, 0.15));
    now += std::chrono::duration_cast<Duration>(seconds * 1s);
    schedule.ended(now, cost_seconds);
    ends.push_back(seconds_of(now));
  }
  return ends;
}

TEST(SaveSchedule, WithoutFaultsSavesTakeAFortiethOfTheTimeOrComeEveryTwoMinutes) {
  for (const double cost : {0.01, 1.0, 4.0, 8.0, 30.0}) {
    const std::vector<double> ends = ends_of_saves(cost);
    EXPECT_LE(ends[0], 120) << cost;
    for (size_t save = 1; save < ends.size(); ++save) {
      EXPECT_LE(ends[save] - ends[save - 1], 120) << cost;
      EXPECT_GE(ends[save] - ends[save - 1], std::clamp(40 * cost, 10.0, 105.0) - 0.01) << cost;
    }
  }
}

TEST(SaveSchedule, AfterAFaultTheFirstSaveComesSoonAndThenTheIntervalIsYoungs) {
  const std::vector<double> ends = ends_of_saves(6, {.faults = 2, .seconds = 300, .is_fresh = true});
  EXPECT_NEAR(ends[0], (4 + 1) * 6, 1);
  for (size_t save = 2; save < ends.size(); ++save)
    EXPECT_NEAR(ends[save] - ends[save - 1], std::sqrt(2 * 6 * (300 + ends[save]) / 2), 3);
  const std::vector<double> calm = ends_of_saves(6, {.faults = 1, .seconds = 1e5});
  EXPECT_EQ(calm, ends_of_saves(6));
}

TEST(SaveSchedule, FaultsWithNoSaveBetweenThemBringTheNextAfterOneCostOfWork) {
  const std::vector<double> ends = ends_of_saves(6, {.faults = 4, .seconds = 0, .is_fresh = true});
  EXPECT_NEAR(ends[0], (1 + 1) * 6, 1);
  for (size_t save = 1; save < ends.size(); ++save) EXPECT_GE(ends[save] - ends[save - 1], 2 * 6 - 0.01);
}

TEST(SaveCost, UntilThereIsASampleASaveIsAsLargeAsTheOneThatWasRestored) {
  SaveCost cost({{.threads = 1}}, 2, /*on_one_machine=*/false);
  cost.set_restored_bytes(150'000);
  wire::StepSum sum;
  for (const uint64_t growth : {1, 2}) {
    sum.set_memory_bytes(growth * 1'000'000);
    cost.note(sum);
    EXPECT_NEAR(cost.bytes(), growth * 150'000, 1);
  }
}

TEST(SaveSchedule, WhatSavesWereFoundToCostOutlivesTheEpoch) {
  SaveSchedule before(long_run(), 0);
  before.reached(0s, 6);
  before.begin(100s, 1, 0.15);
  before.ended(110s, 3);
  SaveSchedule after(long_run(), 0, {.faults = 1, .seconds = 100, .is_fresh = true},
                     before.share_of_forecast());
  after.reached(0s, 6);
  EXPECT_FALSE(after.is_due(11s, 1e6));
  EXPECT_TRUE(after.is_due(13s, 1e6));
}

TEST(SaveSchedule, ASaveIsSpreadOutButNotPastTheNextAndNoneComesJustBeforeTheEnd) {
  SaveSchedule schedule(long_run(), 0);
  schedule.reached(0s, 6);
  EXPECT_NEAR(schedule.begin(118s, 800, 0.15), 47, 1);
  schedule.ended(165s, 12);
  EXPECT_TRUE(schedule.is_due(238s, 1e4));
  EXPECT_FALSE(schedule.is_due(238s, 10));
  EXPECT_NEAR(schedule.begin(238s, 99'900, 0.15), 6, 0.1);
}

/// The steps that are saved of a thousand, if a step's time and a save's cost grow in proportion to its
/// number.
std::vector<int> saves_while_growing(double run_seconds, double last_cost_seconds) {
  SaveSchedule schedule(long_run(), 0);
  std::vector<int> saved;
  for (int step = 0; step < 1000; ++step) {
    const double share = step / 1000.0, step_seconds = 2 * run_seconds * share / 1000;
    const auto now = std::chrono::duration_cast<Duration>(run_seconds * share * share * 1s);
    schedule.reached(now, share * last_cost_seconds);
    if (!schedule.is_due(now, (1000 - step) * step_seconds)) continue;
    schedule.begin(now, step, step_seconds);
    schedule.ended(now + 1s, share * last_cost_seconds);
    saved.push_back(step);
  }
  return saved;
}

TEST(SaveSchedule, AGrowingRunOfTwoMinutesSavesOnceOnItsWay) {
  for (const double run_seconds : {80, 100, 120}) {
    for (const double cost : {2.0, 2.4}) {
      const std::vector<int> saved = saves_while_growing(run_seconds, cost);
      ASSERT_EQ(saved.size(), 1) << run_seconds << " " << cost;
      EXPECT_NEAR(saved[0], 600, 200);
    }
  }
}

wire::StepSum step_of(double compute_seconds, double total_seconds) {
  wire::StepSum sum;
  sum.set_memory_bytes(2'000'000'000);
  sum.mutable_seconds()->set_compute(2 * compute_seconds);
  sum.mutable_seconds()->set_total(2 * total_seconds);
  return sum;
}

TEST(SaveCost, IsForecastFromSampledBlocksAndSharedByAllThreads) {
  SaveCost cost({{.threads = 4}, {.threads = 4}}, 2, false);
  wire::StepSum sum = step_of(1, 1);
  sum.set_sampled_memory_bytes(10'000'000);
  sum.set_sampled_save_bytes(2'000'000);
  sum.set_sampled_seconds(0.01);
  cost.note(sum);
  EXPECT_NEAR(cost.bytes(), 400e6, 1);
  EXPECT_NEAR(cost.forecast_seconds(), (2 + 0.4 * 15) / 8, 1e-9);
}

TEST(SaveCost, GrowthDuringASaveIsNotTakenForItsCost) {
  SaveCost cost({{}, {}}, 2, false);
  for (int step = 0; step < 50; ++step) cost.note(step_of(0.1, 0.15));
  cost.begin();
  cost.note(step_of(0.1, 0.15 + 2));
  for (int step = 0; step < 100; ++step) cost.note(step_of(0.2, 0.3));
  EXPECT_NEAR(cost.end(), 2, 1e-9);
}

TEST(SaveCost, IsNoMoreThanTheTimeThatHasPassed) {
  SaveCost cost({{}, {}}, 2, false);
  for (int step = 0; step < 100; ++step) cost.note(step_of(0.01, 0.4));
  cost.begin();
  wire::StepSum paused = step_of(0.01, 2.5);
  paused.mutable_seconds()->set_interrupted(2);
  cost.note(paused);
  EXPECT_LE(cost.end(), 2.5);
}

TEST(FaultRate, OnlyTheLatestFaultsCount) {
  RunMetadata run;
  for (const double seconds : {10'000, 20'000, 20'010, 20'020, 20'030, 20'040}) {
    run.mutable_costs()->mutable_seconds()->set_total(seconds);
    note_fault(run);
  }
  const FaultRate rate = FaultRate::of(run);
  EXPECT_EQ(rate.seconds / rate.faults, 10);
  EXPECT_TRUE(rate.is_fresh);
  run.mutable_costs()->mutable_seconds()->set_total(20'041);
  EXPECT_FALSE(FaultRate::of(run).is_fresh);
}

}  // namespace
}  // namespace halo
