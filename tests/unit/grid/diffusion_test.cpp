// The engine's grids against solutions of the diffusion equation.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <numbers>
#include <numeric>

#include "agents/grid_rule.hpp"
#include "grid/grid_set.hpp"

namespace halo {
namespace {

using std::numbers::pi;
using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

World world_with(GridSettings grid, Vec3 size = {1, 1, 1}) {
  World world;
  world.size = size;
  world.walls = Wall::periodic;
  world.grid(std::move(grid));
  return world;
}

class OneGrid {
 public:
  explicit OneGrid(const World& world)
      : model_(std::make_shared<const Model>(Model{.world = world, .domain = Domain(world)})),
        set_(model_, Layout{BoxTree(model_->domain.box())}, 0) {
    set_.generate();
    set_.finish_step();
  }

  void step(const std::vector<Deposit>& deposits = {}) {
    set_.diffuse(workers_);
    std::array<DepositTable, 3> threads;
    for (size_t i = 0; i < deposits.size(); ++i) set_.note(deposits[i], threads[i % threads.size()]);
    for (DepositTable& table : threads) set_.deposit(table);
    set_.finish_step();
  }

  const GridSet& set() const { return set_; }

  double total() const {
    const Bytes parcel = set_.parcels().at(0);
    const GridPart part = unpack(model_->world, parcel).grids.at(0);
    return std::accumulate(part.values, part.values + part.range.count(), 0.0);
  }

 private:
  ModelPtr model_;
  Workers workers_{1};
  GridSet set_;
};

TEST(Diffusion, SpreadsADepositIntoAGaussianInAFlatWorld) {
  OneGrid grid(world_with({.name = "spot", .voxels = {101, 101, 1}, .diffusion = 0.9}, {101, 101, 0}));
  grid.step({{0, {50.5, 50.5, 0}, 1, 0}});
  for (int step = 0; step < 60; ++step) grid.step();
  const double spread = 4 * 0.9 * 60;
  for (const double away : {0.0, 5.0, 12.3, 25.0}) {
    const double exact = std::exp(-away * away / spread) / (pi * spread);
    EXPECT_NEAR(grid.set().concentration(0, {50.5 + away, 50.5, 0}), exact, 0.01 * exact);
  }
  EXPECT_NEAR(grid.total(), 1, 1e-12);
}

TEST(Diffusion, AddsSecretionAndThenDividesByUptake) {
  OneGrid grid(world_with({.name = "pool", .initial = [](Vec3) { return 4; }}));
  grid.step({{0, {}, 0, 1}, {0, {}, 6, 0}, {0, {}, 0, 3}});
  EXPECT_EQ(grid.total(), 2);
}

TEST(Diffusion, ChoosesAsFewSubStepsAsKeepValuesPositive) {
  const GridSettings grid{.name = "cue", .voxels = 10, .diffusion = 0.01, .decay = 0.5};
  EXPECT_EQ(grid_rule(world_with(grid), 0).sub_steps, 7);
  GridSettings fixed = grid;
  fixed.walls = GridWall::fixed;
  EXPECT_EQ(grid_rule(world_with(fixed), 0).sub_steps, 10);
}

TEST(Diffusion, RefusesSettingsThatCannotWork) {
  const auto refuses = [](const World& world, const std::string& text) {
    EXPECT_THAT([&] { grid_rule(world, 0); },
                ThrowsMessage<BadInput>(AllOf(HasSubstr("'cue'"), HasSubstr(text))));
  };
  refuses(world_with({.name = "cue", .voxels = 10, .diffusion = 0.011, .sub_steps = 6}), "at least 7");
  refuses(world_with({.name = "cue", .voxels = 1000, .diffusion = 1e6}), "unstable");
  refuses(world_with({.name = "cue", .diffusion = -1}), "diffusion");
  refuses(world_with({.name = "cue", .voxels = 0}), "voxels");
  refuses(world_with({.name = "cue", .voxels = 2}, {1, 1, 0}), "flat");
  World closed = world_with({.name = "cue", .walls = GridWall::periodic});
  closed.walls = Wall::closed;
  refuses(closed, "periodic");
}

}  // namespace
}  // namespace halo
