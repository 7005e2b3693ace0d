#include "step/block_plan.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "unit/balance/worlds.hpp"

namespace halo {
namespace {

constexpr double side = 200, block_agents = 4096;

/// Node 0's blocks, when it owns an evenly filled world up to some x.
class Slab {
 public:
  std::vector<Box> replan(double face) {
    Layout layout{BoxTree(domain_.box()), 2};
    layout.tree.set(layout.tree.split(BoxTree::root, 0, face) + 1, 1);
    std::vector<Clump> clumps;
    for (const Box& box : blocks_.empty() ? layout.region(0) : blocks_)
      clumps.push_back({box, box, volume(box)});
    tree_ = plan_blocks(domain_, layout, {.reach = 2, .block_agents = block_agents}, clumps, tree_);
    blocks_.clear();
    for (const BoxTree::Branch& branch : tree_.branches()) {
      if (branch.leaf() && branch.value == 0) blocks_.push_back(branch.box);
    }
    return blocks_;
  }

 private:
  Domain domain_ = cube(side);
  BoxTree tree_{domain_.box()};
  std::vector<Box> blocks_;
};

TEST(BlockPlan, StaysWhileNothingChanges) {
  Slab slab;
  slab.replan(100);
  slab.replan(109);
  const std::vector<Box> blocks = slab.replan(109);
  EXPECT_EQ(slab.replan(109), blocks);
}

TEST(BlockPlan, ChangesOnlyNearAFaceThatMoves) {
  for (const double face : {91.0, 99.0, 104.0}) {
    Slab slab;
    const std::vector<Box> before = slab.replan(100), after = slab.replan(face);
    for (const Box& box : before) {
      if (box.low.x < 10 || box.high.x > 70) continue;
      EXPECT_EQ(std::ranges::count(after, box), 1) << face;
    }
  }
}

TEST(BlockPlan, KeepsBlocksCompactWhileAFaceTravelsFar) {
  Slab slab;
  for (double face = 150; face > 50; face -= 3) {
    for (const Box& box : slab.replan(face)) {
      EXPECT_LT(volume(box), 2 * block_agents);
      EXPECT_GT(volume(box), block_agents / 8);
      EXPECT_GT(std::min({box.size().x, box.size().y, box.size().z}), 2);
    }
  }
}

}  // namespace
}  // namespace halo
