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

/// Calls check(power) with each of 200 seeds. power(low, high) draws 10 to a power between those.
void for_many_settings(auto check, uint64_t seeds = 200) {
  for (uint64_t seed = 0; seed < seeds; ++seed) {
    SCOPED_TRACE(seed);
    Random dice({seed, 0}, 0);
    EXPECT_NO_THROW(check([&](double low, double high) { return std::pow(10, dice.uniform(low, high)); }));
  }
}

TEST(Integrate, ASubstrateThatRunsOutStaysAtZero) {
  for_many_settings([](auto power) {
    const double first = power(0, 6), half = first * power(-7, -2), rate = first * power(0.2, 4);
    std::array state{first, 0.0};
    for (int step = 0; step < 3; ++step) {
      integrate(state, 1, [&](const auto& y) {
        return std::array{-rate * y[0] / (half + y[0]), rate * y[0] / (half + y[0])};
      });
    }
    EXPECT_NEAR(state[0], 0, 1e-8);
    EXPECT_NEAR(state[1], first, 1e-4 * first);
  });
}

TEST(Integrate, ASubstrateThatIsSuppliedStaysWhereItsUseBalancesThat) {
  for_many_settings([](auto power) {
    const double half = power(-7, -2), supply = power(-3, -0.5);
    std::array state{0.0};
    integrate(state, power(1, 3), [&](const auto& y) { return std::array{supply - y[0] / (half + y[0])}; });
    EXPECT_NEAR(state[0], half * supply / (1 - supply), 2e-9 + 1e-4 * half);
  });
}

/// Goldbeter and Koshland's switch, whose rates change abruptly near 1 as well as near 0.
TEST(Integrate, AShareThatSaturatesStaysBelowOne) {
  for_many_settings([](auto power) {
    const double half = power(-4, -2), back = power(-3, -0.3);
    std::array state{0.0};
    integrate(state, power(0.5, 3), [&](const auto& y) {
      return std::array{(1 - y[0]) / (half + 1 - y[0]) - back * y[0] / (half + y[0])};
    });
    EXPECT_NEAR(state[0], 1 - half * back / (1 - back), 1e-5 + 3 * half * half);
  });
}

/// The rate has a pole just beyond the total, and is nearly the same on both sides of it.
TEST(Integrate, AnAmountStaysBelowItsTotalHoweverNarrowThePoleThere) {
  for_many_settings([](auto power) {
    const double total = power(-2, 6), half = total * power(-11, -4), back = power(-3, -0.3);
    const double follows = power(-1, 6), duration = power(0.5, 3);
    std::array state{total * power(-3, -0.1), 0.0};
    for (int step = 0; step < 3; ++step) {
      integrate(state, duration, [&](const auto& y) {
        const double left = total - y[0];
        return std::array{total * (left / (half + left) - back * 2 * y[0] / (total + y[0])),
                          follows * (y[0] - y[1])};
      });
    }
    EXPECT_NEAR(state[0], total - half * back / (1 - back), 3e-5 * total) << half / total;
  });
}

/// On the way, the rate's rise and the pole's flank cancel.
TEST(Integrate, ARisingRateDoesNotHideItsPole) {
  for_many_settings([](auto power) {
    const double half = power(-12, -7), back = power(-3, -1), rise = power(-1, 1);
    std::array state{power(-2, -0.3)};
    integrate(state, power(0.5, 1), [&](const auto& y) {
      return std::array{((1 - y[0]) / (half + (1 - y[0])) - back) * (1 + rise * y[0])};
    });
    EXPECT_NEAR(state[0], 1, 1e-5) << half;
  });
}

/// The same with 20 seeds, for equations that take many calls.
void for_some_settings(auto check) { for_many_settings(check, 20); }

double share_after_filling(double half, double back, double duration) {
  std::array state{0.0};
  for (int step = 0; step < 3; ++step) {
    integrate(state, duration,
              [&](const auto& y) { return std::array{(1 - y[0]) / (half + (1 - y[0])) - back}; });
  }
  return state[0];
}

