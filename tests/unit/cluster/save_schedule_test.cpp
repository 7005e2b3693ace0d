#include "cluster/coordinator/epochs/save_schedule.hpp"

#include <gtest/gtest.h>

#include <cmath>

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
    schedule.reached(now, cost_seconds * 100e6);
    if (!schedule.is_due(now, 1e6)) continue;
    const double seconds = std::max(cost_seconds, schedule.begin(now, 1, 0.15));
    now += std::chrono::duration_cast<Duration>(seconds * 1s);
    schedule.ended(now, cost_seconds, 0);
    ends.push_back(seconds_of(now));
  }
  return ends;
}

TEST(SaveSchedule, WithoutFaultsSavesTakeFourPercentOrComeEveryTwoMinutes) {
  for (const double cost : {0.01, 1.0, 4.0, 8.0, 30.0}) {
    const std::vector<double> ends = ends_of_saves(cost);
    EXPECT_LE(ends[0], 120) << cost;
    for (size_t save = 1; save < ends.size(); ++save) {
      EXPECT_LE(ends[save] - ends[save - 1], 120) << cost;
      EXPECT_GE(ends[save] - ends[save - 1], std::clamp(25 * cost, 10.0, 105.0) - 0.01) << cost;
    }
  }
}

TEST(SaveSchedule, AfterAFaultTheFirstSaveComesSoonAndThenTheIntervalIsYoungs) {
  const std::vector<double> ends = ends_of_saves(6, {.faults = 2, .seconds = 300, .is_fresh = true});
  EXPECT_NEAR(ends[0], (4 + 1.5) * 6, 1);
  for (size_t save = 2; save < ends.size(); ++save)
    EXPECT_NEAR(ends[save] - ends[save - 1], std::sqrt(2 * 6 * (300 + ends[save]) / 2), 3);
  const std::vector<double> calm = ends_of_saves(6, {.faults = 1, .seconds = 1e5});
  EXPECT_EQ(calm, ends_of_saves(6));
}

TEST(SaveSchedule, ASaveIsSpreadOutButNotPastTheNextAndNoneComesJustBeforeTheEnd) {
  SaveSchedule schedule(long_run(), 0);
  schedule.reached(0s, 600e6);
  EXPECT_NEAR(schedule.begin(118s, 800, 0.15), 47, 1);
  schedule.ended(165s, 12, 512e6);
  EXPECT_TRUE(schedule.is_due(238s, 1e4));
  EXPECT_FALSE(schedule.is_due(238s, 10));
  EXPECT_NEAR(schedule.begin(238s, 99'900, 0.15), 6, 0.1);
}

TEST(FaultRate, OnlyTheLatestFaultsCount) {
  RunRecord run;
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
