// Substances as a model's author meets them, in the reference: mass, and what is refused.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <mutex>
#include <set>

#include "agents/model_call.hpp"
#include "model/load.hpp"
#include "reference/reference.hpp"
#include "unit/solver/nodes.hpp"

namespace halo {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Reference culture(int steps, Settings settings) {
  settings["side"] = std::to_string(12);
  Reference reference(load_model(HALO_BUILD_DIR "/lib/halo/test_models/culture.so", settings), 1);
  reference.generate();
  for (int step = 0; step < steps; ++step) reference.step();
  return reference;
}

TEST(Substances, MassIsConservedThroughMetersReactionsAndBirths) {
  for (const char* every : {"1", "3"}) {
    Reference reference = culture(0, {{"every", every}});
    const auto in_grids = [&] {
      ExactTotal total;
      for (const uint32_t grid : {0, 2}) {
        const GridPart part = reference.grid(grid).whole();
        for (size_t i = 0; i < part.range.count(); ++i) total.add(part.values[i]);
      }
      return total.rounded() * (12.0 / 11) * (10.0 / 9);
    };
    const double first = in_grids();
    const uint64_t founders = reference.ledger().agents;
    double worst = 0, stored = 0;
    for (int step = 0; step < 24; ++step) {
      const double before = in_grids();
      reference.step();  // cells learn in this step what they exchanged in the last
      stored = reference.observations().numbers().at(0);
      worst = std::max(worst, std::abs((before + stored) / first - 1));
    }
    fmt::print("mass is off by at most {:.1e}; cells hold {:.3f} of it\n", worst, stored / first);
    EXPECT_LT(worst, 1e-14);
    EXPECT_GT(stored, 0.01 * first);
    EXPECT_GT(reference.ledger().agents, founders);
  }
}

TEST(Substances, MistakesInARunSayWhatToChange) {
  const auto fails = [](const Settings& settings, const char* words) {
    EXPECT_THAT([&] { culture(2, settings); }, ThrowsMessage<ModelFailure>(HasSubstr(words)));
  };
  fails({{"binding", "5"}}, "step 1: reaction 'binding' is unstable");
  fails({{"binding", "5"}}, "set its sub_steps to at least");
  fails({{"mistake", "negative"}}, "substance 'oxygen' needs rates from 0");
  fails({{"mistake", "twice"}}, "use each meter once in every step");
  fails({{"mistake", "unmetered"}}, "set .metered = true");
}

/// Both the engine and the reference must fail in the first step.
void expect_failure(const World& world, const char* words) {
  const ModelPtr model = model_of(world);
  const auto engine = [&] {
    Nodes nodes(model, halved(model->domain, 2));
    nodes.generate();
    nodes.step();
  };
  EXPECT_THAT(engine, ThrowsMessage<ModelFailure>(HasSubstr(words)));
  EXPECT_THAT([&] { PlainGrids(*model).step(0, {}); }, ThrowsMessage<ModelFailure>(HasSubstr(words)));
}

/// A run fails if its nodes are killed in the same place again and again.
TEST(Substances, EachCallOfAModelsFunctionHasAPlaceOfItsOwn) {
  std::map<std::string, std::set<std::string>> places;
  std::mutex mutex;
  const auto noting = [&](const char* function) {
    return [&, function](auto...) {
      const std::scoped_lock lock(mutex);
      places[function].insert(ThreadCalls::own()->site().describe());
      return 0.5;
    };
  };
  World world{.size = {4, 4, 4}};
  world.grid(
      {.name = "g", .voxels = 4, .initial = noting("grid's initial"), .source = noting("grid's source")});
  SubstanceSettings settings{.name = "a", .voxels = 4, .diffusion = 1, .time_step = 0.1};
  settings.initial = noting("initial");
  settings.source = noting("source");
  settings.relative_diffusion = noting("relative_diffusion");
  const Substance a = world.substance(settings);
  world.reaction({.name = "r", .reactants = {a}, .law = noting("law")});
  world.change_grid(at_step(0), a, {{}, world.size}, noting("change"));
  const ModelPtr model = model_of(world);
  PlainGrids plain(*model);
  for (const uint64_t step : {0, 1}) plain.step(step, {});
  EXPECT_EQ(places.size(), 7);
  for (const auto& [function, own] : places) EXPECT_EQ(own.size(), function == "law" ? 128 : 64) << function;

  const std::set<std::string> in_reference = std::exchange(places["law"], {});
  Nodes nodes(model, halved(model->domain, 2));
  nodes.generate();
  for (int step = 0; step < 2; ++step) nodes.step();
  EXPECT_EQ(places["law"], in_reference);
}

TEST(Substances, WhatOnlyARunCanShowFailsAlikeInTheEngineAndTheReference) {
  const auto world_with = [](SubstanceSettings settings) {
    World world{.size = {8, 8, 8}};
    settings.name = std::string("a");
    settings.voxels = 8;
    settings.diffusion = 1;
    world.substance(std::move(settings));
    return world;
  };
  const auto one = [](Vec3) { return 1.0; };
  const auto negative = [](Vec3 at) { return 7 - at.x; };
  expect_failure(world_with({.steady = true, .source = one}), "needs a way out");
  expect_failure(world_with({.initial = negative}), "must be from 0 to 1e100, not -0.5");
  expect_failure(world_with({.source = negative}), "source(7.5");
  expect_failure(world_with({.relative_diffusion = negative}), "relative_diffusion(7.5");
  expect_failure(
      world_with({.fixed = [](Vec3) -> std::optional<double> { throw std::runtime_error("no map"); }}),
      "threw: no map");

  World world = world_with({.initial = one});
  const Substance a = world.substances[0].handle;
  world.reaction({.name = "pairing", .reactants = {a, a}, .rate = 3});
  expect_failure(world, "set its sub_steps to at least 12");
  world.reactions[0] = {.name = "odd", .reactants = {a}, .law = [](auto values) { return -values[0]; }};
  expect_failure(world, "reaction 'odd': law(1) must be from 0");
  world.reactions.clear();
  world.change_grid(at_step(0), a, {{}, world.size}, [](double value, Vec3) { return value - 2; });
  expect_failure(world, "negative concentration");
}

TEST(Substances, BadSettingsAreRefusedInWordsThatSayWhatToChange) {
  const auto refuses = [](const SubstanceSettings& settings, const char* words,
                          const std::function<void(World&, Substance)>& more = {}) {
    World world{.size = {8, 8, 0}, .walls = {Wall::periodic, Wall::closed, Wall::closed}};
    const Substance substance = world.substance(settings);
    if (more) more(world, substance);
    EXPECT_THAT([&] { substance_rules(world); }, ThrowsMessage<BadInput>(HasSubstr(words)));
  };
  refuses({.diffusion = -1}, "diffusion must be from 0");
  refuses({.decay = NAN}, "decay must be from 0");
  refuses({.time_step = 0}, "time_step must be");
  refuses({.every = 0}, "every must be at least 1");
  refuses({.sub_steps = -1}, "sub_steps must be from 1");
  refuses({.tolerance = 0}, "tolerance must be from");
  refuses({.voxels = 4}, "voxels must be 1 on the axis where the world is flat");
  refuses({.wall_value = -1}, "wall_value must be from 0");
  refuses({.faces = {{Face::z_low, GridWall::fixed}}}, "no faces on its flat axis");
  refuses({.faces = {{Face::x_low, GridWall::periodic}}}, "set that in `walls`");
  refuses({.metered = true}, "world.longest_move must be set");
  refuses({.metered = true}, "must be periodic wherever",
          [](World& world, Substance) { world.longest_move = 1; });

  const auto decays_at = [](double rate) {
    return [rate](World& world, Substance a) { world.reaction({.reactants = {a}, .rate = rate}); };
  };
  refuses({.sub_steps = 3}, "unstable with sub_steps = 3; set at least 8", decays_at(7.5));
  refuses({}, "lower their rates, or time_step", decays_at(1e6));
  refuses({}, "rate must be from 0", decays_at(-1));
  refuses({.steady = true}, "set .steady = false", decays_at(1));
  refuses({}, "needs a reactant", [](World& world, Substance a) { world.reaction({.products = {a}}); });
  refuses({}, "has not made yet",
          [](World& world, Substance) { world.reaction({.reactants = {Substance{}}}); });
  refuses({.name = "a"}, "give 'a' and 'b' the same voxels", [](World& world, Substance a) {
    world.reaction({.reactants = {a, world.substance({.name = "b", .every = 2})}});
  });
}

}  // namespace
}  // namespace halo
