#include "cluster/coordinator/facts/speed_memory.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace halo {
namespace {

using Names = std::vector<std::string>;

/// The last machine is `slowness` times as slow as the others, and all flicker by a fifth.
void time_steps(MachineSpeeds& speeds, size_t machines, double slowness, int load_reports,
                double step_seconds) {
  for (int load_report = 0; load_report < load_reports; ++load_report) {
    std::vector<std::optional<double>> times;
    for (size_t node = 0; node < machines; ++node)
      times.emplace_back((node + 1 == machines ? slowness : 1) * ((load_report + node) % 2 == 0 ? 0.9 : 1.1));
    speeds.note(times, {8, step_seconds});
  }
}

class SlowMachine : public testing::Test {
 protected:
  SlowMachine() {
    const Names names{"a", "b", "c", "slow"};
    MachineSpeeds speeds = memory.recall(names);
    time_steps(speeds, names.size(), 2, 50, 0.1);
    memory.note(names, speeds);
  }

  SpeedMemory memory;
};

TEST_F(SlowMachine, IsKnownByNameAmongOtherNodesAndAfterAnEpochWithoutIt) {
  const Names others{"a", "b"};
  MachineSpeeds without = memory.recall(others);
  time_steps(without, 2, 1, 50, 0.1);
  memory.note(others, without);
  const std::vector<double> speeds = memory.recall(Names{"slow", "new", "b", "a"}).reliable_speeds();
  EXPECT_NEAR(speeds[0] / speeds[2], 0.52, 0.05);
  EXPECT_DOUBLE_EQ(speeds[1], speeds[2]);
}

TEST_F(SlowMachine, StaysSlowAfterAnEpochInWhichItWasHalfOfTheCluster) {
  const Names pair{"a", "slow"};
  MachineSpeeds speeds = memory.recall(pair);
  time_steps(speeds, 2, 2, 50, 0.1);
  memory.note(pair, speeds);
  const std::vector<double> slowness = memory.recall(Names{"a", "b", "c", "slow"}).usual_slowness();
  EXPECT_NEAR(slowness[0] / slowness[1], 1, 0.05);
  EXPECT_NEAR(slowness[3] / slowness[1], 2, 0.1);
}

/// As in a run, each report is measured against the remembered slowness, and a stop only ever adds time.
TEST(SpeedMemory, ANewcomerIsTakenForAUsualMachineHoweverLongTheOthersWereStoppedInTurn) {
  SpeedMemory memory;
  const Names names{"a", "b", "c", "d", "e"};
  MachineSpeeds speeds = memory.recall(names);
  for (size_t load_report = 0; load_report < 2000; ++load_report) {
    std::vector<double> usual = speeds.usual_slowness();
    std::ranges::sort(usual);
    std::vector<std::optional<double>> times(names.size(), usual[names.size() / 2]);
    *times[load_report % names.size()] *= 2;
    speeds.note(times, {8, 0.1});
  }
  for (const double slowness : speeds.usual_slowness()) EXPECT_NEAR(slowness, 1, 0.1);
  memory.note(names, speeds);
  const std::vector<double> next = memory.recall(Names{"a", "b", "c", "d", "new"}).reliable_speeds();
  for (const double speed : next) EXPECT_NEAR(next.back() / speed, 1, 0.05);
}

TEST_F(SlowMachine, OutlastsTheQuickFirstStepsOfARunButNotALastingChange) {
  MachineSpeeds speeds = memory.recall(Names{"a", "b", "c", "slow"});
  time_steps(speeds, 4, 1, 100, 1e-3);
  EXPECT_LT(speeds.reliable_speeds()[3] / speeds.reliable_speeds()[0], 0.6);
  time_steps(speeds, 4, 1, 250, 0.1);
  EXPECT_GT(speeds.reliable_speeds()[3] / speeds.reliable_speeds()[0], 0.9);
}

}  // namespace
}  // namespace halo