TEST(Integrate, APoleMayBeOnlyHundredsOfDoublesWide) {
  for_many_settings([](auto power) {
    const double half = power(-13, -10), back = power(-3, -0.3);
    EXPECT_NEAR(share_after_filling(half, back, power(0.5, 3)), 1, 1e-5) << half;
  });
}

TEST(Integrate, APoleMayBeNarrowerThanTheGapBetweenTwoDoubles) {
  const double share = share_after_filling(1e-18, 0.5, 10);
  ASSERT_GT(share, 1 + 1e-5) << "this is right now: assert that, and take it out of docs/known-issues.md";
  GTEST_SKIP() << "without bounds, no fix can exist: the share is " << share << ", and should be 1";
}

/// Hill's function has no pole, but falls to 0 at the total and rises again beyond it.
void check_narrow_dips(auto power) {
  for (const int exponent : {2, 4}) {
    const double half = power(-14.0 / exponent, -2), duration = power(0.3, 1.5);
    std::array state{power(-2, -0.3)};
    for (int step = 0; step < 3; ++step) {
      integrate(state, duration, [&](const auto& y) {
        const double bound = std::pow((1 - y[0]) / half, exponent);
        return std::array{bound / (1 + bound) - 0.5};
      });
    }
    EXPECT_NEAR(state[0], 1 - half, 1e-4) << half;
  }
}

TEST(Integrate, ANarrowDipIsNotPassed) {
  for_many_settings([](auto power) { check_narrow_dips(power); });
}

/// With this seed, a difference by which the search judges its way vanishes by chance.
TEST(Integrate, ADipIsNotPassedBecauseOneStretchSeemsSmooth) {
  Random dice({2229, 0}, 0);
  check_narrow_dips([&](double low, double high) { return std::pow(10, dice.uniform(low, high)); });
}

TEST(Integrate, ADipIsNotPassedFromAnyStartThoughItsTraceIsOnlyJustAboveTheLimit) {
  int passed = 0;
  for (int first = 0; first < 1000; ++first) {
    std::array state{first / 2000.0};
    integrate(state, 4 + first % 31, [](const auto& y) {
      const double bound = (1 - y[0]) * (1 - y[0]) / 1.1e-14;
      return std::array{bound / (1 + bound) - 0.5};
    });
    passed += state[0] > 1 ? 1 : 0;
  }
  ASSERT_GT(passed, 0) << "this is right now: assert that, and take it out of docs/known-issues.md";
  GTEST_SKIP() << "a known bug: " << passed << " of 1000 pass it";
}

/// Only within 1 / rate of 1 is the rate negative. Beyond that the variable would run away.
TEST(Integrate, ANotchIsNotPassed) {
  for_many_settings([](auto power) {
    const double rate = power(9, 12), duration = power(0, 1);
    std::array state{power(-2, -0.1)};
    for (int step = 0; step < 3; ++step)
      integrate(state, duration, [&](const auto& y) { return std::array{rate * std::abs(1 - y[0]) - y[0]}; });
    EXPECT_NEAR(state[0], 1, 1e-5) << rate;
  });
}

TEST(Integrate, ANotchWhoseFlanksShowIsNotPassedThoughItsRateOnlyTouchesZero) {
  for_some_settings([](auto power) {
    const double half = power(-9, -4);
    std::array state{power(-2, -0.1)};
    integrate(state, power(0.5, 1),
              [&](const auto& y) { return std::array{std::abs(1 - y[0]) / (half + std::abs(1 - y[0]))}; });
    EXPECT_NEAR(state[0], 1, 1e-9) << half;
  });
}

TEST(Integrate, ANotchMayBeNarrowerThanTheGapBetweenTwoDoubles) {
  std::array state{0.5};
  const auto rates = [](const auto& y) {
    return std::array{std::min(1e17 * std::abs(1.1 * y[0] - 1), 1e10) - y[0]};
  };
  integrate(state, 1, rates);
  ASSERT_GT(state[0], 1) << "this is right now: assert that, and take it out of docs/known-issues.md";
  GTEST_SKIP() << "without bounds, no fix can exist: it is " << state[0] << ", and should be 1 / 1.1";
}

