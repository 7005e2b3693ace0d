#include "grid/block_grids.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>
#include <deque>
#include <random>

#include "agents/digest.hpp"
#include "reference/plain_grid.hpp"
#include "space/box_tree.hpp"

namespace halo {
namespace {

struct Deposit {
  uint32_t grid = 0;
  Vec3 position;
  double amount = 0, uptake = 0;
};

class Dice {
 public:
  explicit Dice(uint64_t seed) : bits_(seed) {}
  int below(int count) { return static_cast<int>(bits_() % count); }
  double uniform() { return static_cast<double>(bits_() >> 11) * 0x1p-53; }

  /// Often on a wall, or on the face or centre of a voxel.
  double along(double low, double high) {
    return low + (high - low) * (below(3) == 0 ? below(9) / 8.0 : uniform());
  }

 private:
  std::mt19937_64 bits_;
};

GridSettings random_grid(const World& world, Dice& dice, int most_voxels) {
  GridSettings grid{.name = "random", .decay = 0.1 * dice.below(2), .wall_value = dice.uniform()};
  double finest = 1e9;
  for (size_t axis = 0; axis < 3; ++axis) {
    if (world.size[axis] == 0) continue;
    grid.voxels[axis] =
        dice.below(4) == 0 ? 1 << dice.below(4) : most_voxels / 2 + dice.below(most_voxels / 2);
    grid.walls[axis] = static_cast<GridWall>(dice.below(world.walls[axis] == Wall::periodic ? 3 : 2));
    finest = std::min(finest, world.size[axis] / grid.voxels[axis]);
  }
  grid.diffusion = finest * finest * std::array{0.0, 0.01, 0.03, 0.05, 0.07}[dice.below(5)];  // one sub-step
  grid.initial = [](Vec3 at) { return 1 + at.x * at.y - at.z; };
  if (dice.below(2) == 0) grid.source = [](Vec3 at) { return 0.1 * at.x + 0.2 * at.y + 0.3 * at.z; };
  return grid;
}

ModelPtr random_model(Dice& dice, int most_voxels) {
  World world;
  const int flat_axis = dice.below(12);
  for (int axis = 0; axis < 3; ++axis) {
    world.size[axis] = axis == flat_axis ? 0 : dice.below(2) == 0 ? 8 : 4 + 8 * dice.uniform();
    world.walls[axis] = dice.below(3) == 0 ? Wall::closed : Wall::periodic;
  }
  for (int left = 1 + dice.below(2); left > 0; --left) world.grid(random_grid(world, dice, most_voxels));
  return std::make_shared<const Model>(Model{.world = world, .domain = Domain(world)});
}

std::vector<Box> random_boxes(const Domain& domain, Dice& dice) {
  BoxTree tree(domain.box());
  for (int tries = dice.below(60); tries > 0; --tries) {
    const auto index = static_cast<BoxTree::Index>(dice.below(static_cast<int>(tree.branches().size())));
    const BoxTree::Branch leaf = tree[index];
    const int axis = dice.below(3);
    const double cut = dice.along(leaf.box.low[axis], std::min(leaf.box.high[axis], domain.size()[axis]));
    if (leaf.leaf() && leaf.box.low[axis] < cut && cut < leaf.box.high[axis]) tree.split(index, axis, cut);
  }
  std::vector<Box> boxes;
  for (const BoxTree::Branch& branch : tree.branches()) {
    if (branch.leaf()) boxes.push_back(branch.box);
  }
  return boxes;
}

/// One state, as blocks that each have a store of their own, and hear only from those within reach.
class Blocks {
 public:
  struct Block {
    Box box;
    VoxelStore store;
    BlockVoxels voxels;
    Array<VoxelDeposit> arrived;
  };

  Blocks(const Model& model, const LocalGrids& grids, const std::vector<Box>& boxes)
      : model_(model), grids_(grids) {
    for (const Box& box : boxes) all.push_back({box, VoxelStore(grids, box)});
  }

  /// Takes what a block of the state before has made.
  void hear(const Box& box, const VoxelStore& store, uint64_t state, std::span<const VoxelDeposit> deposits) {
    for (Block& block : all) {
      if (!model_.domain.near(box, block.box, grids_.reach())) continue;
      Bytes margin;
      store.write_margin(grids_.extents_of(box), grids_.extents_of(block.box), state, margin);
      block.store.read_margin(grids_.extents_of(box), grids_.extents_of(block.box), state, margin);
      block.arrived.append(deposits);
    }
  }

  std::deque<Block> all;

