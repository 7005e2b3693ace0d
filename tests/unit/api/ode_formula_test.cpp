// Rates as formulas. The answers come from closed forms; test_equations.py compares with SciPy.
#include <gtest/gtest.h>

#include <functional>
#include <halo/ode.hpp>

namespace halo {
namespace {

/// Calls check(power) for each seed. power(low, high) draws 10 to a power between those.
void for_drawn_powers(uint64_t seeds, const auto& check) {
  for (uint64_t seed = 0; seed < seeds; ++seed) {
    SCOPED_TRACE(seed);
    Random dice({seed, 0}, 0);
    check([&](double low, double high) { return std::pow(10, dice.uniform(low, high)); });
  }
}

/// So that all tests share one instance of the solver, which takes long to compile.
struct AnyFormula {
  using Range = detail::Interval<double>;
  std::function<void(const std::array<double, 2>&, std::array<double, 2>&)> of_numbers;
  std::function<void(const std::array<Range, 2>&, std::array<Range, 2>&)> of_ranges;

  void operator()(const std::array<double, 2>& y, std::array<double, 2>& change) const {
    of_numbers(y, change);
  }
  void operator()(const std::array<Range, 2>& y, std::array<Range, 2>& change) const { of_ranges(y, change); }
};

std::array<double, 2> solved(std::array<double, 2> state, double duration, const auto& formula,
                             const auto&... bounds) {
  integrate(state, duration, AnyFormula{formula, formula}, bounds...);
  return state;
}

TEST(IntegrateAFormula, TheManualsExampleTakesOneSubStep) {
  int calls = 0;
  const auto [rna, protein] = solved({0, 0}, 0.1, [&](const auto& y, auto& change) {
    ++calls;
    change = {1 - 0.2 * y[0], 5 * y[0] - 0.01 * y[1]};
  });
  EXPECT_EQ(calls, 8 + 1);  // the last is with intervals
  EXPECT_NEAR(rna, -5 * std::expm1(-0.02), 1e-9);
  EXPECT_NEAR(protein, -2500 * std::expm1(-0.001) + 25 / 0.19 * (std::exp(-0.02) - std::exp(-0.001)), 1e-9);
}

TEST(IntegrateAFormula, ADecayOrAGrowthIsRightAtAnyRateAndHoweverFaint) {
  for (const double rate : {0.0, 0.01, 1.0, 2.5, 4.0, 10.0, 50.0, 1e3, 1e9, -1.0, -5.0, -20.0}) {
    const auto decay = [&](const auto& y, auto& change) { change[0] = -rate * y[0]; };
    const auto [level, unset] = solved({1, 3}, 1, decay);
    EXPECT_NEAR(level, std::exp(-rate), 1e-9 + 1e-4 * std::exp(-rate)) << rate;
    EXPECT_GE(level, 0);
    EXPECT_EQ(unset, 3);
    EXPECT_NEAR(solved({1e-15, 0}, 1, decay)[0] / 1e-15, std::exp(-rate), 1 + 0.01 * std::exp(-rate)) << rate;
  }
}

/// The method's own estimate of the error is 0 for a sub-step from the first of these starts to -4.3.
TEST(IntegrateAFormula, LogisticGrowthTakesNoWildSubStep) {
  const auto error = [](double first, double rate) {
    const auto growth = [&](const auto& y, auto& change) { change[0] = rate * y[0] * (1 - y[0]); };
    return std::abs(solved({first, 0}, 1, growth)[0] * (1 + (1 / first - 1) * std::exp(-rate)) - 1);
  };
  double worst = error(0.91542673717868817, 3.5924330657991761);
  Random dice({1, 0}, 0);
  for (int call = 0; call < 100'000; ++call) {
    const double first = dice.uniform(0.001, 1);
    worst = std::max(worst, error(first, dice.uniform(0, 6)));
  }
  EXPECT_LT(worst, 1e-4);
}

/// Each of these rates is level but for a narrow stop at 1, so a long sub-step that passes it seems exact.
TEST(IntegrateAFormula, NoOperationHidesAStop) {
  for_drawn_powers(40, [](auto power) {
    const double width = power(-12, -5), wide = power(-3.2, -2.5), first = power(-2, -0.1),
                 duration = power(0.5, 2);
    const auto check = [&](const char* name, const auto& flow) {
      const auto formula = [&](const auto& y, auto& change) { change[0] = flow(1 - y[0]) - 0.5; };
      EXPECT_NEAR(solved({first, 0}, duration, formula)[0], 1, 0.01) << name;
    };
    check("a pole", [&](const auto& left) { return left / (width + left); });
    check("a dip", [&](const auto& left) { return left * left / (width + left * left); });
    check("a power", [&](const auto& left) { return 1 - 1 / (1 + lanes::pow(left / wide, 4)); });
    check("a negative power", [&](const auto& left) { return 1 - width * lanes::pow(width + left, -1); });
    check("a notch", [&](const auto& left) { return lanes::abs(left) / (width + lanes::abs(left)); });
  });
}

/// The long way may miss a pulse of under a tenth of the duration. The short one must never leap over one.
TEST(IntegrateAFormula, NoOperationHidesAPulse) {
  for_drawn_powers(100, [](auto power) {
    const double middle = 0.2 + 0.6 * power(-1, 0), half = 0.06;
    const auto area = [&](const auto& height) {
      const auto formula = [&](const auto& y, auto& change) { change = {height((y[1] - middle) / half), 1}; };
      return solved({0, 0}, 1, formula)[0] / half;
    };
    EXPECT_NEAR(area([](const auto& t) { return lanes::where((t > -1) & (t <= 1), 1.0, 0.0); }), 2, 0.01);
    EXPECT_NEAR(area([](const auto& t) { return lanes::where((t < -1) | (t >= 1), 0.0, 1.0); }), 2, 0.01);
    EXPECT_NEAR(area([](const auto& t) { return lanes::max(0, lanes::min(1 + t, 1 - t)); }), 1, 0.03);
    EXPECT_NEAR(area([](const auto& t) { return 1 - lanes::clamp(t * t, 0, 1); }), 4.0 / 3, 0.03);
    EXPECT_NEAR(area([](const auto& t) { return lanes::exp(-4 * t * t); }), std::sqrt(pi) / 2, 0.01);
    EXPECT_NEAR(area([](const auto& t) { return lanes::tanh(20 * (t + 1)) - lanes::tanh(20 * (t - 1)); }), 4,
                0.01);
  });
}

TEST(IntegrateAFormula, AProductOfManySmoothFactorsHidesNoPulse) {
  for (double middle = 0.2; middle < 0.8; middle += 0.01) {
    const auto area = [&](const auto& power_256) {
      const auto formula = [&](const auto& y, auto& change) {
        change = {power_256(1 - (y[1] - middle) * (y[1] - middle)), 1};
      };
      return solved({0, 0}, 1, formula)[0];
    };
    const auto by_pow = [](const auto& x) { return lanes::pow(lanes::pow(lanes::pow(x, 8), 8), 4); };
    const auto by_squaring = [](auto x) {
      for (int i = 0; i < 8; ++i) x *= x;
      return x;
    };
    const double expected = std::sqrt(pi) * std::exp(std::lgamma(257) - std::lgamma(257.5));
    EXPECT_NEAR(area(by_pow), expected, 1e-4) << middle;
    EXPECT_NEAR(area(by_squaring), expected, 1e-4) << middle;
  }
}

double worst_error_of_a_tent(const auto& solve) {
  double worst = 0;
  for (double middle = 0.2; middle < 0.8; middle += 0.001) {
    const auto tent = [&](const auto& y, auto& change) {
      change = {lanes::max(0, 1 - lanes::abs(y[1] - middle) / 0.06) / 0.06, 1};
    };
    worst = std::max(worst, std::abs(solve(tent) - 1));
  }
  return worst;
}

TEST(IntegrateAFormula, AKinkAddsNoMoreErrorThanIsTolerated) {
  EXPECT_LT(worst_error_of_a_tent([](const auto& tent) { return solved({0, 0}, 1, tent)[0]; }), 1e-4);
}

TEST(IntegrateAFormula, AKinkAddsNoMoreErrorToOtherRatesEither) {
  const double worst = worst_error_of_a_tent([](const auto& tent) {
    std::array<double, 2> state{};
    integrate(state, 1, [&](const auto& y) { return detail::evaluate(tent, y); });
    return state[0];
  });
  EXPECT_LT(worst, 1e-4);
}

/// In one sub-step, both estimates of this dose's error are small by chance.
TEST(IntegrateAFormula, NoKinkAddsMuchMoreErrorToOtherRates) {
  constexpr double duration = 0.8502548051616132;
  const auto dose = [&](const auto& y, auto& change) {
    const auto tent = 1 - lanes::abs(y[1] / duration - 0.2 - 12.651520917568273 / 40) * 4;
    change = {9.737445117695342 * lanes::max(0, tent) - 8.419641035188821 * y[0], 1};
  };
  const double level = solved({0, 0}, duration, dose)[0];
  std::array<double, 3> state{0, 0, 0.8862474587513134};
  integrate(state, duration, [&](const auto& y) {
    const auto [made, pace] = detail::evaluate(dose, std::array{y[0], y[1]});
    return std::array{made, pace, 4.929535477132294 * (0.5 - y[2])};
  });
  const double error = std::abs(state[0] / level - 1);
  ASSERT_GT(error, 3e-4) << "this is right now: assert that, and take it out of docs/known-issues.md";
  GTEST_SKIP() << "a known bug: the level is off by " << error;
}

/// Most of these are level to the last digit on both sides, so that no sample shows them.
TEST(IntegrateAFormula, NoNotchIsPassed) {
  for_drawn_powers(10, [](auto power) {
    const double width = power(-4.5, -2), narrow = power(-12, -8), first = power(-2, -0.1),
                 duration = power(0.5, 1);
    const auto check = [&](const char* name, const auto& flow) {
      for (const double loss : {0.0, 0.5}) {
        const auto formula = [&](const auto& y, auto& change) { change[0] = flow(1 - y[0]) - loss; };
        EXPECT_NEAR(solved({first, 0}, duration, formula)[0], 1, 0.01) << name << " less " << loss;
        EXPECT_NEAR(solved({first, 0}, duration, formula, std::array{Bounds{0, 2}, Bounds{}})[0], 1, 0.01)
            << name << " less " << loss << ", within bounds";
      }
    };
    check("saturable", [&](const auto& left) { return lanes::abs(left) / (width + lanes::abs(left)); });
    check("min", [&](const auto& left) { return lanes::min(1, lanes::abs(left) / width); });
    check("tanh", [&](const auto& left) { return lanes::tanh(lanes::abs(left) / width); });
    check("expm1", [&](const auto& left) { return -lanes::expm1(-lanes::abs(left) / width); });
    check("exp", [&](const auto& left) { return 1 - lanes::exp(-lanes::pow(left / width, 2)); });
    check("narrow", [&](const auto& left) { return lanes::abs(left) / (narrow + lanes::abs(left)); });
    check("Hill", [&](const auto& left) { return left * left / (narrow * narrow + left * left); });
  });
}

TEST(IntegrateAFormula, AFlowEndsAtTheTipOfANarrowNotch) {
  for_drawn_powers(20, [](auto power) {
    const double width = power(-13, -6), first = power(-2, -0.1);
    int calls = 0;
    const auto [share, product] = solved({first, 0}, 4, [&](const auto& y, auto& change) {
      ++calls;
      const auto flow = lanes::abs(1 - y[0]) / (width + lanes::abs(1 - y[0]));
      change = {flow, flow};
    });
    EXPECT_NEAR(share, 1, 1e-9);
    EXPECT_NEAR(product, 1 - first, 1e-4);
    EXPECT_LT(calls, 1'000'000);
  });
}

TEST(IntegrateAFormula, ANotchWithLevelSidesHoldsAVariableHoweverNarrow) {
  const auto level_after = [](double width, double loss) {
    return solved({0.3, 0}, 4, [&](const auto& y, auto& change) {
      change[0] = lanes::min(1, lanes::abs(1 - y[0]) / width) - loss;
    })[0];
  };
  EXPECT_NEAR(level_after(1e-10, 0.5), 1, 1e-9);
  for_drawn_powers(40, [&](auto power) {
    const double width = power(-11, -4), loss = power(-0.7, -0.3);
    EXPECT_NEAR(level_after(width, loss), 1 - width * loss, 1e-9);
  });
}

/// The second variable is the time, or an inhibitor that is absent.
TEST(IntegrateAFormula, NoDriveHidesANotch) {
  for_drawn_powers(20, [](auto power) {
    const double width = power(-8, -3), speed = power(0.5, 1.3), first = 1 - power(-2, -0.5);
    const auto check = [&](const char* name, double pace, const auto& drive) {
      const auto formula = [&](const auto& y, auto& change) {
        change = {speed * drive(y[1]) * lanes::min(1, lanes::abs(1 - y[0]) / width), pace};
      };
      EXPECT_NEAR(solved({first, 0}, 1, formula)[0], 1, 1e-5) << name;
    };
    check("rising", 1, [](const auto& time) { return time; });
    check("a wave", 1, [](const auto& time) { return 1 + lanes::sin(9 * time) / 2; });
    check("an absent inhibitor", 0,
          [](const auto& inhibitor) { return 1 / (1 + lanes::pow(inhibitor, 2.5)); });
  });
}

TEST(IntegrateAFormula, ASteepSwitchOrARootOfZeroAddsLittleError) {
  for_drawn_powers(300, [](auto power) {
    const double at = power(-1, -0.1), width = power(-9, -3);
    const auto area = [&](const auto& height) {
      return solved({0, 0}, 1, [&](const auto& y, auto& change) { change = {height(y[1] - at), 1}; })[0];
    };
    EXPECT_NEAR(area([&](const auto& t) { return 1 + lanes::tanh(t / width); }) / (1 - at), 2, 2e-4);
    EXPECT_NEAR(area([](const auto& t) { return lanes::sqrt(lanes::max(-t, 0)); }) / std::pow(at, 1.5),
                2.0 / 3, 1e-4);
  });
}

/// Ranges are wide for a difference of large terms, so it takes many to show that there is no dip.
TEST(IntegrateAFormula, ItTakesAtMostTwiceTheCallsOfOtherRates) {
  int calls = 0;
  const auto tight_binding = [&](const auto& y, auto& change) {
    ++calls;
    const auto sum = y[0] + y[1] + 1e-6;
    change.fill(1 - (sum - lanes::sqrt(sum * sum - 4 * y[0] * y[1])) / 2);
  };
  int as_formula = 0, as_any = 0;
  for (double first = 0.5; first < 2; first += 0.1) {
    std::array state{first, first};
    const double level = solved(state, 5, tight_binding)[0];
    as_formula += std::exchange(calls, 0);
    integrate(state, 5, [&](const auto& y) { return detail::evaluate(tight_binding, y); });
    as_any += std::exchange(calls, 0);
    EXPECT_NEAR(level, state[0], 1e-4);
  }
  ASSERT_GT(as_formula, 2 * as_any)
      << "this is right now: assert that, and take it out of docs/known-issues.md";
  GTEST_SKIP() << "a known bug: " << as_formula << " calls for " << as_any;
}

TEST(IntegrateAFormula, ANotchThatStopsNothingIsPassed) {
  for_drawn_powers(40, [](auto power) {
    const double width = power(-18, -2), floor = power(-3, -0.1), first = power(-2, -0.1);
    const auto shallow = [&](const auto& y, auto& change) {
      change[0] = floor + (1 - floor) * lanes::min(1, lanes::abs(1 - y[0]) / width);
    };
    const double delay = 2 * width * (-std::log(floor) / (1 - floor) - 1);
    EXPECT_NEAR(solved({first, 0}, 3, shallow)[0], first + 3 - delay, 1e-3);
    // The tip overtakes the variable at the time `meeting`.
    const auto moving = [](const auto& y, auto& change) { change = {lanes::abs(y[0] - y[1]), 2}; };
    const double meeting = std::log(2 / (2 - first));
    EXPECT_NEAR(solved({first, 0}, 3, moving)[0], 4 + 2 * std::exp(meeting - 3), 1e-3);
  });
}

TEST(IntegrateAFormula, ANotchThatStopsNothingMayBeOnlySomeDoublesWide) {
  for_drawn_powers(100, [](auto power) {
    const double width = power(-15.2, -13), floor = power(-3, -2);
    const auto shallow = [&](const auto& y, auto& change) {
      change[0] = floor + (1 - floor) * lanes::min(1, lanes::abs(1 - y[0]) / width);
    };
    EXPECT_NEAR(solved({0.3, 0}, 3, shallow)[0], 3.3, 1e-4) << width;
  });
}

TEST(IntegrateAFormula, GoldmansHoleIsCrossedWhereverItLies) {
  for_drawn_powers(100, [](auto power) {
    const double hole = -power(-1, 2), first = power(-1, 0.5), leak = power(-1, 1);
    const auto after = [&](double at) {
      return solved({at + first, 0}, 5,
                    [&](const auto& y, auto& change) {
                      const auto x = (y[0] - at) / 26;
                      change[0] = -x / (1 - lanes::exp(-x)) - leak;
                    })[0] -
             at;
    };
    EXPECT_NEAR(after(hole), after(0), 1e-3) << hole;
  });
}

TEST(IntegrateAFormula, AnIntervalHoldsEveryValue) {
  int smooth = 0;
  for_drawn_powers(3000, [&](auto power) {
    const auto signed_power = [&] { return power(-1, 0.7) - power(-1, 0.3); };
    const double x = signed_power(), y = signed_power(), dx = power(-2, 0.5), dy = power(-2, 0.5);
    const AnyFormula::Range xs(x - dx * power(-2, 0), x + dx, true), ys(y - dy, y + dy * power(-2, 0), true);
    const auto all = [](const auto& a, const auto& b) {
      auto sum = a;
      sum += b, sum *= a, sum -= 1, sum /= -3;
      return std::array{sum,
                        a - b,
                        a * b,
                        a / b,
                        2 / b,
                        lanes::abs(a),
                        lanes::min(a, b),
                        lanes::max(a, b),
                        lanes::sqrt(a),
                        lanes::cbrt(a),
                        lanes::log(a),
                        lanes::log1p(a),
                        lanes::exp(a),
                        lanes::expm1(a),
                        lanes::tanh(a),
                        lanes::sin(a),
                        lanes::cos(a),
                        lanes::pow(a, 2),
                        lanes::pow(a, 3),
                        lanes::pow(a, 0),
                        lanes::pow(a, -1.5),
                        lanes::pow(a, -1),
                        lanes::pow(a, -2),
                        lanes::pow(a, 2.5),
                        lanes::pow(a, 11),
                        0 * (a / b),
                        lanes::min(1, 1 / lanes::abs(a)),
                        lanes::pow(a, b),
                        lanes::pow(2, b),
                        lanes::where((a < b) & !(b >= 1), a, b),
                        lanes::where(lanes::max(a, b) == b, a, b),
                        lanes::where(lanes::min(a, 1) != 1, a, b),
                        lanes::where(true, a, b)};
    };
    const auto ranges = all(xs, ys);
    const auto values = all(x, y);
    for (size_t i = 0; i < values.size(); ++i) {
      smooth += ranges[i].is_smooth ? 1 : 0;
      if (std::isnan(values[i]) && !ranges[i].is_smooth) continue;
      EXPECT_TRUE(ranges[i].low <= values[i] && values[i] <= ranges[i].high) << i;
    }
  });
  EXPECT_GT(smooth, 30'000);
}

TEST(IntegrateAFormula, VariablesThatDieOutKeepTheirProportions) {
  const auto [well, ill] = solved({0.9, 0.1}, 3, [](const auto& y, auto& change) {
    const auto infected = y[0] * y[1] / (y[0] + y[1]);
    change = {-infected - 12 * y[0], infected - 12 * y[1]};
  });
  EXPECT_NEAR(ill / (well + ill), 1 / (1 + 9 * std::exp(-3)), 1e-4);
}

TEST(IntegrateAFormula, ABoundThatIsOnlyBrushedHoldsTheVariable) {
  for_drawn_powers(100, [](auto power) {
    const double peak = power(-0.5, -0.1), over = power(-3, -1);
    const auto parabola = [&](const auto& y, auto& change) {
      change = {2 * (1 + over) * (peak - y[1]) / (peak * peak), 1};
    };
    const double fall = (1 + over) * (1 - peak) * (1 - peak) / (peak * peak);
    EXPECT_NEAR(solved({0, 0}, 1, parabola, std::array{Bounds{.upper = 1}, Bounds{}})[0], 1 - fall, 1e-4);
  });
}

TEST(IntegrateAFormula, WhatHasNoAnswerIsRefused) {
  const auto square = [](const auto& y, auto& change) { change[0] = y[0] * y[0]; };
  EXPECT_THROW(solved({1, 0}, 2, square), std::range_error);
  EXPECT_THROW(solved({1, 0}, 1, [](const auto& y, auto& change) { change[0] = lanes::sqrt(-y[0]); }),
               std::range_error);
  for (const double duration : {-1.0, double{NAN}, double{INFINITY}})
    EXPECT_THROW(solved({0, 0}, duration, square), std::invalid_argument);
  EXPECT_THROW(solved({2, 0}, 0, square, std::array{Bounds{0, 1}, Bounds{}}), std::invalid_argument);
  EXPECT_EQ(solved({2, 0}, 0, square)[0], 2);
}

}  // namespace
}  // namespace halo
