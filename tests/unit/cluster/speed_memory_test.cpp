#include "cluster/coordinator/facts/speed_memory.hpp"

#include <gtest/gtest.h>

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

TEST_F(SlowMachine, OutlastsTheQuickFirstStepsOfARunButNotALastingChange) {
  MachineSpeeds speeds = memory.recall(Names{"a", "b", "c", "slow"});
  time_steps(speeds, 4, 1, 100, 1e-3);
  EXPECT_LT(speeds.reliable_speeds()[3] / speeds.reliable_speeds()[0], 0.6);
  time_steps(speeds, 4, 1, 250, 0.1);
  EXPECT_GT(speeds.reliable_speeds()[3] / speeds.reliable_speeds()[0], 0.9);
}

}  // namespace
}  // namespace halo
