// The engine's grids against solutions of the diffusion equation.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <numbers>
#include <numeric>

#include "agents/grid_rule.hpp"
#include "grid/block_grids.hpp"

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

struct Deposit {
  Vec3 position;
  double amount = 0, uptake = 0;
};

/// As one block.
class OneGrid {
 public:
  explicit OneGrid(World world) : world_(std::move(world)) {
    const VoxelRange all = voxels_in(world_, 0, box_);
    Array<double> values;
    for_each_voxel(all, [&](Voxel voxel) {
      values.push_back(initial_value(world_.grids[0], grids_.all()[0].rule, voxel));
    });
    store_.write(0, 0, all, values.data(), VoxelLayout(all));
  }

  void step(const std::vector<Deposit>& deposits = {}) {
    for (BlockGrids& grids = set(); const Deposit& one : deposits)
      grids.deposit(0, one.position, one.amount, one.uptake);
    EXPECT_TRUE(block_.finish({state_++}, store_).empty());
  }

  BlockGrids& set() {
    block_.enter(box_, voxels_, store_, state_);
    return block_;
  }

  double total() {
    std::vector<Bytes> chunks;
    set().capture(chunks);
    const GridPart part = unpack(world_, chunks.at(0)).grids.at(0);
    return std::accumulate(part.values, part.values + part.range.count(), 0.0);
  }

 private:
  World world_;
  Box box_ = Domain(world_).box();
  LocalGrids grids_{world_};
  VoxelStore store_{grids_, box_};
  BlockGrids block_{grids_, detail::widest_simd()};
  BlockVoxels voxels_;
  uint64_t state_ = 0;
};

TEST(Diffusion, SpreadsADepositIntoAGaussianInAFlatWorld) {
  OneGrid grid(world_with({.name = "spot", .voxels = {101, 101, 1}, .diffusion = 0.2}, {101, 101, 0}));
  grid.step({{{50.5, 50.5, 0}, 1, 0}});
  for (int step = 0; step < 270; ++step) grid.step();
  const double spread = 4 * 0.2 * 270;
  for (const double away : {0.0, 5.0, 12.3, 25.0}) {
    const double exact = std::exp(-away * away / spread) / (pi * spread);
    EXPECT_NEAR(grid.set().concentration(0, {50.5 + away, 50.5, 0}), exact, 0.01 * exact);
  }
  EXPECT_NEAR(grid.total(), 1, 1e-12);
}

TEST(Diffusion, AddsSecretionAndThenDividesByUptake) {
  OneGrid grid(world_with({.name = "pool", .initial = [](Vec3) { return 4; }}));
  grid.step({{{}, 0, 1}, {{}, 6, 0}, {{}, 0, 3}});
  EXPECT_EQ(grid.total(), 2);
}

TEST(Diffusion, ChoosesAsFewSubStepsAsDampTheShortestWave) {
  const GridSettings grid{.name = "cue", .voxels = 10, .diffusion = 0.01, .decay = 0.5};
  EXPECT_EQ(grid_rule(world_with(grid), 0).sub_steps, 8);
  GridSettings fixed = grid;
  fixed.walls = GridWall::fixed;
  EXPECT_EQ(grid_rule(world_with(fixed), 0).sub_steps, 12);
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
