#include "cluster/coordinator/epochs/run_ahead_window.hpp"

#include <gtest/gtest.h>

namespace halo {
namespace {

uint64_t run_ahead_window_after_steps_of(double seconds, uint32_t nodes, bool pressed) {
  RunAheadWindow run_ahead_window(nodes);
  wire::StepSum sum;
  sum.mutable_seconds()->set_total(seconds * nodes);
  for (int step = 0; step < 100; ++step) run_ahead_window.note(sum, {}, pressed);
  return run_ahead_window.through_step(100, 100) - 100;
}

TEST(RunAheadWindow, IsShortWhileTheBalancerIsPressed) {
  EXPECT_GT(run_ahead_window_after_steps_of(0.1, 8, false), 12U);
  EXPECT_EQ(run_ahead_window_after_steps_of(0.1, 8, true), 2U);
}

TEST(RunAheadWindow, GrowsWithTheClusterOnlyOnceReportsAreRelayed) {
  EXPECT_EQ(run_ahead_window_after_steps_of(0.01, fan_out, false),
            run_ahead_window_after_steps_of(0.01, 8, false));
  EXPECT_GT(0.01 * run_ahead_window_after_steps_of(0.01, 64, false), 4 * seconds_of(report_period(64)));
}

TEST(RunAheadWindow, StillCoversTheTimeThatReportsTake) {
  EXPECT_GT(0.002 * run_ahead_window_after_steps_of(0.002, 8, true), seconds_of(report_period(8)));
  EXPECT_GT(0.02 * run_ahead_window_after_steps_of(0.02, 1000, true), 2 * seconds_of(report_period(1000)));
}

TEST(RunAheadWindow, CoversSecondsByTheCoordinatorsClockWhateverTheNodesReport) {
  RunAheadWindow window(4);
  wire::StepSum sum;
  sum.mutable_seconds()->set_total(0.004);
  for (int step = 0; step < 100; ++step) window.note(sum, step * 500ms);
  EXPECT_LT(window.through_step(100, 100), 120);
}

TEST(SlowSteps, ArePlannedOnlyAMinuteAheadAndAfterAFaultOneIsTimedFirst) {
  EXPECT_EQ(RunAheadWindow(37).through_step(0, 0), 9U);
  RunAheadWindow window(37, /*follows_fault=*/true);
  window.note({}, 0s);
  EXPECT_EQ(window.through_step(0, 0), 1U);
  window.note({}, 15s);
  EXPECT_EQ(window.through_step(1, 1), 5U);
}

}  // namespace
}  // namespace halo
