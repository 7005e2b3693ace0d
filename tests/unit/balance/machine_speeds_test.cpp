#include "balance/machine_speeds.hpp"

#include <gtest/gtest.h>

namespace halo {
namespace {

/// How much more the first machine is relied on than the last, if so many of 64 are steadily twice as fast.
double lead_of_the_fast(size_t fast) {
  MachineSpeeds speeds(std::vector<Capacity>(64));
  std::vector<std::optional<double>> slowness(64, 1.0);
  std::fill_n(slowness.begin(), fast, 0.5);
  for (int load_report = 0; load_report < 100; ++load_report)
    speeds.note(slowness, {.steps = 20, .step_seconds = 0.1});
  return speeds.reliable_speeds().front() / speeds.reliable_speeds().back();
}

TEST(MachineSpeeds, AFewFastMachinesAreNotReliedOn) { EXPECT_NEAR(lead_of_the_fast(3), 1.2, 0.01); }

TEST(MachineSpeeds, ManyFastMachinesAre) {
  EXPECT_GT(lead_of_the_fast(24), 1.7);
  EXPECT_GT(lead_of_the_fast(60), 1.8);
}

}  // namespace
}  // namespace halo
