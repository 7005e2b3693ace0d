#include <gtest/gtest.h>

#include <halo/detail/probes.hpp>

namespace halo {
namespace {

// This file has the flags of the engine, the solver and the reference, and not those of a model.
TEST(RoundingTest, TheEnginesFlagsKeepEveryRounding) { EXPECT_FALSE(detail::skips_rounding()); }

TEST(RoundingTest, TheEnginesFlagsVectoriseNoLoop) { EXPECT_FALSE(detail::vectorises_loops()); }

}  // namespace
}  // namespace halo
