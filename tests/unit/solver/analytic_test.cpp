// The solver against solutions of the equations themselves. Each test prints its errors.
#include <fmt/format.h>

#include <cmath>
#include <halo/math.hpp>

#include "unit/solver/nodes.hpp"

namespace halo {
namespace {

constexpr Vec3 middle{0.5, 0.5, 0.5};

struct TwoNodes : Nodes {
  explicit TwoNodes(const World& world) : Nodes(model_of(world), halved(Domain(world), 1)) { generate(); }
};

/// The worst relative error of the voxels whose centres are from `nearest` to `farthest` from the middle.
double error_in_shell(const Nodes& nodes, double nearest, double farthest, const auto& exact) {
  double worst = 0;
  nodes.for_each_value(0, [&](Vec3 at, double value) {
    const double r = length(at - middle);
    if (r >= nearest && r <= farthest) worst = std::max(worst, std::abs(value / exact(r) - 1));
  });
  return worst;
}

/// `error_with` takes a number of voxels. Its error must fall at least as their `order`th power, to `bound`.
void expect_convergence(const auto& error_with, std::array<int, 3> voxels, double order, double bound) {
  const std::array errors{error_with(voxels[0]), error_with(voxels[1]), error_with(voxels[2])};
  fmt::print("errors with {} voxels: {:.2e}\n", fmt::join(voxels, ", "), fmt::join(errors, ", "));
  EXPECT_TRUE(errors[0] > errors[1] && errors[1] > errors[2]);
  EXPECT_GT(std::log(errors[0] / errors[2]) / std::log(1.0 * voxels[2] / voxels[0]), order);
  EXPECT_LT(errors[2], bound);
}

/// Root mean squares, over random points.
struct Errors {
  double value = 0, gradient = 0;
};

/// A wave that suits a fixed wall on x, no flux on y and periodic z. It keeps its shape, and fades.
Errors errors_of_fading_wave(int voxels) {
  constexpr double diffusion = 0.01, wall = 3;
  const auto wave = [](Vec3 at) {
    return std::sin(pi * at.x) * std::cos(pi * at.y) * std::sin(2 * pi * at.z + 1);
  };
  constexpr double decay = 0.2;
  World world{.size = {1, 1, 1}, .walls = Wall::periodic};
  world.grid({.name = "wave",
              .voxels = voxels,
              .diffusion = diffusion,
              .decay = decay,
              .sub_steps = voxels * voxels / 8,
              .walls = {GridWall::fixed, GridWall::no_flux, GridWall::periodic},
              .wall_value = wall,
              .initial = [&](Vec3 at) { return wall + wave(at); },
              .source = [](Vec3) { return decay * wall; }});
  TwoNodes nodes(world);
  nodes.step();

  const auto exact = [&](Vec3 at) { return wall + std::exp(-6 * pi * pi * diffusion - decay) * wave(at); };
  constexpr int points = 20000;
  std::mt19937 random(1);
  const auto uniform = [&] { return static_cast<double>(random()) * 0x1p-32; };
  Errors squares;
  for (int i = 0; i < points; ++i) {
    const Vec3 at{uniform(), uniform(), uniform()};
    squares.value += std::pow(nodes.at(at).concentration(0, at) - exact(at), 2);
    for (size_t axis = 0; axis < 3; ++axis) {
      Vec3 nudge;
      nudge[axis] = 1e-6;
      const double slope = (exact(at + nudge) - exact(at - nudge)) / 2e-6;
      squares.gradient += std::pow(nodes.at(at).gradient(0, at)[axis] - slope, 2);
    }
  }
  return {std::sqrt(squares.value / points), std::sqrt(squares.gradient / points)};
}

TEST(Analytic, AGridWithManySubStepsMatchesAFadingWaveToSecondOrder) {
  const Errors coarse = errors_of_fading_wave(16), middle = errors_of_fading_wave(32);
  const Errors fine = errors_of_fading_wave(64);
  for (const auto& [from, to] : {std::pair{coarse, middle}, std::pair{middle, fine}}) {
    EXPECT_NEAR(std::log2(from.value / to.value), 2, 0.05);
    EXPECT_NEAR(std::log2(from.gradient / to.gradient), 2, 0.05);
  }
  EXPECT_LT(fine.value, 3e-4);     // of an amplitude of 0.45
  EXPECT_LT(fine.gradient, 3e-3);  // of 2.8
}

TEST(Analytic, APointSourceSettlesToAScreenedPotential) {
  constexpr double reach = 0.07, diffusion = 2, production = 3;
  const auto error_with = [&](int voxels) {
    World world{.size = {1, 1, 1}};
    world.substance({.name = "morphogen",
                     .voxels = voxels,
                     .diffusion = diffusion,
                     .decay = diffusion / (reach * reach),
                     .steady = true,
                     .tolerance = 1e-8});
    TwoNodes nodes(world);
    nodes.step({{0, middle, production, 0}});
    return error_in_shell(nodes, 0.12, 0.2, [&](double r) {
      return production * std::exp(-r / reach) / (4 * pi * diffusion * r);
    });
  };
  expect_convergence(error_with, {25, 51, 101}, 1.7, 0.007);
}

TEST(Analytic, APointSourceSpreadsAsAnErrorFunctionWithTheDefaultTolerance) {
  constexpr double time = 0.01;
  const auto error_with = [&](int voxels) {
    const int steps = voxels * voxels / 64;
    World world{.size = {1, 1, 1}};
    world.substance({.name = "morphogen", .voxels = voxels, .diffusion = 1, .time_step = time / steps});
    TwoNodes nodes(world);
    for (int step = 0; step < steps; ++step) nodes.step({{0, middle, 1, 0}});
    return error_in_shell(nodes, 0.12, 0.2,
                          [&](double r) { return std::erfc(r / std::sqrt(4 * time)) / (4 * pi * r); });
  };
  expect_convergence(error_with, {17, 33, 65}, 1.5, 0.02);
}

/// One voxel holds the lattice's own Green's function, whose value at the origin is Watson's integral. The
/// images of a charge in an earthed cube add up to Madelung's constant.
TEST(Analytic, AFixedVoxelActsAsASmallSphere) {
  constexpr double watson = 0.2527310098, madelung = 1.7475645946;
  const auto error_with = [&](int voxels) {
    World world{.size = {1, 1, 1}};
    world.substance(
        {.name = "oxygen",
         .voxels = voxels,
         .diffusion = 1,
         .steady = true,
         .tolerance = 1e-6,
         .walls = GridWall::fixed,
         .fixed = [](Vec3 at) { return length(at - middle) < 1e-9 ? std::optional(38.0) : std::nullopt; }});
    TwoNodes nodes(world);
    nodes.step();
    return error_in_shell(nodes, 0.1, 0.13, [&](double r) {
      return 38 * (1 / r - madelung) / (4 * pi * watson * voxels - madelung);
    });
  };
  expect_convergence(error_with, {19, 39, 79}, 1.5, 0.007);
}

/// Its surface is a staircase, so this is only of first order.
TEST(Analytic, AFixedBallActsAsASphereOfItsRadius) {
  constexpr double radius = 0.12, reach = 0.06;
  const auto error_with = [&](int voxels) {
    World world{.size = {1, 1, 1}};
    world.substance(
        {.name = "oxygen",
         .voxels = voxels,
         .diffusion = 1,
         .decay = 1 / (reach * reach),
         .steady = true,
         .tolerance = 1e-5,
         .fixed = [](Vec3 at) { return length(at - middle) < radius ? std::optional(1.0) : std::nullopt; }});
    TwoNodes nodes(world);
    nodes.step();
    return error_in_shell(nodes, 0.2, 0.25,
                          [&](double r) { return radius / r * std::exp((radius - r) / reach); });
  };
  expect_convergence(error_with, {20, 40, 80}, 0.7, 0.13);
}

/// Tissue everywhere relaxes towards 1, and an agent in each voxel consumes for its part of a ball.
TEST(Analytic, UptakeInABallGivesAHyperbolicSine) {
  constexpr double radius = 0.2, supply = 400, uptake = 500, floor = supply / (supply + uptake);
  const double p = std::sqrt(supply), q = std::sqrt(supply + uptake);
  const double inner =
      (1 - floor) * (1 + p * radius) / (q * std::cosh(q * radius) + p * std::sinh(q * radius));
  const double outer = (1 - floor) * radius - inner * std::sinh(q * radius);
  const auto error_with = [&](int voxels) {
    std::vector<AgentDeposit> agents;
    for_each_voxel({{}, {voxels, voxels, voxels}}, [&](Voxel voxel) {
      const Vec3 centre = Vec3{voxel[0] + 0.5, voxel[1] + 0.5, voxel[2] + 0.5} / voxels;
      if (length(centre - middle) > radius + 1.0 / voxels) return;
      double covered = 0;
      for_each_voxel({{}, {8, 8, 8}}, [&](Voxel part) {
        const Vec3 at = centre + Vec3{part[0] - 3.5, part[1] - 3.5, part[2] - 3.5} / (8.0 * voxels);
        covered += std::clamp(0.5 + (radius - length(at - middle)) * 8 * voxels, 0.0, 1.0);
      });
      agents.push_back({0, centre, 0, uptake * covered / std::pow(8 * voxels, 3)});
    });
    World world{.size = {1, 1, 1}};
    world.substance({.name = "oxygen",
                     .voxels = voxels,
                     .diffusion = 1,
                     .decay = supply,
                     .steady = true,
                     .tolerance = 1e-6,
                     .source = [=](Vec3) { return supply; }});
    TwoNodes nodes(world);
    nodes.step(agents);
    return error_in_shell(nodes, 0, 0.35, [&](double r) {
      return r < radius ? floor + inner * std::sinh(q * r) / r : 1 - outer * std::exp(p * (radius - r)) / r;
    });
  };
  // The worst voxels are those that the surface cuts. The mean error is of second order.
  expect_convergence(error_with, {20, 40, 80}, 1.2, 0.003);
}

TEST(Analytic, OneSubstanceTurnsIntoAnotherThatDiffusesFaster) {
  constexpr double rate = 1.5, slow = 0.05, fast = 0.4;
  const auto error_with = [&](int voxels) {
    const int steps = voxels * voxels / 4;
    World world{.size = {1, 1, 0}};
    SubstanceSettings settings{
        .name = "a", .voxels = {voxels, voxels, 1}, .diffusion = slow, .time_step = 1.0 / steps};
    const auto wave = [](Vec3 at) { return std::cos(pi * at.x) * std::cos(pi * at.y); };
    settings.initial = [&](Vec3 at) { return 1 + wave(at); };
    const Substance a = world.substance(settings);
    const Substance b = world.substance(
        {.name = "b", .voxels = settings.voxels, .diffusion = fast, .time_step = settings.time_step});
    world.reaction({.name = "cleavage", .reactants = {a}, .products = {b, b}, .rate = rate});
    TwoNodes nodes(world);
    for (int step = 0; step < steps; ++step) nodes.step();

    const double fading_a = rate + 2 * pi * pi * slow, fading_b = 2 * pi * pi * fast;
    double worst = 0;
    nodes.for_each_value(a.index, [&](Vec3 at, double value) {
      worst = std::max(worst, std::abs(value - std::exp(-rate) - std::exp(-fading_a) * wave(at)));
    });
    nodes.for_each_value(b.index, [&](Vec3 at, double value) {
      const double amplitude = rate * (std::exp(-fading_a) - std::exp(-fading_b)) / (fading_b - fading_a);
      worst = std::max(worst, std::abs(value - 2 * (1 - std::exp(-rate) + amplitude * wave(at))));
    });
    return worst;
  };
  expect_convergence(error_with, {8, 16, 32}, 1.8, 0.003);
}

TEST(Analytic, TwoSubstancesBindAtTheRateOfMassAction) {
  const auto error_with = [&](int steps) {
    World world{.size = {1, 1, 1}};
    const auto add = [&](const char* name, double first) {
      return world.substance(
          {.name = name, .voxels = 3, .diffusion = 5, .time_step = 1.0 / steps, .initial = [first](Vec3) {
             return first;
           }});
    };
    const Substance a = add("a", 1), b = add("b", 3), c = add("c", 0);
    world.reaction({.name = "binding", .reactants = {a, b}, .products = {c}, .rate = 0.5});
    TwoNodes nodes(world);
    for (int step = 0; step < steps; ++step) nodes.step();
    const double left = 2 / (3 * std::exp(0.5 * 2) - 1);
    EXPECT_NEAR(
        nodes.at(middle).concentration(a.index, middle) + nodes.at(middle).concentration(c.index, middle), 1,
        1e-9);
    return std::abs(nodes.at(middle).concentration(a.index, middle) / left - 1);
  };
  expect_convergence(error_with, {20, 80, 320}, 0.95, 0.003);
}

TEST(Analytic, TwoLayersBetweenTwoFacesAreInSeries) {
  World world{.size = {1, 1, 1}};
  world.substance({.name = "drug",
                   .voxels = {5, 6, 30},
                   .diffusion = 7,
                   .steady = true,
                   .tolerance = 1e-9,
                   .faces = {{Face::z_low, GridWall::fixed, 10}, {Face::z_high, GridWall::fixed, 2}},
                   .relative_diffusion = [](Vec3 at) { return at.z < 0.3 ? 0.01 : 1; }});
  TwoNodes nodes(world);
  nodes.step();
  const auto resistance = [](double z) { return std::min(z, 0.3) / 0.01 + std::max(z - 0.3, 0.0); };
  const auto exact = [&](Vec3 at) { return 10 - 8 * resistance(at.z) / resistance(1); };
  nodes.for_each_value(0, [&](Vec3 at, double value) { EXPECT_NEAR(value, exact(at), 1e-6); });
  for (const Vec3 at : {Vec3{0, 0, 0}, Vec3{1, 0.4, 1}})
    EXPECT_NEAR(nodes.at(at).concentration(0, at), exact(at), 1e-6);
}

/// Coarse levels do not see a thin wall, so this is the solver's hardest case.
TEST(Analytic, AnImpermeableShellKeepsWhatIsMadeInIt) {
  World world{.size = {1, 1, 1}};
  world.substance(
      {.name = "drug", .voxels = 32, .diffusion = 25.0 / (32 * 32), .relative_diffusion = [](Vec3 at) {
         return std::abs(length(at - middle) - 0.3) < 0.04 ? 0 : 1;
       }});
  TwoNodes nodes(world);
  for (int step = 0; step < 10; ++step) nodes.step({{0, middle, 1, 0}});
  double inside = 0;
  nodes.for_each_value(
      0, [&](Vec3 at, double value) { inside += length(at - middle) < 0.3 ? value / 32768 : 0; });
  fmt::print("inside: {} of 10\n", inside);
  EXPECT_NEAR(inside, 10, 1e-11);
}

TEST(Analytic, SecretionApproachesItsSaturationAndAdvancesTakeTheTimeOfAllTheirSteps) {
  World world{.size = {2, 2, 2}};
  world.substance({.name = "signal", .time_step = 0.001, .every = 5});
  TwoNodes nodes(world);
  constexpr double clearance = 16, saturation = 7;
  for (int step = 0; step < 1000; ++step) {
    std::vector<AgentDeposit> deposits;
    if (step % 5 == 0) deposits.push_back({0, middle, clearance * saturation, clearance});
    nodes.step(deposits);
  }
  EXPECT_NEAR(nodes.at(middle).concentration(0, middle), saturation * (1 - std::exp(-clearance / 8)), 0.012);
}

}  // namespace
}  // namespace halo
