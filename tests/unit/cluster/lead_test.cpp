#include "cluster/coordinator/epochs/lead.hpp"

#include <gtest/gtest.h>

namespace halo {
namespace {

uint64_t lead_after_steps_of(double seconds, uint32_t nodes, bool pressed) {
  Lead lead(nodes);
  wire::StepSum sum;
  sum.mutable_seconds()->set_total(seconds * nodes);
  for (int step = 0; step < 100; ++step) lead.note(sum, {}, pressed);
  return lead.through_step(100, 100) - 100;
}

TEST(Lead, IsShortWhileTheBalancerIsPressed) {
  EXPECT_GT(lead_after_steps_of(0.1, 8, false), 12U);
  EXPECT_EQ(lead_after_steps_of(0.1, 8, true), 2U);
}

TEST(Lead, StillCoversTheTimeThatReportsTake) {
  EXPECT_GT(0.002 * lead_after_steps_of(0.002, 8, true), seconds_of(report_period(8)));
  EXPECT_GT(0.02 * lead_after_steps_of(0.02, 1000, true), 2 * seconds_of(report_period(1000)));
}

}  // namespace
}  // namespace halo
