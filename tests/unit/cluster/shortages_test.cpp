#include "cluster/coordinator/epochs/shortages.hpp"

#include <gtest/gtest.h>

namespace halo {
namespace {

/// The node lagged, and the migrants of step 12 had filled it before it finished step 11.
TEST(Shortages, AStepThatIsBlamedTooEarlyIsPassedByItself) {
  Shortages shortages;
  for (const uint64_t first : {10, 11}) {
    shortages.note({.crowded_step = first + 1});
    EXPECT_FALSE(shortages.is_exhausted(0));
    shortages.note_map(first, {});
    EXPECT_TRUE(shortages.wants_next_map(first));
    EXPECT_EQ(shortages.next_map(), nullptr);
    shortages.note_map(first, {});
    EXPECT_NE(shortages.next_map(), nullptr);
    EXPECT_EQ(shortages.pause_after(first), first + 1);
    shortages.note_fit();
  }
  EXPECT_FALSE(shortages.wants_next_map(12));
  EXPECT_EQ(shortages.pause_after(12), std::nullopt);
}

}  // namespace
}  // namespace halo
