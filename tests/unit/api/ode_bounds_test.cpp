// The answers come from closed forms, and from Boost's odeint.
#include <gmock/gmock.h>

#include <boost/numeric/odeint/integrate/integrate_adaptive.hpp>
#include <boost/numeric/odeint/stepper/bulirsch_stoer.hpp>
#include <halo/ode.hpp>

namespace halo {
namespace {

class IntegrateWithin : public testing::TestWithParam<bool> {
 protected:
  static Bounds between(double lower, double upper) { return {lower, upper, GetParam()}; }
  static Bounds free() { return {.smooth = GetParam()}; }

  /// Also checks every state that the rates are given.
  template <size_t count>
  static void advance(std::array<double, count>& state, double duration, const auto& rates,
                      const std::array<Bounds, count>& bounds, Tolerance tolerance = {}) {
    int outside = 0;
    const auto watched = [&](const std::array<double, count>& y) {
      for (size_t i = 0; i < count; ++i) outside += y[i] < bounds[i].lower || y[i] > bounds[i].upper ? 1 : 0;
      return rates(y);
    };
    integrate(state, duration, watched, bounds, tolerance);
    watched(state);
    EXPECT_EQ(outside, 0);
  }

  /// Calls check(dice, power) for each seed. power(low, high) draws 10 to a power between those.
  static void for_seeds(uint64_t seeds, const auto& check) {
    for (uint64_t seed = 0; seed < seeds; ++seed) {
      SCOPED_TRACE(seed);
      Random dice({seed, 0}, 0);
      EXPECT_NO_THROW(
          check(dice, [&](double low, double high) { return std::pow(10, dice.uniform(low, high)); }));
    }
  }
};

INSTANTIATE_TEST_SUITE_P(SmoothOrNot, IntegrateWithin, testing::Bool());

TEST_P(IntegrateWithin, AShareStopsAtOneHoweverNarrowThePoleAndHoweverItIsSpelt) {
  for (int decade = 6; decade <= 30; ++decade) {
    const double half = std::pow(10, -decade);
    for (const double back : {0.0, 0.01, 0.5}) {
      for (const bool adds_first : {false, true}) {
        std::array state{0.0};
        const auto rates = [&](const auto& y) {
          return std::array{(1 - y[0]) / (adds_first ? half + 1 - y[0] : half + (1 - y[0])) - back};
        };
        for (int step = 0; step < 3; ++step) {
          advance(state, 10, rates, std::array{between(0, 1)});
          EXPECT_NEAR(state[0], 1 - half * back / (1 - back), 2e-9) << half << " " << back;
        }
      }
    }
  }
}

/// Without bounds, ode_test.cpp passes this notch.
TEST_P(IntegrateWithin, ANotchAtABoundIsNotPassed) {
  std::array state{0.5};
  const auto rates = [](const auto& y) {
    return std::array{std::min(1e17 * std::abs(1.1 * y[0] - 1), 1e10) - y[0]};
  };
  advance(state, 1, rates, std::array{between(0, 1 / 1.1)});
  EXPECT_NEAR(state[0], 1 / 1.1, 1e-9);
}

/// An enzyme fills a store, which leaks. Once that is full, the enzyme takes only as much as leaks.
TEST_P(IntegrateWithin, WhatFeedsAVariableAtAnyBoundGivesOnlyWhatFits) {
  for_seeds(60, [](Random& dice, auto power) {
    const double way = dice.chance(0.5) ? 1 : -1, room = power(-2, 6);
    const double end = std::array{0.0, room, -room, room * power(-3, 2), -room * power(-3, 2)}[dice.pick(5)];
    const double start = end - way * room, half = room * power(-30, -7), leak = power(-2, -0.3);
    const double exponent = dice.chance(0.5) ? 1 : 2, duration = power(0.4, 2);
    const Bounds bounds = dice.chance(0.5) ? between(std::min(start, end), std::max(start, end))
                          : way > 0        ? between(-INFINITY, end)
                                           : between(end, INFINITY);
    const auto rates = [&](const auto& y) {
      const double bound = std::pow(way * (end - y[0]) / half, exponent), flow = bound / (1 + bound);
      return std::array{way * room * (flow - leak), flow};
    };
    std::array state{start, 0.0};
    for (int step = 1; step <= 3; ++step) {
      advance(state, duration, rates, std::array{bounds, free()});
      EXPECT_NEAR(state[0], end, 1e-8 + 2e-7 * room + 1e-8 * std::abs(end)) << half / room;
      EXPECT_NEAR(state[1], 1 + leak * duration * step, 1e-4 * state[1]) << half / room;
    }
  });
}

/// The leak grows with time, and outruns the enzyme from time 1 on.
TEST_P(IntegrateWithin, AVariableThatBeginsOnItsBoundLeavesItWhenItsRateTurns) {
  for_seeds(100, [](Random& dice, auto power) {
    const double top = std::array{0.0, 1.0, -3.0, 7.3}[dice.pick(4)], half = power(-30, -9);
    const double duration = dice.uniform(1.2, 3);
    const auto rates = [&](const auto& y) {
      const double flow = (top - y[0]) / (half + (top - y[0]));
      return std::array{flow - y[1], 1.0, flow};
    };
    std::array state{top, 0.0, 0.0};
    advance(state, duration, rates, std::array{between(top - 10, top), free(), free()});
    EXPECT_NEAR(state[0], top - (duration - 1) * (duration - 1) / 2, 2e-4) << half;
    EXPECT_NEAR(state[2], duration - 0.5, 2e-4) << half;
  });
}

/// Each enzyme could go faster than the supply, so every store stays empty and passes all of it on.
TEST_P(IntegrateWithin, AChainOfStoresOnTheirBoundsPassesItsSupplyOn) {
  for_seeds(60, [](Random& dice, auto power) {
    const double floor = std::array{0.0, 1.0, -2.0}[dice.pick(3)], supply = power(-2, -0.1);
    const std::array halves{power(-30, -9), power(-30, -9), power(-30, -9)};
    const auto rates = [&](const auto& y) {
      const auto flow = [&](size_t i) { return (y[i] - floor) / (halves[i] + (y[i] - floor)); };
      return std::array{supply - flow(0), flow(0) - flow(1), flow(1) - flow(2), flow(2)};
    };
    const Bounds store = between(floor, INFINITY);
    std::array state{floor, floor, floor, 0.0};
    advance(state, 5, rates, std::array{store, store, store, free()});
    EXPECT_NEAR(state[3], 5 * supply, 1e-4 * supply);
  });
}

/// The second spelling of the rate has rounding errors that are large beside the distance to the bound.
TEST_P(IntegrateWithin, AFastBindingSettlesAtAnyDistanceFromItsTotal) {
  for_seeds(50, [](Random& dice, auto power) {
    const double total = power(-3, 20), on = power(0, 9), off = on * power(-12, 0),
                 first = dice.uniform(0, 1);
    const double balance = on / (on + off),
                 expected = balance + (first - balance) * std::exp(-3 * (on + off));
    for (const bool cancels : {false, true}) {
      const auto rates = [&](const auto& y) {
        return std::array{cancels ? on * total - (on + off) * y[0] : on * (total - y[0]) - off * y[0]};
      };
      std::array state{first * total};
      for (int step = 0; step < 3; ++step) advance(state, 1, rates, std::array{between(0, total)});
      EXPECT_NEAR(state[0] / total, expected, 5e-5);
    }
  });
}

/// All die at one rate, so the infected share grows logistically however few are left.
TEST_P(IntegrateWithin, VariablesThatDieOutKeepTheirProportions) {
  const auto rates = [](const auto& y) {
    const double infected = y[0] * y[1] / (y[0] + y[1]);
    return std::array{-infected - 30 * y[0], infected - 30 * y[1]};
  };
  std::array state{0.9, 0.1};
  for (int step = 0; step < 3; ++step) advance(state, 1, rates, std::array{between(0, 1), between(0, 1)});
  EXPECT_NEAR(state[1] / (state[0] + state[1]), 1 / (1 + 9 * std::exp(-3)), 1e-4);
  EXPECT_NEAR((state[0] + state[1]) / std::exp(-90), 1, 1e-2);
}

/// The rate is cos(t), so the variable rests on each bound until the rate turns.
TEST_P(IntegrateWithin, AVariableThatIsPushedOutwardsIsHeldAndGoesFromBoundToBound) {
  for_seeds(100, [](Random& dice, auto power) {
    const double lower = std::array{0.0, -0.3, -5.0, 40.0}[dice.pick(4)], room = power(-3, 0);
    const double last = dice.uniform(0, pi), duration = 2.5 * pi + last;
    std::array state{lower, 0.0};
    advance(
        state, duration,
        [](const auto& y) {
          return std::array{std::cos(y[1]), 1.0};
        },
        std::array{between(lower, lower + room), free()});
    EXPECT_NEAR(state[0], lower + std::max(0.0, room - (1 - std::cos(last))), 2e-4);
  });
}

/// The bound adds what the free level ever lacks, which is most at the first trough of the wave.
TEST_P(IntegrateWithin, AStoreUnderAFastWaveLeavesItsBoundWhenItsRateTurns) {
  for_seeds(200, [](Random& dice, auto power) {
    const double pace = dice.uniform(44, 50), gain = dice.uniform(0.1, 0.3), phase = dice.uniform(pi, 2 * pi);
    const double relaxation = power(-1, 6);  // of a bystander, which may make the sub-steps implicit
    const auto rates = [&](const auto& y) {
      return std::array{std::sin(pace * y[1] + phase) + gain, 1.0, relaxation * (1 - y[2])};
    };
    const auto level = [&](double t) { return gain * t - std::cos(pace * t + phase) / pace; };
    const auto trough = [&](int turn) {
      return level(std::max(0.0, (2 * pi * turn - std::asin(gain) - phase) / pace));
    };
    std::array state{0.0, 0.0, 0.0};
    advance(state, 1, rates, std::array{between(0, INFINITY), free(), free()});
    EXPECT_NEAR(state[0], level(1) - std::min({level(0), trough(1), trough(2)}), 2e-5);
  });
}

/// The leak turns into a supply and back, so the store goes between its bound and a balance beside it.
TEST_P(IntegrateWithin, ANarrowStopAtABoundMayBeUnderAWave) {
  for_seeds(10, [](Random& dice, auto power) {
    const double half = power(-20, -8), duration = dice.uniform(2 * pi, 3 * pi);
    int calls = 0;
    const auto rates = [&](const auto& y) {
      const double flow = (1 - y[0]) / (half + (1 - y[0]));
      return ++calls, std::array{flow - std::sin(y[1]) / 2, 1.0, flow};
    };
    std::array state{1.0, 0.0, 0.0};
    advance(state, duration, rates, std::array{between(0, 1), free(), free()});
    EXPECT_NEAR(state[2], 1 + (1 - std::cos(duration)) / 2, 2e-4) << half;
    EXPECT_LT(calls, 3'000'000) << half;
  });
}

TEST_P(IntegrateWithin, ARateNeedsNoValueBeyondABound) {
  for (const double duration : {1.0, 1.9, 5.0}) {
    std::array state{0.0};
    advance(
        state, duration, [](const auto& y) { return std::array{std::sqrt(1 - y[0])}; },
        std::array{between(0, 1)});
    EXPECT_NEAR(state[0], 1 - std::pow(std::max(0.0, 1 - duration / 2), 2), 1e-5);
  }
}

TEST_P(IntegrateWithin, WhatABoundHoldsBackMayBeInfiniteOrSwingFast) {
  std::array state{0.5, 0.0};
  const std::array bounds{between(0, INFINITY), free()};
  advance(
      state, 2,
      [](const auto& y) {
        return std::array{0.1 * std::log(y[0]) - 1, 0.0};
      },
      bounds);
  EXPECT_EQ(state[0], 0);
  advance(state, 8,
          [](const auto& y) {
            return std::array{std::sin(30 * y[1]) / 2 - 1, 1.0};
          },
          bounds, {1e-8, 1e-12});
  EXPECT_EQ(state[0], 0);
}

TEST_P(IntegrateWithin, AVariableThatCannotMoveKeepsItsBits) {
  const std::array start{0.1, 0.9, 3.0, 1e-300, 0.3, 0.0};
  std::array state = start;
  advance(
      state, 1, [](const auto&) { return std::array{0.0, 0.0, 5.0, 0.0, 0.0, -1.0}; },
      std::array{between(0, 1), between(0, 1), between(3, 3), between(-1e300, 1e300), between(0.29, 1e9),
                 between(0, 0)});
  EXPECT_EQ(state, start);
}

/// Genes that switch each other on and off, each between bounds of its own, which it may come very near.
struct RandomNetwork {
  using Levels = std::array<double, 4>;
  struct Gene {
    double lower, room, on, off, half;
    size_t regulator;
    bool is_repressed;
  };
  std::array<Gene, 4> genes{};
  std::array<Bounds, 4> bounds{};
  Levels state{};
  double duration = 0;

