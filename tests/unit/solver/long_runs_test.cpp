// Errors must not add up over a run. The truth here is a direct solution of each step, or a closed form.
#include "dish.hpp"

namespace halo::dishes {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Steps a world on two nodes, of which the first few steps must have the reference's bits.
class Trial {
 public:
  explicit Trial(const World& world)
      : model_(model_of(world)), nodes_(model_, halved(model_->domain, 1)), plain_(*model_) {
    nodes_.generate();
  }

  Trial& step(int count, const std::vector<AgentDeposit>& agents = {}) {
    while (count-- > 0) {
      nodes_.step(agents);
      if (nodes_.state > 3) continue;
      plain_.step(nodes_.state - 1, agents);
      EXPECT_EQ(nodes_.digest(), plain_.digest());
    }
    return *this;
  }

  size_t rounds() const { return nodes_.traffic.depth; }

  /// Voxels have sides of 1.
  std::vector<double> values(uint32_t grid = 0) const {
    const Dish empty{grid_rule(model_->world, grid).voxels};
    std::vector<double> all(empty.count());
    nodes_.for_each_value(grid, [&](Vec3 at, double value) { all[empty.index(at)] = value; });
    return all;
  }

 private:
  ModelPtr model_;
  Nodes nodes_;
  PlainGrids plain_;
};

class WanderingSinks : public testing::TestWithParam<uint64_t> {};

TEST_P(WanderingSinks, LeaveWhatADirectSolverLeavesAfterAThousandSteps) {
  Random dice({GetParam(), 0}, 0);
  const auto power = [&](double low, double high) { return std::pow(10, dice.uniform(low, high)); };
  Dish dish{{64, 3, 2},
            {.diffusion = power(-2, 3),
             .decay = GetParam() % 2 == 0 ? 0 : power(-6, -3),
             .tolerance = power(-2, -1),
             .faces = {{Face::x_low, GridWall::fixed, 38}},
             .initial = [](Vec3) { return 1; }}};
  const double clearance = dish.settings.diffusion * power(0, 5);
  Trial trial(dish.model()->world);
  std::vector<double> truth(dish.count(), 1);
  dish.settings.initial = [&](Vec3 at) { return truth[dish.index(at)]; };
  for (int step = 0; step < 1000; ++step) {
    dish.agents.clear();
    while (dish.agents.size() < 8)
      dish.agents.push_back({0, {dice.uniform(0, 8), dice.uniform(0, 3), dice.uniform(0, 2)}, 0, clearance});
    truth = eliminated(dish);
    trial.step(1, dish.agents);
  }
  EXPECT_THAT(trial.values(), testing::Pointwise(testing::DoubleNear(1e-8), truth));
}

INSTANTIATE_TEST_SUITE_P(LongRuns, WanderingSinks,
                         testing::Range<uint64_t>(0, std::getenv("HALO_LONG") != nullptr ? 30 : 3));

TEST(Meters, EachSinkIsToldWhatItTookHoweverStrongItIs) {
  for (int form = 0; form < 6; ++form) {
    for (const double clearance : {1.0, 1e2, 1e3, 1e4, 1e5, 1e9, 1e13, 1e16, 1e40, 1e100}) {
      Dish dish{{12, 9, 8},
                {.name = "drug",
                 .voxels = {12, 9, 8},
                 .diffusion = 2.5,
                 .steady = form % 2 == 1,
                 .sub_steps = 1,
                 .faces = {{Face::x_low, GridWall::fixed, 1}},
                 .metered = true}};
      if (form >= 2)
        dish.settings.relative_diffusion = [=](Vec3 at) { return at.y > 1 ? 1 : form < 4 ? 0.1 : 0; };
      for (const double x : {1, 4, 7, 10}) dish.agents.push_back({0, {x, 4, 4}, 0, clearance});
      World world{.size = {12, 9, 8}, .longest_move = 1};
      const Substance drug = world.substance(dish.settings);
      const std::vector<double> means = Trial(world).step(1, dish.agents).values(drug.mean);
      const std::vector<double> truth = eliminated(dish);
      for (const AgentDeposit& sink : dish.agents) {
        const size_t at = dish.index(sink.position);
        EXPECT_NEAR(means[at] / truth[at], 1, 1e-7) << "form " << form << ", clearance " << clearance;
      }
    }
  }
}

/// Logistic growth, from 1 in the first five voxels of a channel.
World front(int length, double rate, SubstanceSettings settings) {
  World world{.size = {1.0 * length, 1, 1}};
  settings.name = std::string("a");
  settings.voxels = {length, 1, 1};
  if (!settings.initial) settings.initial = [](Vec3 at) { return at.x < 5 ? 1 : 0; };
  const Substance a = world.substance(settings);
  world.reaction({.name = "birth", .reactants = {a}, .products = {a, a}, .rate = rate});
  world.reaction({.name = "crowding", .reactants = {a, a}, .products = {a}, .rate = rate});
  return world;
}

class RandomFronts : public testing::TestWithParam<uint64_t> {};

/// Growth multiplies the leading edge by e^60, so the least trace that runs ahead shows.
TEST_P(RandomFronts, StandWhereADirectSolverHasThem) {
  Random dice({GetParam(), 1}, 0);
  const double rate = dice.uniform(0.1, 0.5), diffusion = std::pow(10, dice.uniform(-1, 0.5));
  const int length = 20 + static_cast<int>(180 * std::sqrt(diffusion / rate));
  const double factor = std::pow(10, dice.uniform(-4, 4)), at_the_end = std::pow(10, dice.uniform(-1, 2));
  Dish dish{{length, 1, 1}, {.diffusion = diffusion}};
  if (GetParam() % 3 != 0) {
    dish.settings.diffusion /= factor;
    dish.settings.relative_diffusion = [=](Vec3 at) {
      return at.x < length - 9 ? factor : at_the_end * factor;
    };
  }
  const int steps = static_cast<int>(60 / rate);
  const std::vector<double> values = Trial(front(length, rate, dish.settings)).step(steps).values();
  std::vector<double> truth(length);
  std::fill_n(truth.begin(), 5, 1);
  dish.settings.initial = [&](Vec3 at) {
    return truth[dish.index(at)] * (1 + rate * (1 - truth[dish.index(at)]));
  };
  for (int step = 0; step < steps; ++step) truth = eliminated(dish);
  EXPECT_THAT(values, testing::Pointwise(testing::DoubleNear(1e-3), truth));
}

INSTANTIATE_TEST_SUITE_P(LongRuns, RandomFronts,
                         testing::Range<uint64_t>(0, std::getenv("HALO_LONG") != nullptr ? 60 : 3));

/// An iteration that diverged would still end with the right answer, by elimination.
TEST(Fronts, TakeCyclesInProportionToTheirLengthOfDiffusion) {
  for (const double diffusion : {2.5, 100.0}) {
    const World world =
        front(200, 0.1, {.diffusion = diffusion, .relative_diffusion = [](Vec3) { return 1; }});
    EXPECT_LT(Trial(world).step(5).rounds(), 45 * std::sqrt(1 + 2 * diffusion));
  }
}

TEST(Fronts, DoNotPassVoxelsThatAreHeldAtZero) {
  const auto wall = [](Vec3 at) { return at.x == 21.5 ? std::optional(0.0) : std::nullopt; };
  const std::vector<double> values =
      Trial(front(64, 0.4, {.diffusion = 10, .fixed = wall})).step(200).values();
  EXPECT_GT(values.front(), 0.9);
  EXPECT_EQ(values.back(), 0);
}

/// A channel with one of the things that coarse levels do not see, or that make diffusion's reach uneven.
Dish uneven_channel(Random& dice, uint64_t form, Voxel voxels) {
  const auto power = [&](double low, double high) { return std::pow(10, dice.uniform(low, high)); };
  Dish dish{voxels, {.diffusion = power(-1, 0.3), .tolerance = power(-4, -1)}};
  const double end = voxels[0] - 9, fast = power(0, 6);
  if (form == 1) dish.settings.relative_diffusion = [=](Vec3 at) { return at.x < end ? 1 : fast; };
  if (form == 2)
    dish.settings.relative_diffusion = [=](Vec3 at) { return at.x < end ? 1 : at.x < end + 8 ? 30 : 0; };
  if (form == 3)
    dish.settings.fixed = [](Vec3 at) { return at.x == 21.5 ? std::optional(0.0) : std::nullopt; };
  if (form == 4) {
    const double clearance = power(0, 4);
    dish.settings.diffusion *= clearance;
    dish.for_each_centre([&](Vec3 at) { dish.agents.push_back({0, at, 0, clearance}); });
  }
  return dish;
}

class RelayedFronts : public testing::TestWithParam<uint64_t> {};

/// Agents make the growth, so nothing in the settings tells of it.
TEST_P(RelayedFronts, StandWhereADirectSolverHasThem) {
  Random dice({GetParam(), 2}, 0);
  Dish dish = uneven_channel(dice, GetParam() % 5, {400, 1, 1});
  dish.settings.steady = GetParam() % 2 == 1;
  if (dish.settings.steady) dish.settings.decay = 1;
  const std::vector<AgentDeposit> sinks = dish.agents;
  const double removal = 1 + (sinks.empty() ? 0 : sinks[0].uptake), rate = dice.uniform(0.5, 0.9);
  std::vector<double> truth(dish.count());
  std::fill_n(truth.begin(), 5, 1);
  dish.settings.initial = [&](Vec3 at) { return truth[dish.index(at)]; };
  Trial trial(dish.model()->world);
  const auto relays = [&](const std::vector<double>& values) {
    std::vector<AgentDeposit> agents = sinks;
    dish.for_each_centre([&](Vec3 at) {
      const double c = values[dish.index(at)], stored = dish.settings.steady ? 0 : c;
      agents.push_back({0, at, std::max(0.0, removal * c * (1 + rate * (1 - c)) - stored), 0});
    });
    return agents;
  };
  for (double growth = 1; growth < 1e26; growth *= 1 + rate) {
    trial.step(1, relays(trial.values()));
    dish.agents = relays(truth);
    truth = eliminated(dish);
  }
  EXPECT_THAT(trial.values(), testing::Pointwise(testing::DoubleNear(1e-3), truth));
}

/// A source at one end, and far from it a seed that is much fainter.
TEST_P(RelayedFronts, ATraceIsRightBesideItsOwnSize) {
  Random dice({GetParam(), 3}, 0);
  Dish dish = uneven_channel(dice, GetParam() % 5, {120, 5, 3});
  dish.settings.steady = GetParam() % 2 == 1;
  dish.settings.decay = 1;
  const double unit = std::pow(10, dice.uniform(-150, 90)), seed = std::pow(10, dice.uniform(-28, -14));
  dish.settings.source = [=](Vec3 at) {
    return unit * (at.y > 1 ? 0 : at.x < 1 ? 1 : at.x == 90.5 ? seed : 0);
  };
  const std::vector<double> values = dish.after(1), truth = eliminated(dish);
  const double least = 1e-30 * std::ranges::max(truth);
  for (size_t i = 0; i < truth.size(); ++i) ASSERT_NEAR(values[i], truth[i], 1e-3 * truth[i] + least) << i;
}

INSTANTIATE_TEST_SUITE_P(LongRuns, RelayedFronts,
                         testing::Range<uint64_t>(0, std::getenv("HALO_LONG") != nullptr ? 200 : 10));

TEST(Fronts, TakeNoMoreCyclesWhereDiffusionReachesFar) {
  for (const double diffusion : {0.1, 10.0, 1e3, 3e4}) {
    const World world =
        front(200, 0.1, {.diffusion = diffusion, .relative_diffusion = [](Vec3) { return 1; }});
    EXPECT_LT(Trial(world).step(5).rounds(), 130) << diffusion;
  }
}

/// Eight voxels that are all alike. `add` gets the substances, which start at `levels` and have `supplies`.
World flask(const std::vector<double>& levels, const std::vector<double>& supplies, int sub_steps,
            const std::function<void(World&, const std::vector<Substance>&)>& add) {
  World world{.size = {8, 1, 1}};
  std::vector<Substance> all;
  for (size_t i = 0; i < levels.size(); ++i) {
    all.push_back(world.substance({.name = std::string(1, static_cast<char>('a' + i)),
                                   .voxels = {8, 1, 1},
                                   .sub_steps = sub_steps,
                                   .initial = [level = levels[i]](Vec3) { return level; },
                                   .source = [supply = supplies[i]](Vec3) { return supply; }}));
  }
  add(world, all);
  return world;
}

/// The first substance after 200 steps, with as many sub-steps as the failures on the way ask for.
double level_as_advised(const std::function<World(int)>& world_with) {
  for (int sub_steps = 0;;) {
    const ModelPtr model = model_of(world_with(sub_steps));
    const auto run_plainly = [&] {
      PlainGrids plain(*model);
      for (uint64_t state = 0; state < 200; ++state) plain.step(state, {});
    };
    try {
      return Trial(model->world).step(200).values()[0];
    } catch (const ModelFailure& failure) {
      const std::string message = failure.what();
      EXPECT_THAT(run_plainly, ThrowsMessage<ModelFailure>(HasSubstr(message.substr(0, message.find('(')))));
      const int advised = std::stoi(message.substr(message.find("at least ") + 9));
      if (std::exchange(sub_steps, advised) >= advised) throw;
    }
  }
}

class SteepReactions : public testing::TestWithParam<uint64_t> {};

TEST_P(SteepReactions, ALawSettlesOrFailsWithAdviceThatHelps) {
  Random dice({GetParam(), 4}, 0);
  const double supply = dice.uniform(0.05, 0.9), power = std::pow(10, dice.uniform(0, 2.5));
  const double most = supply * dice.uniform(1.5, 4);
  const double level = level_as_advised([&](int sub_steps) {
    return flask({0}, {supply}, sub_steps, [&](World& world, const std::vector<Substance>& all) {
      world.reaction({.name = "clearance", .reactants = all, .law = [=](std::span<const double> c) {
                        return most / (1 + std::pow(c[0], -power));
                      }});
    });
  });
  EXPECT_NEAR(level / std::pow(most / supply - 1, -1 / power), 1, 0.01);
}

INSTANTIATE_TEST_SUITE_P(LongRuns, SteepReactions,
                         testing::Range<uint64_t>(0, std::getenv("HALO_LONG") != nullptr ? 300 : 12));

/// Its slope is 1.2 in each reactant, and so 2.4 as they fall together.
TEST(Reactions, SlopesAddUpOverTheReactants) {
  const double level = level_as_advised([&](int sub_steps) {
    return flask({0, 0}, {0.6, 0.6}, sub_steps, [&](World& world, const std::vector<Substance>& all) {
      world.reaction({.name = "pairing", .reactants = all, .law = [](std::span<const double> c) {
                        return 1.2 / (1 + std::pow(c[0] * c[1], -4));
                      }});
    });
  });
  EXPECT_NEAR(level, 1, 1e-6);
}

/// The Brusselator with a supply of 1. It comes to rest at 1 if `b` is below 2, and otherwise oscillates.
World brusselator(double b, double pace, int sub_steps) {
  return flask({1.1, b}, {pace, 0}, sub_steps, [&](World& world, const std::vector<Substance>& all) {
    const Substance x = all[0], y = all[1];
    world.reaction({.name = "loss", .reactants = {x}, .rate = pace});
    world.reaction({.name = "forth", .reactants = {x}, .products = {y}, .rate = pace * b});
    world.reaction({.name = "back", .reactants = {x, x, y}, .products = {x, x, x}, .rate = pace});
  });
}

TEST(Reactions, AFalseOscillationFailsHoweverSlowItIs) {
  for (const int sub_steps : {6, 12, 25}) {  // a period has 6.3 times as many
    const double level = level_as_advised(
        [&](int advised) { return brusselator(2 - 0.9 / sub_steps, 1, std::max(advised, sub_steps)); });
    EXPECT_NEAR(level, 1, 0.01) << sub_steps;
  }
}

TEST(Reactions, ATrueOscillationGoesOn) {
  for (const double b : {2.2, 2.5, 3.0}) {
    Trial trial(brusselator(b, 1, 20));
    trial.step(110);
    double highest = 0;
    for (int step = 0; step < 15; ++step) highest = std::max(highest, trial.step(1).values()[0]);
    EXPECT_GT(highest, 1.4) << b;
  }
}

/// Diffusion carries the substance from one vessel to the other, and any disturbance with it.
TEST(Reactions, ASteepLawBetweenVesselsIsStable) {
  World world{.size = {16, 1, 1}};
  const Substance a =
      world.substance({.name = "a", .voxels = {16, 1, 1}, .diffusion = 1e3, .fixed = [](Vec3 at) {
                         return at.x < 1 ? std::optional(2.0) : at.x > 15 ? std::optional(0.0) : std::nullopt;
                       }});
  world.reaction(
      {.name = "synthesis", .reactants = {a}, .products = {a, a}, .law = [](std::span<const double> c) {
         return 5 / (1 + std::pow(c[0], 8));
       }});
  const std::vector<double> values = Trial(world).step(30).values();
  for (size_t i = 1; i < 15; ++i)
    EXPECT_NEAR(1e3 * (2 * values[i] - values[i - 1] - values[i + 1]), 5 / (1 + std::pow(values[i], 8)),
                1e-6);
}

/// In a channel, 'a' turns into twice as much 'b' at `rate` times a power of its level, and into 'c' at a
/// tenth of that.
World root_law(double rate, double power, SubstanceSettings settings) {
  World world{.size = {40, 1, 1}};
  settings.name = std::string("a"), settings.voxels = {40, 1, 1}, settings.diffusion = 1;
  const Substance a = world.substance(settings), b = world.substance({.name = "b", .voxels = {40, 1, 1}}),
                  c = world.substance({.name = "c", .voxels = {40, 1, 1}});
  const auto law = [=](double factor) {
    return [=](std::span<const double> levels) { return factor * std::pow(levels[0], power); };
  };
  world.reaction({.name = "clearance", .reactants = {a}, .products = {b, b}, .law = law(rate)});
  world.reaction({.name = "leak", .reactants = {a}, .products = {c}, .law = law(rate / 10)});
  return world;
}

TEST(Reactions, ALawWithARootMayHaveAProduct) {
  for (const auto& [rate, power] : {std::pair{0.01, 0.8}, {0.01, 0.5}, {0.3, 0.5}, {0.05, 0.1}}) {
    Trial trial(root_law(rate, power, {.initial = [](Vec3 at) { return at.x < 4 ? 1 : 0; }}));
    const auto mass = [&](uint32_t grid) {
      const std::vector<double> values = trial.values(grid);
      return std::accumulate(values.begin(), values.end(), 0.0);
    };
    for (const int steps : {10, 400}) {
      trial.step(steps);
      EXPECT_NEAR(mass(0) + mass(1) / 2 + mass(2), 4, 1e-12) << rate << ' ' << power;
      EXPECT_NEAR(mass(1) / mass(2), 20, 1e-9);
    }
    EXPECT_LT(mass(0), 1e-12) << "it runs out in a finite time";
  }
}

/// Beside a wall at 1, a square root leaves (1 - x / depth)^4, where depth^2 is 12 over its rate.
TEST(Reactions, ARootThatIsSuppliedHasItsDepthOrFailsAsUnstable) {
  const auto fed = [](double rate) {
    return root_law(rate / 1.1, 0.5, {.faces = {{Face::x_low, GridWall::fixed, 1}}});
  };
  const std::vector<double> levels = Trial(fed(0.03)).step(400).values();
  for (size_t i = 0; i < levels.size(); ++i)
    EXPECT_NEAR(levels[i], std::pow(std::max(0.0, 1 - (static_cast<double>(i) + 0.5) / 20), 4), 0.005) << i;
  const ModelPtr model = model_of(fed(3));
  const auto is_unstable = ThrowsMessage<ModelFailure>(HasSubstr("takes more 'a' than there is"));
  EXPECT_THAT([&] { Trial(model->world).step(3); }, is_unstable);
  const auto run_plainly = [&] {
    PlainGrids plain(*model);
    for (uint64_t state = 0; state < 3; ++state) plain.step(state, {});
  };
  EXPECT_THAT(run_plainly, is_unstable);
}

/// What a reaction makes of a first level of 100, over what it should make.
double yield_of_dose(double decay, double uptake) {
  World world{.size = {8, 1, 1}};
  const Substance a = world.substance(
      {.name = "a", .voxels = {8, 1, 1}, .decay = decay, .initial = [](Vec3) { return 100; }});
  const Substance b = world.substance({.name = "b", .voxels = {8, 1, 1}});
  world.reaction({.name = "activation", .reactants = {a}, .products = {b}, .rate = 0.05});
  std::vector<AgentDeposit> cells;
  while (cells.size() < 8)
    cells.push_back({0, {0.5 + static_cast<double>(cells.size()), 0.5, 0.5}, 0, uptake});
  const double fading = decay + uptake + 0.05;
  return Trial(world).step(1 + static_cast<int>(10 / fading), cells).values(1)[0] / (5 / fading);
}

TEST(Reactions, ADoseYieldsItsShareHoweverFastItDecays) {
  for (const double decay : {0.3, 3.0, 30.0}) EXPECT_NEAR(yield_of_dose(decay, 0), 1, 0.1) << decay;
}

TEST(Reactions, ADoseYieldsItsShareHoweverFastCellsTakeIt) {
  for (const double uptake : {0.05, 0.2, 1.0, 30.0, 1e9})
    EXPECT_NEAR(yield_of_dose(0, uptake), 1, 0.1) << uptake;
}

/// A channel in which 'a' turns into 'b' at a rate of 0.01.
struct Activation {
  SubstanceSettings settings;
  std::function<void(World&, Substance)> treat = [](World&, Substance) {};
  std::vector<AgentDeposit> cells;

