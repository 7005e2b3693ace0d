// Equations that are hard for the solver: it finds their answer, or says truly why it cannot.
#include <gmock/gmock.h>

#include <cstdlib>

#include "base/error.hpp"
#include "numerics/elimination.hpp"
#include "unit/solver/nodes.hpp"

namespace halo {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

constexpr int side = 16;

ModelPtr model_with(SubstanceSettings settings) {
  World world{.size = {side, side, side}};
  settings.name = std::string("food");
  if (settings.voxels[0] == 1) settings.voxels = side;
  world.substance(std::move(settings));
  return std::make_shared<const Model>(Model{.world = world, .domain = Domain(world)});
}

/// A hundred agents at random, which draw the concentration towards `saturation`.
std::vector<AgentDeposit> sinks(double clearance, double saturation = 0) {
  std::mt19937 random(1);
  const auto along = [&] { return side * 0x1p-32 * static_cast<double>(random()); };
  std::vector<AgentDeposit> agents;
  while (agents.size() < 100)
    agents.push_back({0, {along(), along(), along()}, clearance * saturation, clearance});
  return agents;
}

/// After one step, which must have the reference's bits.
std::vector<double> solved(const ModelPtr& model, const std::vector<AgentDeposit>& agents) {
  Nodes nodes(model, halved(model->domain, 2));
  nodes.generate();
  nodes.step(agents);
  PlainGrids plain(*model);
  plain.step(0, agents);
  EXPECT_EQ(nodes.digest(), plain.digest());
  std::vector<double> values;
  nodes.for_each_value(0, [&](Vec3, double value) { values.push_back(value); });
  return values;
}

double one(Vec3 /*at*/) { return 1; }

TEST(Convergence, AgentsWithHugeClearancesActLikeFixedVoxels) {
  const std::vector<SubstanceSettings> cases{
      {.diffusion = 1, .decay = 0.01, .steady = true, .source = one},
      {.diffusion = 1, .decay = 0.01, .source = one},
      {.diffusion = 30, .initial = one},
      {.diffusion = 1e-3, .initial = one},
      {.diffusion = 1e4, .steady = true, .source = one, .relative_diffusion = [](Vec3 at) {
         return at.x < 8 ? 1e-4 : 1e-3;
       }}};
  for (size_t index = 0; index < cases.size(); ++index) {
    for (const double saturation : {0.0, 2.0}) {
      SubstanceSettings fixed = cases[index];
      fixed.tolerance = 1e-7;
      fixed.fixed = [saturation, agents = sinks(0)](Vec3 at) {
        const auto is_here = [&](const AgentDeposit& agent) {
          return Box{at - Vec3{0.5, 0.5, 0.5}, at + Vec3{0.5, 0.5, 0.5}}.contains(agent.position);
        };
        return std::ranges::any_of(agents, is_here) ? std::optional(saturation) : std::nullopt;
      };
      const std::vector<double> expected = solved(model_with(fixed), {});
      for (const double clearance : {1e6, 1e9, 1e15, 1e40}) {
        SCOPED_TRACE(testing::Message() << "case " << index << ", " << clearance << " to " << saturation);
        EXPECT_THAT(solved(model_with(cases[index]), sinks(clearance, saturation)),
                    testing::Pointwise(testing::DoubleNear(0.01 * std::ranges::max(expected)), expected));
      }
    }
  }
}

/// The engine's message, which must also be the reference's.
std::string failure_of(const SubstanceSettings& settings, const std::vector<AgentDeposit>& agents) {
  const ModelPtr model = model_with(settings);
  try {
    PlainGrids(*model).step(0, agents);
  } catch (const ModelFailure& failure) {
    Nodes nodes(model, halved(model->domain, 2));
    nodes.generate();
    EXPECT_THAT([&] { nodes.step(agents); }, ThrowsMessage<ModelFailure>(testing::StrEq(failure.what())));
    return failure.what();
  }
  return "";
}

std::function<double(Vec3)> in_a_ball(double factor) {
  return [factor](Vec3 at) { return length(at - Vec3{8, 8, 8}) < 5 ? factor : 1; };
}

// Each of these follows the advice, which must then help.

TEST(Advice, ASubstanceThatNothingRemovesIsToldOfAWayOut) {
  const SubstanceSettings settings{.diffusion = 1, .steady = true, .source = one};
  EXPECT_THAT(failure_of(settings, {}),
              AllOf(HasSubstr("agents that consume it"), Not(HasSubstr("tolerance"))));
  EXPECT_EQ(failure_of(settings, sinks(1)), "");
}

TEST(Advice, ASealedPlaceIsToldOfDecayAndNotOfTheConsumersThatItHas) {
  SubstanceSettings settings{
      .diffusion = 1, .steady = true, .source = one, .relative_diffusion = in_a_ball(0)};
  EXPECT_THAT(failure_of(settings, sinks(1)), AllOf(HasSubstr("give it decay"), Not(HasSubstr("consume"))));
  settings.decay = 0.01;
  EXPECT_EQ(failure_of(settings, sinks(1)), "");
}

TEST(Convergence, AHugeContrastOfDiffusionIsSolved) {
  SubstanceSettings settings{
      .diffusion = 1, .decay = 0.01, .steady = true, .source = one, .relative_diffusion = in_a_ball(1e15)};
  EXPECT_EQ(failure_of(settings, sinks(1)), "");
  settings.relative_diffusion = in_a_ball(1e9);
  EXPECT_EQ(failure_of(settings, sinks(1)), "");
}

TEST(Convergence, AToleranceBelowAnIterationsRoundingErrorIsMet) {
  SubstanceSettings settings{
      .diffusion = 1e10, .decay = 0.01, .steady = true, .tolerance = 1e-9, .source = [](Vec3 at) {
        return at.x;
      }};
  EXPECT_EQ(failure_of(settings, {}), "");
  settings.tolerance = 0.01;
  EXPECT_EQ(failure_of(settings, {}), "");
}

TEST(Advice, IsNotNeededWhereEliminationSolvesTheEquations) {
  SubstanceSettings settings{.voxels = 64,
                             .diffusion = 1,
                             .decay = 0.01,
                             .steady = true,
                             .source = one,
                             .relative_diffusion = in_a_ball(1e15)};
  EXPECT_EQ(failure_of(settings, {}), "");
  settings.voxels = 16;
  EXPECT_EQ(failure_of(settings, {}), "");
}

/// Decay is the same everywhere, so the mean is known. By symmetry the ball, which is level, has that mean.
/// A source that slopes takes two minutes.
TEST(Convergence, EliminationSolves130VoxelsASide) {
#ifdef HALO_SANITIZED
  GTEST_SKIP() << "it takes 2 GB even without a sanitizer";
#endif
  const double slope = std::getenv("HALO_LONG") != nullptr ? 1.0 / 8 : 0;
  const ModelPtr model = model_with({.voxels = 130,
                                     .diffusion = 1,
                                     .decay = 0.01,
                                     .steady = true,
                                     .source = [=](Vec3 at) { return 1 + slope * (at.x - 8); },
                                     .relative_diffusion = in_a_ball(1e15)});
  Nodes nodes(model, halved(model->domain, 2));
  nodes.generate();
  nodes.step();
  double sum = 0, worst_in_ball = 0;
  nodes.for_each_value(0, [&](Vec3 at, double value) {
    sum += value;
    if (in_a_ball(0)(at) == 0) worst_in_ball = std::max(worst_in_ball, std::abs(value - 100));
  });
  EXPECT_NEAR(sum / (130 * 130 * 130), 100, 1e-6);
  EXPECT_LT(worst_in_ball, 1e-6);
}

/// A step on so many would take gigabytes, so this asks only the check with which elimination begins.
TEST(Advice, EquationsThatNeedEliminationAndAreTooManyForItAreToldOfFewerVoxels) {
  const auto check = [](int side) {
    World world{.size = {1, 1, 1}};
    world.substance({.name = "drug", .voxels = side, .diffusion = 1});
    require_few_voxels(substance_rules(world)[0], 0);
  };
  check(512);
  EXPECT_THAT([&] { check(513); },
              testing::ThrowsMessage<ModelFailure>(
                  testing::AllOf(testing::HasSubstr("rounding error"), testing::HasSubstr("fewer voxels"))));
}

TEST(Advice, ARateBeyondTheRangeOfDoublesIsNamed) {
  SubstanceSettings settings{
      .diffusion = 1, .decay = 1e-200, .steady = true, .source = one, .relative_diffusion = in_a_ball(0)};
  EXPECT_THAT(failure_of(settings, {}), HasSubstr("give it more decay"));
  settings.decay = 1e-90;
  EXPECT_EQ(failure_of(settings, {}), "");
}

}  // namespace
}  // namespace halo