  RandomNetwork(Random& dice, bool smooth) {
    const auto power = [&](double low, double high) { return std::pow(10, dice.uniform(low, high)); };
    for (size_t i = 0; i < 4; ++i) {
      const double room = power(-1, 3), lower = std::array{0.0, -room, -room / 3, 2 * room}[dice.pick(4)];
      genes[i] = {lower, room, power(-1, 2), power(-4, 1), power(-1.5, 0), dice.pick(4), dice.chance(0.5)};
      bounds[i] = {lower, lower + room, smooth};
      state[i] = lower + room * std::array{0.0, 1.0, dice.uniform(0, 1)}[dice.pick(3)];
    }
    duration = power(-1, 1);
  }

  Levels operator()(const Levels& y) const {
    const auto share = [&](size_t i) { return (y[i] - genes[i].lower) / genes[i].room; };
    Levels change{};
    for (size_t i = 0; i < 4; ++i) {
      const Gene& gene = genes[i];
      const double bound = std::pow(share(gene.regulator) / gene.half, 2);
      const double drive = 0.01 + (gene.is_repressed ? 1 : bound) / (1 + bound);
      change[i] = gene.room * (gene.on * drive * (1 - share(i)) - gene.off * share(i));
    }
    return change;
  }

  void expect_answer(const Levels& found) const {
    Levels truth = state;
    boost::numeric::odeint::integrate_adaptive(
        boost::numeric::odeint::bulirsch_stoer<Levels>(1e-12, 1e-12),
        [&](const Levels& y, Levels& change, double) { change = (*this)(y); }, truth, 0.0, duration, 1e-4);
    for (size_t i = 0; i < 4; ++i) EXPECT_NEAR(found[i], truth[i], 1e-4 * genes[i].room);
  }
};

TEST_P(IntegrateWithin, RandomNetworksAgreeWithAnotherSolver) {
  for_seeds(200, [](Random& dice, auto) {
    const RandomNetwork network(dice, GetParam());
    RandomNetwork::Levels state = network.state;
    advance(state, network.duration, network, network.bounds);
    network.expect_answer(state);
  });
}

TEST(IntegrateWithBounds, RoundingErrorIsNotTakenForASpike) {
  Random dice({351, 0}, 0);
  const RandomNetwork network(dice, true);
  RandomNetwork::Levels state = network.state;
  integrate(state, network.duration, network, network.bounds);
  network.expect_answer(state);
  state = network.state;
  integrate(state, network.duration, network);
  network.expect_answer(state);
}

TEST(IntegrateWithBounds, AnExtremelyFastVariableFollowsAWave) {
  const auto rates = [](const auto& y) {
    return std::array{1e12 * (0.5 + 0.499 * std::sin(y[1]) - y[0]), 1.0};
  };
  std::array state{0.0, 0.0};
  integrate(state, 10, rates, std::array{Bounds{0, 1, true}, Bounds{.smooth = true}});
  EXPECT_NEAR(state[0], 0.5 + 0.499 * std::sin(10), 1e-9);
  state = {};
  integrate(state, 10, rates);
  EXPECT_NEAR(state[0], 0.5 + 0.499 * std::sin(10), 1e-9);
}

TEST_P(IntegrateWithin, WhatMakesNoSenseIsRefusedAndLeavesTheState) {
  const auto refusal = [](double first, Bounds bounds, double rate = 1) -> std::string {
    std::array state{5.0, first};
    try {
      integrate(
          state, 1,
          [&](const auto&) {
            return std::array{1.0, rate};
          },
          std::array{free(), bounds});
    } catch (const std::exception& error) {
      EXPECT_EQ(state[0], 5);
      return error.what();
    }
    return "";
  };
  using testing::HasSubstr;
  for (const double first : {-1e-300, std::nextafter(1.0, 2.0), double{NAN}})
    EXPECT_THAT(refusal(first, between(0, 1)), HasSubstr("at index 1 begins outside its bounds"));
  EXPECT_THAT(refusal(INFINITY, free()), HasSubstr("at index 1 begins outside its bounds"));
  for (const Bounds bounds : {between(1, 0), between(NAN, 1), between(0, NAN), between(INFINITY, INFINITY),
                              between(-INFINITY, -INFINITY)})
    EXPECT_THAT(refusal(0.5, bounds), HasSubstr("at index 1 needs a lower bound that is at most its upper"));
  for (const double first : {0.0, 0.5, 1.0})
    EXPECT_THAT(refusal(first, between(0, 1), NAN), HasSubstr("is NaN"));
}

/// K + 1 rounds to 1, so nothing says how much flows at the bound.
TEST_P(IntegrateWithin, AFlowThatIsNaNOnTheBoundIsNotGuessed) {
  const auto after = [](double leak) {
    const auto rates = [&](const auto& y) {
      const double flow = (1 - y[0]) / (1e-20 + 1 - y[0]);
      return std::array{flow - leak, flow};
    };
    std::array state{1.0, 0.0};
    advance(state, 0.5, rates, std::array{between(0, 1), free()});
    return state;
  };
  EXPECT_THROW(after(0.5), std::range_error);
  EXPECT_THAT(after(2), testing::Pointwise(testing::DoubleNear(1e-9), {0.5, 0.5}));
}

/// It is held from when it reaches the bound until its rate turns, so it stays below the free wave by as much
/// as that would have passed the bound.
TEST_P(IntegrateWithin, AVariableThatOnlyBrushesABoundIsHeldThere) {
  for_seeds(300, [](Random& dice, auto /*power*/) {
    const double way = dice.chance(0.5) ? 1 : -1, height = dice.uniform(1, 1.05),
                 duration = dice.uniform(3, 30);
    const double end = std::array{0.0, way, 5.0}[dice.pick(3)];
    std::array state{end - way, 0.0};
    const auto rates = [&](const auto& y) { return std::array{way * height * std::cos(y[1]), 1.0}; };
    advance(state, duration, rates,
            std::array{way > 0 ? between(-INFINITY, end) : between(end, INFINITY), free()});
    EXPECT_NEAR(state[0], end + way * height * (std::sin(duration) - 1), 2e-4);
  });
}

TEST(IntegrateWithBounds, APoleBetweenTheBoundsIsStillSoughtUnlessAllAreSmooth) {
  for (const double half : {1e-6, 1e-9, 1e-12}) {
    for (const bool other_is_smooth : {false, true}) {
      std::array state{0.0, 0.0};
      const auto rates = [&](const auto& y) {
        return std::array{(1 - y[0]) / (half + (1 - y[0])) - 0.3, 1.0};
      };
      integrate(state, 7, rates, std::array{Bounds{0, 50}, Bounds{.lower = 0, .smooth = other_is_smooth}});
      EXPECT_NEAR(state[0], 1, 1e-5) << half;
    }
  }
}

/// x fills what y leaves as it decays, so the stop comes ever nearer to the bound of x.
TEST(IntegrateWithBounds, AVariableFollowsAStopThatMovesTowardsItsBound) {
  for (const double half : {1e-7, 1e-9, 1e-11}) {
    for (const double decay : {9.0, 14.0, 25.0}) {
      std::array state{0.3, 0.3};
      const auto rates = [&](const auto& y) {
        return std::array{100 * (1 - y[0] - y[1]) / (half + 1 - y[0] - y[1]) - y[0], -decay * y[1]};
      };
      EXPECT_NO_THROW(integrate(state, 1, rates, std::array{Bounds{0, 1}, Bounds{0, 1}}));
      EXPECT_NEAR(state[0], 1 - 0.3 * std::exp(-decay), 1e-6) << half << " " << decay;
    }
  }
}

TEST(IntegrateWithBounds, AVeryNarrowStopEndsWithinTheToleranceOfABound) {
  constexpr double half = 1.8780330847229787e-13, gain = 270.56827028304235, loss = 7.7925320072014879,
                   decay = 39.966169586259348;
  std::array state{0.38531466605711778, 0.034853961906794462};
  std::array remainder{1 - state[0] - state[1], state[1]};
  const std::array bounds{Bounds{0, 1}, Bounds{0, 1}};
  const auto remainder_rates = [&](const auto& y) {
    return std::array{loss * (1 - y[0] - y[1]) + decay * y[1] - gain * y[0] / (half + y[0]), -decay * y[1]};
  };
  integrate(remainder, 1, remainder_rates, bounds);
  EXPECT_NEAR(remainder[0] + remainder[1], 0, 1e-9);
  const auto rates = [&](const auto& y) {
    return std::array{gain * ((1 - y[0] - y[1]) / (half + 1 - y[0] - y[1])) - loss * y[0], -decay * y[1]};
  };
  std::array unbounded = state;
  integrate(state, 1, rates, bounds);
  EXPECT_NEAR(state[0], 1, 1e-9);
  integrate(unbounded, 1, rates);
  EXPECT_NEAR(unbounded[0], 1, 1e-9);
}

/// The stop moves as y dies out, and once more when y is put on 0.
TEST(IntegrateWithoutBounds, AStopThatMovesIsNotPassedAsItsMoverDiesOut) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    Random dice({seed, 0}, 0);
    const auto power = [&](double low, double high) { return std::pow(10, dice.uniform(low, high)); };
    const double half = power(-13, -11), gain = power(1.2, 3), loss = power(-1, 1), decay = power(1.5, 2);
    std::array state{dice.uniform(0, 0.5), dice.uniform(0, 0.4)};
    integrate(state, 1, [&](const auto& y) {
      return std::array{gain * ((1 - y[0] - y[1]) / (half + 1 - y[0] - y[1])) - loss * y[0], -decay * y[1]};
    });
    EXPECT_NEAR(state[0], 1, 1e-8) << seed;
  }
}

