#include <gtest/gtest.h>

#include <halo/ode.hpp>

namespace halo {
namespace {

TEST(Integrate, ADecayIsRightAtAnyRate) {
  for (const double rate : {0.0, 0.01, 0.5, 1.0, 2.0, 2.5, 4.0, 10.0, 1e3, 1e9, -1.0, -2.0, -20.0}) {
    std::array state{1.0};
    integrate(state, 1, [&](const auto& y) { return std::array{-rate * y[0]}; });
    EXPECT_NEAR(state[0], std::exp(-rate), 1e-9 + 2e-4 * std::exp(-rate)) << rate;
  }
}

TEST(Integrate, TheErrorOfAnOscillatorFollowsTheTolerance) {
  for (const double tolerance : {1e-4, 1e-6, 1e-8}) {
    std::array state{1.0, 0.0};
    integrate(state, 2 * pi, [](const auto& y) { return std::array{y[1], -y[0]}; }, {tolerance, tolerance});
    EXPECT_LT(std::hypot(state[0] - 1, state[1]), 30 * tolerance);
  }
}

TEST(Integrate, RobertsonsStiffReactionsTakeFewCalls) {
  std::array state{1.0, 0.0, 0.0};
  int calls = 0;
  integrate(state, 40, [&](const auto& y) {
    ++calls;
    const double first = 0.04 * y[0] - 1e4 * y[1] * y[2], second = 3e7 * y[1] * y[1];
    return std::array{-first, first - second, second};
  });
  EXPECT_NEAR(state[0], 0.7158271, 2e-5);
  EXPECT_NEAR(state[1], 9.185535e-6, 1e-9);
  EXPECT_NEAR(state[0] + state[1] + state[2], 1, 1e-9);
  EXPECT_LT(calls, 2000);  // explicit sub-steps alone make over 100,000
}

TEST(Integrate, WhatHasNoAnswerIsRefused) {
  const auto from_one = [](double duration, auto rate) {
    std::array state{1.0};
    integrate(state, duration, [&](const auto& y) { return std::array{rate(y[0])}; });
  };
  EXPECT_THROW(from_one(2, [](double y) { return y * y; }), std::range_error);
  EXPECT_THROW(from_one(1, [](double y) { return std::sqrt(-y); }), std::range_error);
  EXPECT_THROW(from_one(-1, [](double y) { return y; }), std::invalid_argument);
}

}  // namespace
}  // namespace halo