TEST(Integrate, ANotchWithLevelSidesIsNotPassed) {
  const auto rates = [](const auto& y) { return std::array{std::min(1.0, std::abs(1 - y[0]) / 1e-4) - 0.5}; };
  std::array bounded{0.3}, state{0.3};
  integrate(bounded, 2, rates, std::array{Bounds{0, 1}});
  EXPECT_NEAR(bounded[0], 1, 1e-4);
  integrate(state, 2, rates);
  ASSERT_GT(state[0], 1) << "this is right now: assert that, and take it out of docs/known-issues.md";
  GTEST_SKIP() << "a known bug: it is " << state[0] << ", and should be 0.99995";
}

TEST(Integrate, SeveralVariablesSlideAlongTheirNarrowPole) {
  for_some_settings([](auto power) {
    const double half = power(-13, -8), weight = power(-0.3, 0), back = power(-1.3, -0.5);
    std::array state{0.1, 0.1};
    for (int step = 0; step < 4; ++step) {
      integrate(state, 6, [&](const auto& y) {
        const double left = 1 - y[0] - weight * y[1];
        return std::array{3 * left / (half + left) - y[0], y[0] - back * y[1]};
      });
    }
    EXPECT_NEAR(state[0], back / (back + weight), 1e-4) << half;
  });
}

TEST(Integrate, AVariableFollowsAPoleOrAKinkThatMoves) {
  for_some_settings([](auto power) {
    const double width = power(-12, -6), duration = power(0.3, 0.7);
    for (const bool is_kink : {false, true}) {
      std::array state{0.0, 0.0};
      integrate(state, duration, [&](const auto& y) {
        const double lack = 1 + std::sin(y[1]) / 4 - y[0];
        return std::array{(is_kink ? std::max(0.0, lack / width) : 3 * lack / (width + lack)) - y[0], 1.0};
      });
      EXPECT_NEAR(state[0], 1 + std::sin(duration) / 4, 1e-4) << width;
    }
  });
}

TEST(Integrate, AFastValveLetsTheSurplusThrough) {
  for_some_settings([](auto power) {
    const double rate = power(6, 12), duration = power(0.3, 1);
    for (const double back : {0.0, power(-0.3, 0.3)}) {
      std::array state{0.0, 0.0};
      integrate(state, duration, [&](const auto& y) {
        const double flow = rate * std::max(0.0, y[0] - 1 - back * y[1]);
        return std::array{1 - flow, flow};
      });
      EXPECT_NEAR(state[1], (duration - 1) / (1 + back), 1e-4 * duration) << rate;
    }
  });
}

TEST(Integrate, ARootMayBalanceFarBelowTheTolerance) {
  std::array level{1.0};
  integrate(level, 10, [](const auto& y) { return std::array{0.01 - 1e7 * std::sqrt(y[0])}; });
  EXPECT_NEAR(level[0], 1e-18, 1e-21);
  for_some_settings([](auto power) {
    const double rate = power(1, 13), supply = power(-4, 1), duration = power(0, 2),
                 exponent = power(-1, -0.1);
    for (const double first : {0.0, 1.0}) {
      std::array state{first, 0.0};
      for (int step = 0; step < 3; ++step) {
        integrate(state, duration, [&](const auto& y) {
          const double used = rate * std::pow(y[0], exponent);
          return std::array{supply - used, used};
        });
      }
      const double balance = std::pow(supply / rate, 1 / exponent), all = first + 3 * duration * supply;
      EXPECT_NEAR(state[0], balance, 2e-9 + 1e-3 * balance) << rate;
      EXPECT_NEAR(state[0] + state[1], all, 1e-3 * all) << rate;
    }
  });
}