/// Two shares fill one total far faster than they decay, so their sum ends at 1.
double sum_of_two_shares(const auto&... bounds) {
  std::array state{0.16150270962055183, 0.33164742454079232};
  const auto rates = [](const auto& y) {
    const double flow = (1 - y[0] - y[1]) / (1.0861022866050704e-12 + 1 - y[0] - y[1]);
    return std::array{139.57954274664272 * flow - 0.647797740648966 * y[0],
                      133.20935963919379 * flow - 0.91415642522023577 * y[1]};
  };
  integrate(state, 1, rates, bounds...);
  return state[0] + state[1];
}

TEST(IntegrateWithBounds, TheLevelFlankOfAPoleIsNotTakenForStairs) {
  EXPECT_NEAR(sum_of_two_shares(std::array{Bounds{0, 1}, Bounds{0, 1}}), 1, 1e-9);
}

TEST(IntegrateWithoutBounds, TheLevelFlankOfAPoleIsNotTakenForStairs) {
  EXPECT_NEAR(sum_of_two_shares(), 1, 1e-9);
}

TEST_P(IntegrateWithin, ASmoothDoseCountsIfItLastsOverATenthOfTheDuration) {
  for_seeds(300, [](Random& dice, auto) {
    const double half = dice.uniform(0.06, 0.2), peak = dice.uniform(half, 1 - half);
    const auto rates = [&](const auto& y) {
      const double z = (y[1] - peak) / half;
      return std::array{315.0 / 256 / half * std::pow(std::max(1 - z * z, 0.0), 4), 1.0};
    };
    std::array state{0.0, 0.0};
    advance(state, 1, rates, std::array{free(), free()});
    EXPECT_NEAR(state[0], 1, 1e-4);
  });
}

TEST(IntegrateWithBounds, SmoothEquationsTakeOnlyFourSubSteps) {
  const auto calls_with = [](Bounds bounds) {
    int calls = 0;
    std::array state{1.0};
    integrate(
        state, 0.1, [&](const auto& y) { return ++calls, std::array{-y[0]}; }, std::array{bounds});
    EXPECT_NEAR(state[0], std::exp(-0.1), 1e-9);
    return calls;
  };
  EXPECT_EQ(calls_with({.lower = 0, .smooth = true}), 1 + 4 * 7);
  EXPECT_GE(calls_with({.lower = 0}), 140);
}

}  // namespace
}  // namespace halo
