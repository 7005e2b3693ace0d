#include "step/block_plan.hpp"

#include <gtest/gtest.h>

#include "step/transition.hpp"

namespace halo {
namespace {

const Box cube{{120, 120, 120}, {240, 240, 240}};

ModelPtr model_with(double longest_move) {
  World world;
  world.size = {480, 480, 480};
  world.walls = Wall::periodic;
  world.longest_move = longest_move;
  return std::make_shared<const Model>(Model{.world = world, .domain = Domain(world)});
}

/// Node 0 has `region`, and each slab that is cut off round it goes to another node.
std::shared_ptr<const Layout> layout_round(const Domain& domain, const Box& region) {
  Layout layout{BoxTree(domain.box())};
  BoxTree::Index leaf = BoxTree::root;
  for (size_t axis = 0; axis < 3; ++axis) {
    leaf = layout.tree.split(leaf, axis, region.low[axis]) + 1;
    layout.tree.set(leaf - 1, layout.nodes++);
    leaf = layout.tree.split(leaf, axis, region.high[axis]);
    layout.tree.set(leaf + 1, layout.nodes++);
  }
  return std::make_shared<const Layout>(layout);
}

class Blocks : public testing::Test {
 protected:
  /// At the density of `spheres`, unless more are added.
  std::shared_ptr<const BlockSet> plan(const Box& region, const BlockSet* last = nullptr,
                                       std::vector<Clump> clumps = {}) const {
    clumps.push_back({region, 250.0 / 216 * volume(region)});
    return std::make_shared<BlockSet>(
        *rules, plan_blocks(*rules, region, clumps, last ? &last->plan() : nullptr), region, last);
  }

  /// How many steps of work the inside may be ahead of the border, or behind it.
  double slack(const std::shared_ptr<const BlockSet>& blocks, const Box& region) const {
    const auto layout = layout_round(rules->model->domain, region);
    const Transition transition(*rules, blocks, blocks, layout, layout);
    double sum = 0;
    for (uint32_t index = 0; index < blocks->size(); ++index)
      sum += transition.targets[index].depth * volume(intersection((*blocks)[index].block->box, region));
    return sum / volume(region);
  }

  static size_t new_blocks(const BlockSet& last, const BlockSet& next) {
    return std::ranges::count_if(
        next, [&](const auto& entry) { return last.with_box(entry.block->box) == BlockSet::none; });
  }

  std::optional<StepRules> rules{std::in_place, model_with(0.8), 1, 0, 1, 0};
};

TEST_F(Blocks, ANodeThatNewCutsSendFarAwayHasPeersOnlyAtBothPlaces) {
  const Domain& domain = rules->model->domain;
  constexpr NodeIndex nodes = 12;
  const auto slabs = [&](NodeIndex first) {
    Layout layout{BoxTree(domain.box()), nodes};
    BoxTree::Index rest = BoxTree::root;
    for (NodeIndex slab = 1; slab < nodes; ++slab) {
      rest = layout.tree.split(rest, 0, domain.size().x * slab / nodes) + 1;
      layout.tree.set(rest - 1, (first + slab - 1) % nodes);
      layout.tree.set(rest, (first + slab) % nodes);
    }
    return std::make_shared<const Layout>(layout);
  };
  const auto before = slabs(0), after = slabs(nodes / 2);
  const Transition transition(*rules, plan(before->region(0)), plan(after->region(0)), before, after);
  std::vector<NodeIndex> peers;
  for (const Transition::Peer& peer : transition.peers) peers.push_back(peer.node);
  EXPECT_EQ(peers, (std::vector<NodeIndex>{1, 5, 6, 7, 11}));
}

TEST_F(Blocks, CoverTheRegionAndAreNearlyCubes) {
  const auto blocks = plan(cube);
  EXPECT_TRUE(blocks->plan().covers(cube));
  EXPECT_LT(blocks->size(), 300U);
  for (const BlockSet::Entry& entry : *blocks) {
    const Vec3 size = entry.block->box.size();
    EXPECT_LT(std::max({size.x, size.y, size.z}), 2.5 * std::min({size.x, size.y, size.z}));
  }
}

TEST_F(Blocks, ThoseInsideGiveARegionSomeSlack) { EXPECT_GT(slack(plan(cube), cube), 0.3); }

TEST_F(Blocks, StayWhileNothingChanges) {
  const auto blocks = plan(cube);
  EXPECT_TRUE(blocks->follows(plan(cube, blocks.get())->plan()));
}

TEST_F(Blocks, AFaceThatMovesChangesOnlyThoseBesideIt) {
  for (const double pace : {-0.7, 0.7}) {
    Box region = cube;
    auto blocks = plan(region);
    for (int step = 0; step < 20; ++step) {
      region.high.x += pace;
      const auto next = plan(region, blocks.get());
      ASSERT_TRUE(next->plan().covers(region));
      ASSERT_LT(new_blocks(*blocks, *next), blocks->size() / 10);
      blocks = next;
    }
    EXPECT_GT(slack(blocks, region), 0.3);
  }
}

TEST_F(Blocks, InGainedSpaceAreCutBeforeItsAgentsCome) {
  const auto blocks = plan(cube);
  const auto largest = [](const BlockSet& set) {
    double most = 0;
    for (const BlockSet::Entry& entry : set) most = std::max(most, volume(entry.block->box));
    return most;
  };
  for (const Vec3 shift : {Vec3{30, 0, 0}, {20, -20, 0}, {200, 200, 0}}) {
    const Box region{cube.low + shift, cube.high + shift};
    const BlockSet next(*rules, plan_blocks(*rules, region, {{cube, 2e6}}, &blocks->plan(), Revision::faces),
                        region, blocks.get());
    EXPECT_LT(largest(next), 2.5 * largest(*blocks));
    EXPECT_LT(next.size(), 2 * blocks->size());
  }
}

TEST_F(Blocks, ADenseClumpSaysLittleOfAVastSpaceThatIsGained) {
  const Box small{{10, 10, 10}, {20, 20, 20}};
  const BlockPlan last = plan_blocks(*rules, small, {{small, 1e5}}, nullptr);
  EXPECT_LT(BlockSet(*rules, plan_blocks(*rules, cube, {{small, 1e5}}, &last), cube, nullptr).size(), 200U);
}

TEST_F(Blocks, AreCutWhereAgentsCrowdAndJoinedWhenTheyHaveGone) {
  const auto even = plan(cube);
  const auto crowded = plan(cube, even.get(), {{{{170, 170, 170}, {180, 180, 180}}, 2e5}});
  EXPECT_GT(crowded->size(), even->size() + 16);
  EXPECT_LT(new_blocks(*even, *crowded), 80U);
  EXPECT_LT(plan(cube, crowded.get())->size(), even->size() + 8);
}

TEST_F(Blocks, AreCutForTheThreadsWhereFewAgentsTakeMuchTime) {
  const Clump costly{{{170, 170, 170}, {180, 180, 180}}, 1000, 0.5};
  rules.emplace(model_with(0.8), 1, 0, 8, 0);
  const auto even = plan(cube), cut = plan(cube, even.get(), {costly});
  for (const BlockSet::Entry& entry : *cut) EXPECT_LT(costly.share_in(entry.block->box), 1.0 / 16);
  EXPECT_TRUE(cut->follows(plan(cube, cut.get(), {costly})->plan()));
  EXPECT_LT(plan(cube, cut.get())->size(), even->size() + 8);
}

}  // namespace
}  // namespace halo
