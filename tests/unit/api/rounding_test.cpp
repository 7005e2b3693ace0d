#include <gtest/gtest.h>

#include <halo/detail/rounding.hpp>

namespace halo {
namespace {

// This file has the flags of the engine, the solver and the reference, and not those of a model.
TEST(RoundingTest, TheEnginesFlagsKeepEveryRounding) { EXPECT_FALSE(detail::skips_rounding()); }

}  // namespace
}  // namespace halo