  /// In each voxel, after 60 steps.
  std::vector<double> product(int sub_steps = 0) const {
    World world{.size = {8, 1, 1}};
    SubstanceSettings own = settings;
    own.name = std::string("a"), own.voxels = {8, 1, 1}, own.sub_steps = sub_steps;
    const Substance a = world.substance(own);
    const Substance b = world.substance({.name = "b", .voxels = {8, 1, 1}, .every = own.every});
    world.reaction({.name = "activation", .reactants = {a}, .products = {b}, .rate = 0.01});
    treat(world, a);
    Trial trial(world);
    for (int step = 0; step < 60; step += own.every) trial.step(1, cells).step(own.every - 1);
    return trial.values(1);
  }
};

TEST(Reactions, ADoseYieldsItsShareInEachPlaceHoweverItIsGiven) {
  const std::vector<std::function<double(double, Vec3)>> doses{[](double level, Vec3) { return level + 100; },
                                                               [](double, Vec3) { return 100; }};
  for (const int every : {1, 2}) {
    for (const Trigger trigger : {at_step(1), at_step(0).every(every, 20), at_step(1).every(4, 10)}) {
      for (const double supply : {0, 30}) {
        Activation channel{{.every = every}};
        for (int x = 0; x < 8; ++x)
          channel.cells.push_back({0, {x + 0.5, 0.5, 0.5}, supply, x < 4 ? 300 : 15.0});
        for (const auto& dose : doses) {
          channel.treat = [&](World& world, Substance a) {
            world.change_grid(trigger, a, {{}, world.size}, dose);
          };
          const double count = static_cast<double>(trigger.times);
          const std::vector<double> made = channel.product();
          for (const auto& [voxel, uptake] : {std::pair{0, 300.0}, {7, 15.0}}) {
            EXPECT_NEAR(made[voxel] / (0.01 * (100 * count + 60 * supply) / uptake), 1, 0.1)
                << every << ' ' << count << ' ' << supply << ' ' << voxel;
          }
        }
      }
    }
  }
}

TEST(Reactions, ADoseYieldsItsShareHoweverFastVesselsTakeIt) {
  const Activation channel{{.diffusion = 300,
                            .initial = [](Vec3) { return 100; },
                            .fixed = [](Vec3 at) { return at.x < 1 ? std::optional(0.0) : std::nullopt; }}};
  EXPECT_NEAR(channel.product()[7] / (0.01 * 100 * 28 / 300), 1, 0.02);  // 28 is 1 + 2 + ... + 7
}

TEST(Reactions, ADoseThatSpreadsAsItFadesAndWhatCellsSecreteYieldTheirShares) {
  for (const double uptake : {0.5, 2.0, 30.0}) {
    for (const double secreted : {0.0, 100.0}) {
      World world{.size = {40, 1, 1}};
      const Substance a = world.substance({.name = "a", .voxels = {40, 1, 1}, .diffusion = 4 * uptake});
      const Substance b = world.substance({.name = "b", .voxels = {40, 1, 1}});
      world.reaction({.name = "activation", .reactants = {a}, .products = {b}, .rate = 0.01});
      world.change_grid(at_step(0).every(3, 2), a, {{}, {1, 1, 1}},
                        [](double level, Vec3) { return level + 100; });
      std::vector<AgentDeposit> cells;
      for (int x = 0; x < 40; ++x) cells.push_back({0, {x + 0.5, 0.5, 0.5}, x == 39 ? secreted : 0, uptake});
      Trial trial(world);
      trial.step(1, cells);
      cells.back().amount = 0;
      const std::vector<double> made = trial.step(40, cells).values(1);
      EXPECT_NEAR(std::accumulate(made.begin(), made.end(), 0.0) / (0.01 * (200 + secreted) / uptake), 1, 0.1)
          << uptake << ' ' << secreted;
    }
  }
}

TEST(Reactions, SeeAllOfADoseThatOnlySpreadsAndAllThatAChangeHasNotAdded) {
  Activation channel{{.diffusion = 0.01, .initial = [](Vec3 at) { return at.x < 1 ? 100 : 0; }}};
  const double unharmed = channel.product(1)[0];
  channel.cells = {{0, {7.5, 0.5, 0.5}, 0, 30}};
  const std::vector<double> untreated = channel.product(1);
  EXPECT_NEAR(untreated[0] / unharmed, 1, 1e-7);
  channel.treat = [](World& world, Substance a) {
    world.change_grid(at_step(0).every(1), a, {{}, world.size}, [](double level, Vec3) { return level; });
  };
  EXPECT_EQ(channel.product(1), untreated);
}

TEST(Reactions, AStableOneMayTakeMostOfAVoxel) {
  for (const double rate : {0.81, 0.9, 0.99}) {
    const World binding =
        flask({1, 1, 0}, {0, 0, 0}, 0, [&](World& world, const std::vector<Substance>& all) {
          world.reaction({.name = "on", .reactants = {all[0], all[1]}, .products = {all[2]}, .rate = rate});
          world.reaction({.name = "off", .reactants = {all[2]}, .products = {all[0], all[1]}, .rate = 0.1});
        });
    const double free = Trial(binding).step(60).values()[0];
    EXPECT_NEAR(rate * free * free, 0.1 * (1 - free), 1e-9);

    const World chain = flask({0, 0, 0}, {1, 0, 0}, 1, [&](World& world, const std::vector<Substance>& all) {
      world.reaction({.name = "first", .reactants = {all[0]}, .products = {all[1]}, .rate = rate});
      world.reaction({.name = "second", .reactants = {all[1]}, .products = {all[2]}, .rate = rate});
    });
    EXPECT_NEAR(Trial(chain).step(60).values(1)[0], 1 / rate, 1e-9);
  }
}

/// The substrate rises slowly, and then falls fast, since its enzyme has passed a threshold.
TEST(Reactions, ATurnThatAnotherSubstanceCausesIsNoSwing) {
  const World switched =
      flask({1, 0.9}, {0.02, 0.003}, 0, [](World& world, const std::vector<Substance>& all) {
        world.reaction({.name = "cleavage",
                        .reactants = all,
                        .products = {all[1]},
                        .law = [](std::span<const double> c) { return c[1] > 1 ? 0.5 * c[0] : 0; }});
      });
  EXPECT_NEAR(Trial(switched).step(100).values()[0], 0.04, 1e-9);
}

TEST(Reactions, FastLogisticGrowthSettlesOrFailsAsUnstable) {
  for (const double rate : {0.5, 1.9, 2.1, 2.8, 30.0}) {
    SubstanceSettings settings{.initial = [](Vec3) { return 0.1; }};
    EXPECT_NEAR(Trial(front(8, rate, settings)).step(60).values()[0], 1, 1e-9) << rate;
    if (rate < 1) continue;
    settings.sub_steps = static_cast<int>(std::ceil(rate / 3));
    const ModelPtr model = model_of(front(8, rate, settings));
    const auto is_unstable = ThrowsMessage<ModelFailure>(HasSubstr("'crowding' is unstable"));
    EXPECT_THAT([&] { Trial(model->world).step(60); }, is_unstable);
    const auto run_plainly = [&] {
      PlainGrids plain(*model);
      for (uint64_t state = 0; state < 60; ++state) plain.step(state, {});
    };
    EXPECT_THAT(run_plainly, is_unstable);
  }
}

/// It takes 0.7 of the level at which it balances the source, but three times that share of a disturbance.
TEST(Reactions, OneOfThirdOrderIsUnstableSooner) {
  const auto level_with = [](int sub_steps) {
    World world{.size = {8, 1, 1}};
    const Substance a = world.substance({.name = "a",
                                         .voxels = {8, 1, 1},
                                         .sub_steps = sub_steps,
                                         .initial = [](Vec3) { return 0.999; },
                                         .source = [](Vec3) { return 0.7; }});
    world.reaction({.name = "trimer", .reactants = {a, a, a}, .products = {a, a}, .rate = 0.7});
    return Trial(world).step(20).values()[0];
  };
  EXPECT_THAT([&] { level_with(1); }, ThrowsMessage<ModelFailure>(HasSubstr("sub_steps to at least 3")));
  EXPECT_NEAR(level_with(3), 1, 1e-9);
}

TEST(Reactions, AChainOfSteadySubstancesIsSteadyAfterOneAdvanceAndALoopIsRefused) {
  World world{.size = {8, 1, 1}};
  std::vector<Substance> chain;
  for (const char* name : {"a", "b", "c", "d"}) {
    SubstanceSettings settings{.name = name, .voxels = {8, 1, 1}, .diffusion = 1, .decay = 1, .steady = true};
    if (chain.empty()) settings.source = [](Vec3) { return 1; };
    chain.push_back(world.substance(settings));
  }
  const auto makes = [&](const char* name, Substance from, Substance to) {
    world.reaction({.name = name, .reactants = {from}, .products = {from, to}, .rate = 2});
  };
  makes("third", chain[2], chain[3]), makes("second", chain[1], chain[2]), makes("first", chain[0], chain[1]);
  EXPECT_NEAR(Trial(world).step(1).values(chain[3].index)[0], 8, 1e-9);
  makes("back", chain[3], chain[1]);
  EXPECT_THAT([&] { substance_rules(world); }, ThrowsMessage<BadInput>(HasSubstr("'b': it is steady")));
}

TEST(Grids, APuffIsAGaussianWhateverTheDiffusion) {
  for (const double diffusion : {0.2, 0.249, 0.25, 0.5, 0.74, 1.0}) {
    World world{.size = {80, 80, 1}};
    world.grid({.name = "signal", .voxels = {80, 80, 1}, .diffusion = diffusion, .initial = [](Vec3 at) {
                  return at.x == 40.5 && at.y == 40.5 ? 1 : 0;
                }});
    const ModelPtr model = model_of(world);
    PlainGrids plain(*model);
    for (uint64_t state = 0; state < 50; ++state) plain.step(state, {});
    const double spread = 4 * diffusion * 50;
    for (const double x : {0, 1, 2, 3}) {
      EXPECT_NEAR(plain.grids[0].concentration({40.5 + x, 40.5, 0.5}) * pi * spread,
                  std::exp(-x * x / spread), 0.02)
          << diffusion;
    }
  }
}

}  // namespace
}  // namespace halo::dishes