 private:
  const Model& model_;
  const LocalGrids& grids_;
};

std::vector<Deposit> random_deposits(const Model& model, Dice& dice) {
  std::vector<Deposit> deposits;
  const Vec3 size = model.world.size;
  while (deposits.size() < 300) {
    const Vec3 position =
        *model.domain.place({dice.along(0, size.x), dice.along(0, size.y), dice.along(0, size.z)});
    const auto grid = static_cast<uint32_t>(dice.below(static_cast<int>(model.world.grids.size())));
    const auto any_size = [&] { return std::ldexp(dice.uniform(), -70 * dice.below(4)); };
    for (int left = 1 + dice.below(4); left > 0; --left)
      deposits.push_back({grid, position, any_size(), any_size()});
    if (dice.below(4) != 0) continue;
    for (const double cancels : {1e60, 1e30, -1e60, -1e30}) deposits.push_back({grid, position, cancels, 0});
  }
  return deposits;
}

Digest digest_of_all(const Model& model, const std::vector<PlainGrid>& plain) {
  ChunkView whole{.box = model.domain.box()};
  for (const PlainGrid& grid : plain) whole.grids.push_back(grid.whole());
  return digest_of(model.world, whole);
}

/// The blocks are cut anew in every step.
void compare_with_reference(uint64_t seed, int most_voxels) {
  SCOPED_TRACE(testing::Message() << "seed " << seed);
  Dice dice(seed);
  const ModelPtr model = random_model(dice, most_voxels);
  const World& world = model->world;
  const LocalGrids grids(world);
  ASSERT_EQ(grids.all().size(), world.grids.size());
  std::vector<PlainGrid> plain;
  VoxelStore first(grids, model->domain.box());
  for (uint32_t grid = 0; grid < world.grids.size(); ++grid) {
    plain.emplace_back(world, grid, std::vector{model->domain.box()}).generate();
    const GridPart whole = plain.back().whole();
    first.write(grid, 0, whole.range, whole.values, VoxelLayout(whole.range));
  }
  auto blocks = std::make_unique<Blocks>(*model, grids, random_boxes(model->domain, dice));
  blocks->hear(model->domain.box(), first, 0, {});

  BlockGrids scratch(grids, detail::widest_simd());
  for (uint64_t state = 0; state <= 4; ++state) {
    auto next = std::make_unique<Blocks>(*model, grids, random_boxes(model->domain, dice));
    const std::vector<Deposit> deposits = random_deposits(*model, dice);
    std::vector<Bytes> chunks;
    for (Blocks::Block& block : blocks->all) {
      scratch.take_deposits(block.arrived, block.voxels);
      scratch.enter(block.box, block.voxels, block.store, state);
      scratch.capture(chunks);
      for (const auto& [grid, position, amount, uptake] : deposits) {
        if (!block.box.contains(position)) continue;
        ASSERT_EQ(scratch.concentration(grid, position), plain[grid].concentration(position));
        ASSERT_EQ(scratch.gradient(grid, position), plain[grid].gradient(position));
        scratch.deposit(grid, position, amount, uptake);
        plain[grid].deposit(position, amount, uptake);
      }
      next->hear(block.box, block.store, state + 1, scratch.finish({state}, block.store));
    }
    Digest sum;
    for (const Bytes& chunk : chunks) sum += digest_of(world, unpack(world, chunk));
    ASSERT_EQ(sum, digest_of_all(*model, plain));
    for (PlainGrid& grid : plain) grid.step(world, {});
    blocks = std::move(next);
  }
}

TEST(BlockGrids, EqualTheReferenceHoweverTheyAreCut) {
  const uint64_t seeds = std::getenv("HALO_LONG") == nullptr ? 300 : 10000;
  for (uint64_t seed = 0; seed < seeds && !HasFailure(); ++seed) compare_with_reference(seed, 4 + seed % 24);
}

TEST(BlockGrids, RefuseDamagedMarginsAndDeposits) {
  World world;
  world.size = {8, 8, 8};
  world.grid({.name = "cue", .voxels = 8});
  const LocalGrids grids(world);
  const Box lower{{}, {4, 8, 8}}, upper{{4, 0, 0}, {8, 8, 8}};
  VoxelStore store(grids, lower);
  const auto read = [&](size_t voxels) {
    store.read_margin(grids.extents_of(upper), grids.extents_of(lower), 0, Bytes(8 * voxels, std::byte{}));
  };
  EXPECT_NO_THROW(read(64));
  EXPECT_THROW(read(63), Corrupt);
  EXPECT_THROW(read(65), Corrupt);
  EXPECT_NO_THROW(grids.centre_of({0, {7, 7, 7}, 1, 0}));
  EXPECT_THROW(grids.centre_of({1, {7, 7, 7}, 1, 0}), Corrupt);
  EXPECT_THROW(grids.centre_of({0, {7, 8, 7}, 1, 0}), Corrupt);
  EXPECT_THROW(grids.centre_of({0, {7, 7, 7}, NAN, 0}), Corrupt);
}

}  // namespace
}  // namespace halo
