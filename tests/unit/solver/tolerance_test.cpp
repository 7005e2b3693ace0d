// Every voxel is within the tolerance of the equations' true answer, and nothing crosses a wall. The
// reference takes the same path as the solver, so the truth here is elimination, or what a sealed place must
// hold.
#include <set>

#include "dish.hpp"

namespace halo::dishes {
namespace {

Dish random_dish(uint64_t seed) {
  std::mt19937_64 bits(seed);
  const auto one_of = [&](std::initializer_list<double> choices) {
    return choices.begin()[bits() % choices.size()];
  };
  const auto below = [&](double high) { return high * 0x1p-53 * static_cast<double>(bits() >> 11); };
  Dish dish{bits() % 2 == 0 ? Voxel{27, 24, 1} : Voxel{11, 12, 10}};
  const Vec3 size{1.0 * dish.voxels[0], 1.0 * dish.voxels[1], 1.0 * dish.voxels[2]};
  const uint64_t shape = bits() % 4, salt = bits();
  const auto in_shape = [=](Vec3 at) {
    const double out = length(at - size / 2) - 0.3 * size.x;
    const uint64_t hash = detail::philox({salt, static_cast<uint64_t>(at.x + 99 * at.y + 9999 * at.z)}, 0)[0];
    return std::array{std::abs(out) < 0.9, out < 0, hash % 3 == 0,
                      int(at.x) % 6 == 3 || int(at.y) % 7 == 3}[shape];
  };
  SubstanceSettings& settings = dish.settings;
  settings = {.diffusion = one_of({0.1, 10, 1e3, 1e5}),
              .decay = one_of({0, 0.01, 1}),
              .steady = bits() % 2 == 0,
              .tolerance = one_of({0.1, 0.01, 0.01, 1e-4}),
              .wall_value = one_of({0, 1})};
  if (bits() % 2 == 0 || settings.decay == 0) settings.walls[0] = GridWall::fixed;
  const double factor = one_of({0, 0, 1e-9, 1e-6, 1e-3, 0.1, 1e3});
  const bool may_be_sealed = factor == 0 && settings.steady && settings.decay == 0;
  if (bits() % 2 == 0) settings.initial = [size](Vec3 at) { return at.y / size.y; };
  if (!may_be_sealed && bits() % 2 == 0) settings.source = [](Vec3 at) { return at.y < 6 ? 0.1 : 0; };
  const uint64_t obstacle = bits() % 5;
  if (obstacle < 2) settings.relative_diffusion = [=](Vec3 at) { return in_shape(at) ? factor : 1; };
  if (obstacle == 2)
    settings.fixed = [=, value = one_of({0, 1})](Vec3 at) {
      return in_shape(at) ? std::optional(value) : std::nullopt;
    };
  const double clearance = one_of({1, 100, 1e9});
  dish.for_each_centre([&](Vec3 at) {
    if (obstacle == 3 && in_shape(at)) dish.agents.push_back({0, at, 0, clearance});
  });
  for (int left = 5; left > 0; --left)
    dish.agents.push_back({0, {below(size.x), below(size.y), below(size.z)}, below(10), below(1)});
  return dish;
}

class RandomDishes : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomDishes, AreWithinTheirToleranceInEveryVoxel) {
  const uint64_t dishes = std::getenv("HALO_LONG") != nullptr ? 1000 : 30;
  for (uint64_t seed = GetParam() * dishes; seed < (GetParam() + 1) * dishes; ++seed) {
    const Dish dish = random_dish(seed);
    const std::vector<double> truth = eliminated(dish);
    double worst = 0;
    try {
      const std::vector<double> values = dish.after(1);
      for (size_t i = 0; i < truth.size(); ++i) worst = std::max(worst, std::abs(values[i] - truth[i]));
    } catch (const ModelFailure& failure) {
      ADD_FAILURE() << "seed " << seed << ": " << failure.what();
    }
    EXPECT_LE(worst, dish.settings.tolerance * std::ranges::max(truth)) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Tolerance, RandomDishes, testing::Range<uint64_t>(0, 4));

/// Up to three layers of walls, in which and beside which rates may be lost in the rounding error of
/// diffusion.
Dish extreme_dish(uint64_t seed) {
  std::mt19937_64 bits(seed);
  const auto one_of = [&](std::initializer_list<double> choices) {
    return choices.begin()[bits() % choices.size()];
  };
  const auto below = [&](double high) { return high * 0x1p-53 * static_cast<double>(bits() >> 11); };
  const auto faint = [&] { return std::ldexp(1.0, -20 - static_cast<int>(bits() % 50)); };
  Dish dish{std::array{Voxel{19, 14, 1}, Voxel{8, 7, 6}, Voxel{90, 2, 1}}[bits() % 3]};
  const Vec3 size{1.0 * dish.voxels[0], 1.0 * dish.voxels[1], 1.0 * dish.voxels[2]};
  SubstanceSettings& settings = dish.settings;
  settings = {.diffusion = one_of({1e-3, 1, 1e5}), .tolerance = one_of({0.1, 0.01, 0.01, 1e-5, 1e-9})};
  settings.decay = settings.diffusion * one_of({0, 0, faint(), 1e-30});
  settings.steady = bits() % 4 != 0;
  settings.time_step = 1 / (settings.diffusion * faint());
  if (bits() % 2 == 0) settings.faces = {{Face::x_high, GridWall::fixed, 0.5}};
  const double step = below(size.x);
  settings.initial = [=](Vec3 at) { return at.x < step ? 1 : 0.3 * at.y / size.y; };
  std::vector<double> relative(dish.count(), 1);
  const uint64_t layers = bits() % 4;
  for (uint64_t layer = 0; layer < layers; ++layer) {
    const uint64_t shape = bits() % 5;
    const double factor = one_of({0, faint(), faint(), 1e-25}), radius = 1 + below(5);
    const Vec3 centre{below(size.x), below(size.y), below(size.z)};
    dish.for_each_centre([&](Vec3 at) {
      const double out = length(at - centre) - radius;
      if (std::array{int(at.x) == int(centre.x), std::abs(out) < 0.9, out < 0, bits() % 3 == 0,
                     int(at.x) % 5 == 3 || int(at.y) % 4 == 2}[shape])
        relative[dish.index(at)] = factor;
    });
  }
  if (layers != 0)
    settings.relative_diffusion = [relative, empty = Dish{dish.voxels}](Vec3 at) {
      return relative[empty.index(at)];
    };
  if (bits() % 4 == 0)
    settings.fixed = [x = int(below(size.x))](Vec3 at) {
      return int(at.x) == x && at.y < 3 ? std::optional(0.25) : std::nullopt;
    };
  for (uint64_t left = bits() % 4; left > 0; --left) {
    const double clearance = settings.diffusion * one_of({faint(), faint(), 1, 1e9});
    dish.agents.push_back(
        {0, {below(size.x), below(size.y), below(size.z)}, clearance * one_of({0, 2}), clearance});
  }
  return dish;
}

class ExtremeDishes : public testing::TestWithParam<uint64_t> {};

void expect_within_tolerance(const Dish& dish) {
  const std::vector<double> truth = eliminated(dish);
  // Where nothing is supplied, the tolerance is a share of what there was.
  const double largest = std::ranges::max(truth) < 1e-50 ? 1 : std::ranges::max(truth);
  try {
    const std::vector<double> values = dish.after(1);
    double worst = 0;
    for (size_t i = 0; i < truth.size(); ++i) worst = std::max(worst, std::abs(values[i] - truth[i]));
    EXPECT_LE(worst, dish.settings.tolerance * largest);
  } catch (const ModelFailure& failure) {
    ADD_FAILURE() << failure.what();
  }
}

TEST_P(ExtremeDishes, AreWithinTheirToleranceInEveryVoxel) {
  const uint64_t dishes = std::getenv("HALO_LONG") != nullptr ? 10000 : 100;
  for (uint64_t seed = GetParam() * dishes; seed < (GetParam() + 1) * dishes; ++seed) {
    SCOPED_TRACE(seed);
    expect_within_tolerance(extreme_dish(seed));
  }
}

TEST(Tolerance, HoldsWhereTheIterationOverflows) { expect_within_tolerance(extreme_dish(575)); }

TEST(Tolerance, HoldsInDishesThatTheSecondSolverGotWrong) {
  for (const uint64_t seed : {443, 3571, 3716}) expect_within_tolerance(extreme_dish(seed));
}

INSTANTIATE_TEST_SUITE_P(Tolerance, ExtremeDishes, testing::Range<uint64_t>(0, 4));

/// A wall parts the left, where agents make and use the drug, from the right, where none does.
Dish two_chambers(double in_the_wall) {
  return {{24, 8, 1},
          {.diffusion = 100,
           .faces = {{Face::x_low, GridWall::fixed, 10}},
           .initial = [](Vec3 at) { return at.x < 12   ? 0
                                           : at.x < 16 ? 3
                                                       : 0; },
           .relative_diffusion = [=](Vec3 at) { return at.x == 11.5 ? in_the_wall : 1; }},
          {{0, {3, 3, 0.5}, 0, 1000}, {0, {9, 6, 0.5}, 500, 0}}};
}

void expect_on_the_right(const Dish& dish, int steps, double expected, double error) {
  const std::vector<double> values = dish.after(steps);
  dish.for_each_centre([&](Vec3 at) {
    if (at.x > 12) {
      ASSERT_NEAR(values[dish.index(at)], expected, error);
    }
  });
}

TEST(Walls, AnEmptyChamberStaysEmptyToTheBit) {
  for (const bool steady : {false, true}) {
    Dish dish = two_chambers(0);
    dish.settings.steady = steady;
    dish.settings.initial = nullptr;
    expect_on_the_right(dish, 3, 0, 0);
  }
}

TEST(Walls, AChamberKeepsItsMassOverManySteps) {
  for (const double in_the_wall : {0.0, 1e-15}) expect_on_the_right(two_chambers(in_the_wall), 100, 1, 1e-9);
}

TEST(Walls, ASteadySubstanceWithNoWayOutLevelsOutAndKeepsItsMass) {
  Dish dish = two_chambers(0);
  dish.settings.steady = true;
  expect_on_the_right(dish, 2, 1, 1e-11);

  dish.agents.pop_back();
  dish.settings.faces.clear();
  expect_on_the_right(dish, 2, 1, 1e-11);  // nothing is supplied anywhere

  dish.agents.clear();
  dish.settings.relative_diffusion = nullptr;
  expect_on_the_right(dish, 2, 0.5, 1e-11);  // the whole dish is one chamber
}

TEST(Walls, RoundingErrorsDoNotGrowInPlacesWithNoWayOut) {
  for (uint64_t seed = 0; seed < (std::getenv("HALO_LONG") != nullptr ? 2000 : 40); ++seed) {
    const auto draw = [=](Vec3 at) {
      return Random({seed, static_cast<uint64_t>(at.x + 99 * at.y + 9999 * at.z)}, 0).uniform();
    };
    Dish dish{seed % 2 == 0 ? Voxel{27, 24, 1} : Voxel{11, 12, 10}};
    dish.settings = {
        .diffusion = 1000 * draw({}), .steady = true, .faces = {{Face::x_low, GridWall::fixed, 0.1}}};
    dish.settings.initial = [=](Vec3 at) {
      return std::array{0.7, draw(at), draw(at) < 0.01 ? 1e4 : 0}[seed % 3];
    };
    dish.settings.relative_diffusion = [=](Vec3 at) {
      const double elsewhere = seed % 5 < 2                ? 0.3
                               : at.x < 6 || seed % 5 == 2 ? 1e-3 + draw(-1 * at + Vec3{99, 99, 99})
                                                           : 1;
      return at.x == 6.5 || (seed % 7 < 3 && at.y == 4.5) ? 0 : elsewhere;
    };
    const std::vector<double> truth = eliminated(dish);
    ASSERT_THAT(dish.after(3), testing::Pointwise(testing::DoubleNear(1e-9 * std::ranges::max(truth)), truth))
        << seed;
  }
}

TEST(Walls, ASteadySubstanceThatDoesNotDiffuseChangesOnlyWhereAgentsAre) {
  const Dish dish{{24, 8, 1}, {.steady = true, .initial = [](Vec3) { return 1; }}, {{0, {3, 3, 0.5}, 0, 49}}};
  expect_on_the_right(dish, 2, 1, 0);
}

TEST(Walls, ASteadySubstanceThatPilesUpInAChamberHasNoAnswerHoweverSlowlyItDoes) {
  Dish dish = two_chambers(0);
  dish.settings.steady = true;
  dish.agents.push_back({0, {20, 4, 0.5}, 1e-20, 0});
  EXPECT_THAT([&] { dish.after(1); },
              testing::ThrowsMessage<ModelFailure>(testing::HasSubstr("give it decay")));
  EXPECT_THROW(PlainGrids(*dish.model()).step(0, dish.agents), ModelFailure);
}

TEST(Walls, AChamberWhoseSinksAreLostInRoundingDoesNotPassForSolved) {
  for (const double clearance : {1e-15, 1e-12, 1e-11, 1e-10, 1e-9, 1e-7, 1e-5}) {
    Dish dish = two_chambers(0);
    dish.settings.steady = true;
    dish.agents.push_back({0, {20, 4, 0.5}, 0, clearance});
    try {
      expect_on_the_right(dish, 1, 0, 0.01);
    } catch (const ModelFailure& failure) {
      EXPECT_LT(clearance, 1e-8);
      EXPECT_THAT(failure.what(), testing::HasSubstr("rounding error"));
      EXPECT_THROW(PlainGrids(*dish.model()).step(0, dish.agents), ModelFailure);
    }
  }
}

TEST(Walls, AChamberIsAtItsSupplyOverItsRemovalHoweverFaintTheyAre) {
  for (const double clearance : {1e-5, 1e-7, 1e-9, 1e-11, 1e-13, 1e-16, 1e-40, 1e-120}) {
    SCOPED_TRACE(clearance);
    Dish dish = two_chambers(0);
    dish.settings.steady = true;
    dish.agents.push_back({0, {20, 4, 0.5}, 0, clearance});
    expect_on_the_right(dish, 2, 0, 0.01);
    dish.agents.push_back({0, {14, 1, 0.5}, 7 * clearance, 0});
    expect_on_the_right(dish, 2, 7, 0.01);
  }
}

TEST(Walls, ChambersWithNoWayOutLevelOutThroughTheFaintestLeak) {
  for (const double leak : {1e-6, 1e-9, 1e-11, 3e-12, 1e-12, 1e-14, 1e-90}) {
    SCOPED_TRACE(leak);
    const Dish dish{{400, 2, 1},
                    {.diffusion = 1,
                     .steady = true,
                     .initial = [](Vec3 at) { return at.x < 200 ? 1.01 : 0.95; },
                     .relative_diffusion = [=](Vec3 at) { return at.x == 200.5 ? leak : 1; }}};
    expect_on_the_right(dish, 1, 0.98, 0.01);
  }
}

/// Faint walls cut a ring into three chambers, of which one is fed and one drained. They are resistors.
TEST(Walls, FaintLeaksRoundAPeriodicWorldShareTheFlow) {
  constexpr double leak = 1e-20;
  const auto relative = [](Vec3 at) { return int(at.x) % 8 == 0 ? leak : 1; };
  World world{.size = {24, 2, 1}, .walls = Wall::periodic};
  world.substance({.name = "drug",
                   .voxels = {24, 2, 1},
                   .diffusion = 1,
                   .steady = true,
                   .walls = GridWall::periodic,
                   .relative_diffusion = relative});
  const ModelPtr model = model_of(world);
  Nodes nodes(model, halved(model->domain, 2));
  nodes.generate();
  nodes.step({{0, {4, 1, 0.5}, 0, 1}, {0, {20, 1, 0.5}, 6 * leak, 0}});
  nodes.for_each_value(0, [](Vec3 at, double value) {
    if (int(at.x) % 8 != 0) {
      EXPECT_NEAR(value, std::floor(at.x / 8), 1e-12) << at.x;
    }
  });
}

TEST(Tolerance, IsNoShareOfADoseThatAFixedVoxelDoesNotKeep) {
  const auto after = [](double dose) {
    World world{.size = {24, 24, 24}};
    world.substance({.name = "drug",
                     .voxels = 24,
                     .diffusion = 1,
                     .decay = 0.01,
                     .steady = true,
                     .source = [](Vec3 at) { return at.x < 3 ? 1 : 0; },
                     .fixed = [](Vec3 at) { return at.x > 23 ? std::optional(0.0) : std::nullopt; }});
    // A change of fixed voxels alone would be refused. The second undoes the rest of it exactly.
    world.change_grid(at_step(0), Grid{0}, {{}, world.size},
                      [=](double value, Vec3 at) { return at.x > 23 ? dose : value * 0x1p60; });
    world.change_grid(at_step(0), Grid{0}, {{}, {23, 24, 24}},
                      [](double value, Vec3) { return value * 0x1p-60; });
    const ModelPtr model = model_of(world);
    const std::vector<AgentDeposit> agents{{0, {12, 12, 12}, 0, 1000}};
    Nodes nodes(model, halved(model->domain, 1));
    nodes.generate();
    nodes.step({});
    nodes.step(agents);
    PlainGrids plain(*model);
    plain.step(0, {});
    plain.step(1, agents);
    EXPECT_EQ(nodes.digest(), plain.digest());
    return plain.digest();
  };
  EXPECT_EQ(after(1e6), after(0));
}

TEST(Walls, AWallIsAsTightIfItsVoxelsAreFixedToo) {
  Dish dish = two_chambers(0);
  dish.settings.initial = nullptr;
  dish.settings.fixed = [](Vec3 at) { return at.x == 11.5 ? std::optional(0.0) : std::nullopt; };
  expect_on_the_right(dish, 3, 0, 0);
}

TEST(Walls, AWayOutIsFoundThroughAMazeThatCrossesAllNodes) {
  const auto maze = [](Vec3 at) {
    return int(at.x) % 2 == 0 || int(at.y) == (int(at.x) % 4 == 1 ? 15 : 0) ? 1 : 0;
  };
  const Dish dish{{23, 16, 1},
                  {.diffusion = 1, .steady = true, .relative_diffusion = maze},
                  {{0, {0.5, 0.5, 0.5}, 0, 1}, {0, {22.5, 0.5, 0.5}, 1, 0}}};
  EXPECT_THAT(dish.after(1), testing::Pointwise(testing::DoubleNear(1e-7), eliminated(dish)));
}

TEST(Tolerance, AnAnswerIsFoundForATinyDoseAsForALargeOne) {
  for (const double in_the_walls : {0.0, 1e-3}) {
    const auto with_dose = [&](double dose) {
      const auto chambers = [=](Vec3 at) {
        return int(at.x) % 9 == 4 || int(at.y) % 9 == 4 ? in_the_walls : 1;
      };
      return Dish{{33, 33, 1},
                  {.diffusion = 1e4,
                   .decay = 0.5,
                   .walls = {GridWall::no_flux, GridWall::fixed, GridWall::no_flux},
                   .initial = [=](Vec3) { return dose; },
                   .relative_diffusion = chambers},
                  {{0, {8, 8, 0.5}, 0, 10}}};
    };
    const std::vector<double> truth = eliminated(with_dose(1));
    for (const double dose : {1e-80, 1e-160, 1e-200, 1e-260, 1e-270}) {
      std::vector<double> values = with_dose(dose).after(1);
      for (size_t i = 0; i < truth.size(); ++i)
        ASSERT_NEAR(values[i], dose * truth[i], 1e-6 * dose + 2 * GridRule::negligible) << dose;
    }
  }
}

TEST(Solver, ADepositOfNothingActsAlikeOnAllLayouts) {
  World world{.size = {16, 16, 16}};
  const Grid charge = world.grid({.name = "charge", .voxels = 15, .diffusion = 1});
  world.change_grid(at_step(0), charge, {{}, world.size}, [](double, Vec3) { return -0.0; });
  const ModelPtr model = model_of(world);
  // On either side of a cut, in voxels that it runs through.
  const std::vector<AgentDeposit> agents{{0, {8.25, 1, 1}, 0, 0}, {0, {7.75, 12, 1}, 0, 0}};
  PlainGrids plain(*model);
  plain.step(0, agents);
  Nodes nodes(model, halved(model->domain, 2));
  nodes.generate();
  nodes.step(agents);
  EXPECT_EQ(nodes.digest(), plain.digest());
}

enum class Sort : uint8_t { steady, steady_and_faint, changing };

/// Of two steps of those among 40 dishes that are of a sort, and do not fail. Each value of a steady
/// one must be the elimination's, within the tolerance and within half of its own size.
std::string digest_of(Sort sort) {
  const std::set<uint64_t> faint{0, 3, 6, 9, 12, 19, 22, 23, 25, 27, 31};
  Digest all;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const Dish dish = random_dish(seed);
    if (sort != (!dish.settings.steady  ? Sort::changing
                 : faint.contains(seed) ? Sort::steady_and_faint
                                        : Sort::steady))
      continue;
    const ModelPtr model = dish.model();
    Nodes nodes(model, halved(model->domain, 2));
    nodes.generate();
    PlainGrids plain(*model);
    try {
      for (uint64_t state = 0; state < 2; ++state) plain.step(state, dish.agents);
    } catch (const ModelFailure&) {
      continue;
    }
    for (uint64_t state = 0; state < 2; ++state) nodes.step(dish.agents);
    EXPECT_EQ(nodes.digest(), plain.digest());
    if (dish.settings.steady) {
      const std::vector<double> truth = eliminated(dish);
      const double largest = std::ranges::max(truth);
      nodes.for_each_value(0, [&](Vec3 at, double value) {
        const double right = truth[dish.index(at)];
        EXPECT_NEAR(value, right, std::min(dish.settings.tolerance * largest, right / 2 + 1e-30 * largest))
            << "seed " << seed;
      });
    }
    all += plain.digest();
  }
  return all.hex();
}

// Released runs go on with these bits. Do not compute the digest anew.
TEST(Solver, OrdinaryDishesKeepTheirBits) {
  EXPECT_EQ(digest_of(Sort::steady), "6055a963d17230e3e15e21a1af8dfe68");
  // Up to 0.2.0, the lowest values of these were less than their errors, and their bits were others.
  EXPECT_EQ(digest_of(Sort::steady_and_faint), "7d85d46c613f18cabf9a0558e79c6f2a");
  // Up to 0.2.0, the errors of these added up, and their bits were others.
  EXPECT_EQ(digest_of(Sort::changing), "acfcfe8a8064f7239393c033c7035567");
}

}  // namespace
}  // namespace halo::dishes