/// An infection spreads by the share that is infected, while all die at one rate. Later, newcomers may
/// arrive.
TEST(Integrate, VariablesWhoseSumIsBelowTheLineMayDieOutTogether) {
  for_some_settings([](auto power) {
    const double duration = power(1, 3), death = power(-1, 2);
    for (const double supply : {0.0, power(-2, 4)}) {
      std::array state{0.9, 0.1, 0.0};
      for (int step = 0; step < 4; ++step) {
        integrate(state, duration, [&](const auto& y) {
          const double infected = y[0] * y[1] / (y[0] + y[1]);
          return std::array{(y[2] > 2.53 * duration ? supply : 0) - infected - death * y[0],
                            infected - death * y[1], 1.0};
        });
      }
      const double all =
          std::exp(-4 * death * duration) - supply / death * std::expm1(-1.47 * death * duration);
      EXPECT_NEAR(state[0] + state[1], all, 1e-50 + 1e-2 * all) << death * duration;
    }
  });
}

TEST(Integrate, APhaseGoesOnTurningHoweverSmallItsAmplitude) {
  std::array state{1.0, 0.0, 0.0};
  for (int step = 0; step < 10; ++step) {
    integrate(state, 10, [](const auto& y) {
      return std::array{y[1] - 5 * y[0], -y[0] - 5 * y[1], y[0] / std::hypot(y[0], y[1])};
    });
  }
  EXPECT_NEAR(state[2], std::sin(100.0), 0.01);
}

/// Both floats underflow, which makes the plain ratio 0 / 0.
TEST(Integrate, ARatioOfFloatsDiesOutIfItIsGuardedAndElseIsRefusedAsNaN) {
  const auto after = [](double duration, bool is_guarded) {
    std::array state{1.0, 0.5};
    integrate(state, duration, [&](const auto& y) {
      const auto sum = static_cast<float>(y[0] + y[1]);
      const double share = is_guarded && sum == 0 ? 0 : static_cast<float>(y[0]) / sum;
      return std::array{-y[0] * (1 + share), -y[1]};
    });
    return state;
  };
  EXPECT_THROW(after(1000, false), std::range_error);
  for (const double level : after(1000, true)) EXPECT_TRUE(level >= 0 && level < 1e-30) << level;
  for (const bool is_guarded : {false, true}) {
    const auto [x, y] = after(5, is_guarded);
    EXPECT_NEAR(y, 0.5 * std::exp(-5), 1e-7);
    EXPECT_NEAR(std::log(x / y) - y / x, std::log(2) - 0.5 - 5, 1e-4);  // r = x / y has r' = -r^2 / (1 + r)
  }
}

TEST(Integrate, StiffRatesMayBeFloats) {
  for_some_settings([](auto power) {
    const auto rate = static_cast<float>(power(3, 10));
    const double duration = power(0, 1.5);
    std::array state{0.0, 1.0};
    integrate(state, duration, [&](const auto& y) {
      const auto follower = static_cast<float>(y[0]), leader = static_cast<float>(y[1]);
      return std::array<double, 2>{rate * (leader - follower), -0.01F * leader};
    });
    EXPECT_NEAR(state[0], std::exp(-0.01 * duration), 1e-4) << rate;
  });
}

TEST(Integrate, APulseCountsWheneverItComesAndHoweverHighItIs) {
  for_many_settings([](auto power) {
    const double duration = power(-1, 2), now = power(-2, 7), height = power(-2, 12);
    const double begin = now + duration * power(-2, -0.3), width = duration * power(-0.95, -0.4);
    std::array state{0.0, now};
    integrate(state, duration, [&](const auto& y) {
      return std::array{y[1] >= begin && y[1] < begin + width ? height : 0, 1.0};
    });
    EXPECT_NEAR(state[0] / (height * width), 1, 5e-3);
    EXPECT_NEAR(state[1], now + duration, 1e-12 * (now + duration));
  });
}

TEST(Integrate, AStiffVariableFollowsARhythmAtAnyTime) {
  for_many_settings([](auto power) {
    const double rate = power(1, 8), pace = power(-1, 1), now = power(0, 7);
    const auto exact = [&](double time) {
      return 2 + rate * (rate * std::sin(pace * time) - pace * std::cos(pace * time)) /
                     (rate * rate + pace * pace);
    };
    std::array state{exact(now), now};
    integrate(state, 10, [&](const auto& y) {
      return std::array{rate * (2 + std::sin(pace * y[1]) - y[0]), 1.0};
    });
    EXPECT_NEAR(state[0], exact(now + 10), 2e-4);
  });
}

