// What a rule reads at walls and barriers, and which holds an advance can see.
#include "dish.hpp"

namespace halo::dishes {
namespace {

/// The first state of a world, whose readings on four nodes must be the reference's.
class Readings {
 public:
  explicit Readings(const ModelPtr& model) : nodes_(model, halved(model->domain, 2)), plain_(*model) {
    nodes_.generate();
  }

  std::pair<double, Vec3> at(Vec3 place) const {
    const std::pair read{nodes_.at(place).concentration(0, place), nodes_.at(place).gradient(0, place)};
    EXPECT_EQ(read, std::pair(plain_.grids[0].concentration(place), plain_.grids[0].gradient(place)));
    return read;
  }

 private:
  Nodes nodes_;
  PlainGrids plain_;
};

TEST(Reading, OnAWallThatIsHeldAtZeroIsZero) {
  for (int voxels = 1; voxels < 60; ++voxels) {
    World world{.size = {300, 300, 1}};
    world.substance({.name = "drug",
                     .voxels = {voxels, 2, 1},
                     .faces = {{Face::x_high, GridWall::fixed, 0}},
                     .initial = [](Vec3) { return 1; }});
    const double level = Readings(model_of(world)).at({300, 10, 0.5}).first;
    EXPECT_TRUE(level >= 0 && level < 1e-13) << voxels << ": " << level;
  }
}

/// The slanted walls are so thin that the two sides meet at the voxels' edges and corners.
TEST(Reading, ShowsNothingOfWhatLiesInOrBehindAnImpermeableWall) {
  for (const Vec3 normal : {Vec3{1, 0, 0}, Vec3{0, 1, 1}, Vec3{1, 1, 1}}) {
    const auto layer = [=](Vec3 at) {
      return dot(normal, Vec3{std::floor(at.x), std::floor(at.y), std::floor(at.z)});
    };
    const auto level = [=](Vec3 at) { return layer(at) < 7 ? 0.3 : layer(at) == 7 ? 0 : 50; };
    const Dish dish{{16, 16, 4}, {.initial = level, .relative_diffusion = [=](Vec3 at) {
                                    return layer(at) == 7 ? 0 : 1;
                                  }}};
    const Readings readings(dish.model());
    Random dice({1, 0}, 0);
    for (int left = 3000; left > 0; --left) {
      const Vec3 place{dice.uniform(0, 16), dice.uniform(0, 16), dice.uniform(0, 4)};
      ASSERT_EQ(readings.at(place), std::pair(level(place), Vec3{}));
    }
  }
}

/// The same flow passes both halves, so each one's slope is in inverse proportion to its diffusion.
TEST(Reading, FollowsTheKinkWhereDiffusionChanges) {
  for (const double factor : {0.2, 1e-6, 30.0}) {
    const auto level = [=](Vec3 at) { return at.y < 8 ? at.y : 8 + (at.y - 8) / factor; };
    World world{.size = {16, 16, 0}, .walls = Wall::periodic};
    world.substance({.name = "drug",
                     .voxels = {16, 16, 1},
                     .walls = {GridWall::periodic, GridWall::no_flux, GridWall::no_flux},
                     .initial = level,
                     .relative_diffusion = [=](Vec3 at) { return at.y < 8 ? 1 : factor; }});
    const Readings readings(model_of(world));
    for (const double y : {6.9, 7.3, 7.99, 8.01, 8.4, 8.7}) {
      const auto [value, gradient] = readings.at({0.1, y, 0});
      EXPECT_NEAR(value, level({0, y, 0}), 1e-8);
      EXPECT_NEAR(gradient.y, y < 8 ? 1 : 1 / factor, 1e-8);
    }
  }
}

TEST(Holds, ACurveThatNoAdvanceSeesFailsTheRun) {
  const auto run_with = [](Trigger trigger, const std::function<double(uint64_t, Vec3)>& curve) {
    World world{.size = {8, 1, 1}};
    const auto vessel = [](Vec3 at) { return at.x < 1 ? std::optional(0.0) : std::nullopt; };
    world.hold(trigger, world.substance({.name = "drug", .voxels = {8, 1, 1}, .every = 6, .fixed = vessel}),
               curve);
    const ModelPtr model = model_of(world);
    Nodes nodes(model, halved(model->domain, 0));
    nodes.generate();
    for (int step = 0; step < 20; ++step) nodes.step();
  };
  const auto cleared = [](uint64_t steps, Vec3) { return 1 / (1 + static_cast<double>(steps)); };
  const auto brief = [](uint64_t steps, Vec3) { return steps == 1 || steps == 2 ? 1 : 0; };
  const auto is_lost = testing::ThrowsMessage<ModelFailure>(testing::HasSubstr("would be lost"));
  EXPECT_THAT([&] { run_with(at_step(1).every(3), cleared); }, is_lost);
  EXPECT_THAT([&] { run_with(at_step(1), brief); }, is_lost);
  EXPECT_NO_THROW(run_with(at_step(4), brief));
  EXPECT_NO_THROW(run_with(at_step(1).every(6), cleared));
  EXPECT_NO_THROW(run_with(at_step(1).every(2), [](uint64_t, Vec3) { return 3; }));
}

/// A vessel's level after each of 600 steps.
std::vector<double> levels_under(Trigger trigger, int every,
                                 const std::function<double(uint64_t, Vec3)>& curve) {
  World world{.size = {8, 1, 1}};
  const auto vessel = [](Vec3 at) { return at.x < 1 ? std::optional(0.0) : std::nullopt; };
  world.hold(trigger, world.substance({.name = "drug", .voxels = {8, 1, 1}, .every = every, .fixed = vessel}),
             curve);
  const ModelPtr model = model_of(world);
  Nodes nodes(model, halved(model->domain, 1));
  nodes.generate();
  PlainGrids plain(*model);
  std::vector<double> levels;
  while (levels.size() < 600) {
    plain.step(nodes.state, {});
    nodes.step();
    levels.push_back(plain.grids[0].whole().values[0]);
  }
  EXPECT_EQ(nodes.digest(), plain.digest());
  return levels;
}

TEST(Holds, ACurveGivesItsWholeDoseWheneverItBeginsAndHoweverSeldomItsSubstanceAdvances) {
  const std::vector<std::function<double(uint64_t, Vec3)>> curves{
      [](uint64_t steps, Vec3) { return 10 * std::exp(-0.2 * static_cast<double>(steps)); },
      [](uint64_t steps, Vec3) {
        return static_cast<double>(steps) * std::exp(-0.3 * static_cast<double>(steps));
      },
      [](uint64_t steps, Vec3) { return steps >= 70 && steps < 75 ? 1 : 0; }};
  for (const auto& curve : curves) {
    for (const Trigger trigger : {at_step(60), at_step(61), at_step(119), at_step(7).every(120, 3)}) {
      const auto dose_with = [&](int every) {
        const std::vector<double> levels = levels_under(trigger, every, curve);
        return std::accumulate(levels.begin(), levels.end(), 0.0);
      };
      const double dose = dose_with(1);
      for (const int every : {7, 60}) EXPECT_NEAR(dose_with(every) / dose, 1, 1e-6) << trigger.delay;
    }
  }
}

TEST(Holds, ACurveThatIsLevelUntilItBeginsAgainOrEndsGivesThatLevel) {
  const auto until = [](uint64_t end) { return [=](uint64_t steps, Vec3) { return steps < end ? 0.1 : 0; }; };
  EXPECT_THAT(levels_under(at_step(0).every(100), 60, until(100)), testing::Each(0.1));
  EXPECT_THAT(levels_under(at_step(0).every(2), 6, until(2)), testing::Each(0.1));
  const std::vector<double> table(600, 0.1);
  EXPECT_THAT(levels_under(at_step(0), 70, [&](uint64_t steps, Vec3) { return table.at(steps); }),
              testing::Each(0.1));
}

}  // namespace
}  // namespace halo::dishes