TEST(Integrate, AFastDecayMayFeedAPowerThatIsNotWhole) {
  for_many_settings([](auto power) {
    const double rate = power(1, 12), exponent = power(0, 0.7);
    std::array state{1.0, 0.0};
    for (int step = 0; step < 3; ++step) {
      integrate(state, 60, [&](const auto& y) {
        return std::array{-rate * y[0], rate * std::pow(y[0], exponent)};
      });
    }
    EXPECT_TRUE(state[0] >= 0 && state[0] < 1e-9);
    EXPECT_NEAR(state[1], 1 / exponent, 2e-4);
  });
}

/// As in Python, where no rate has a value if one divides by zero.
TEST(Integrate, ASignalFadesWithoutReachingAZeroAtWhichTheRatesHaveNoValue) {
  for_some_settings([](auto power) {
    const double decay = power(0, 4), half = power(-4, 0);
    const auto rates = [&](const auto& y) {
      if (y[0] == 0) return std::array<double, 3>{NAN, NAN, NAN};
      const double active = 1 / (1 + half / y[0]);
      return std::array{-decay * y[0], decay * active, active - y[2]};
    };
    std::array free{1.0, 0.0, 0.0}, bounded = free;
    for (int step = 0; step < 60; ++step) {
      integrate(free, 1, rates);
      integrate(bounded, 1, rates, std::array{Bounds{.lower = 0}, Bounds{}, Bounds{}});
      for (const auto& state : {free, bounded}) ASSERT_TRUE(state[0] > 0 && state[2] >= 0) << step;
    }
    for (const auto& state : {free, bounded}) EXPECT_NEAR(state[1] / std::log1p(1 / half), 1, 1e-4);
  });
}

TEST(Integrate, NoNumberOfPolesIsPassed) {
  for (const double shift : {0.0, -5.0, 1000.0}) {
    const auto square = [&](double y) { return (y - shift) * (y - shift); };
    std::array two{shift + 1, shift + 1};
    EXPECT_THROW(integrate(two, 2,
                           [&](const auto& y) {
                             return std::array{square(y[0]), square(y[1])};
                           }),
                 std::range_error);
  }
  std::array four{1.0, 1.0, 1.0, 1.0};
  const auto crosswise = [](const auto& y) {
    return std::array{y[1] * y[1], y[0] * y[0], y[3] * y[3], y[2] * y[2]};
  };
  EXPECT_THROW(integrate(four, 2, crosswise), std::range_error);
}

TEST(Integrate, AFastVariableThatExcitesItselfMayBeHeldByAnother) {
  std::array state{1.0, 1.0};
  integrate(state, 100, [](const auto& y) {
    return std::array{1e7 * (1 + y[0] - y[1]), 1e7 * (6 * y[0] - 3 * y[1])};
  });
  EXPECT_NEAR(state[0], 1, 1e-4);
  EXPECT_NEAR(state[1], 2, 1e-4);
}

TEST(Integrate, AFastExchangeKeepsItsMass) {
  std::array state{1.0, 0.0, 0.0};
  for (int step = 0; step < 100; ++step) {
    integrate(state, 6, [](const auto& y) {
      return std::array{1e10 * y[1] - 1e10 * y[0], 1e10 * y[0] - (1e10 + 1.0 / 128) * y[1], y[1] / 128};
    });
  }
  EXPECT_NEAR(state[0] + state[1] + state[2], 1, 0.02);
}

TEST(Integrate, AnOscillatorPassesZeroHundredsOfTimes) {
  std::array state{1.0, 0.0};
  integrate(state, 200 * pi, [](const auto& y) { return std::array{y[1], -y[0]}; });
  EXPECT_LT(std::hypot(state[0] - 1, state[1]), 0.01);
}

}  // namespace
}  // namespace halo
