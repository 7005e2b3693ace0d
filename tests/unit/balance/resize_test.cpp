#include "balance/resize.hpp"

#include <gtest/gtest.h>

#include <random>

#include "balance/first_layout.hpp"
#include "space/layout_path.hpp"
#include "unit/balance/worlds.hpp"

namespace halo {
namespace {

constexpr double side = 120, region_bytes = 600e6, region_seconds = 0.13, seconds_per_byte = 15e-9;

/// An even load on `before` equal boxes, and then more nodes with none.
struct Rebalancing {
  Rebalancing(uint32_t before, uint32_t after, const std::vector<NodeIndex>& draining_nodes,
              double fill = 0.1)
      : nodes(after, {.memory_bytes = static_cast<uint64_t>(region_bytes / fill)}),
        leaving(after),
        layout(equal_boxes(cube(side), before)),
        loads{{{{}, {side, side, side}}, before * region_seconds, before * region_bytes}} {
    layout.nodes = after;
    for (const NodeIndex node : draining_nodes) leaving[node] = true;
  }

  /// Each load report puts the work somewhere else, by up to `noise`.
  void run(double noise = 0) {
    std::mt19937_64 random(1);
    Outlook outlook{.nodes = nodes, .radius = 1, .seconds_per_byte = seconds_per_byte};
    outlook.window.first = outlook.window.last = loads;
    outlook.window.steps = 16;
    LayoutPath path(0, std::make_shared<const Layout>(layout));
    for (Resize resize(leaving); !resize.is_done() && !(stuck = resize.is_stuck());) {
      Loads seen = loads_by_node(equal_boxes(cube(side), 27), loads);
      for (Load& load : seen) load.work *= 1 + noise * std::uniform_real_distribution(-1.0, 1.0)(random);
      outlook.later = std::move(seen);
      const std::optional<Move> move = resize.next(path.last(), outlook);
      if (!move) continue;
      path.add({path.last_step() + 1, move->steps, std::make_shared<const Layout>(move->layout)});
      if (move->then) path.add({path.last_step() + 1, 1, std::make_shared<const Layout>(*move->then)});
    }
    for (steps = 0; steps < path.last_step();) {
      const Layout before = std::exchange(layout, *path.at(++steps));
      most_carried = std::max(most_carried, std::ranges::max(bytes_carried(before, layout, loads)));
      most_fill = std::max(most_fill, fullest(nodes, layout, loads));
    }
  }

  void expect_even_shares() const {
    const auto stayers = static_cast<double>(std::ranges::count(leaving, false));
    for (size_t node = 0; const Load& held : loads_by_node(layout, loads)) {
      EXPECT_EQ(held.box.empty(), leaving[node]);
      EXPECT_NEAR(held.bytes / loads[0].bytes * stayers, leaving[node] ? 0 : 1, 0.02) << "node " << node;
      ++node;
    }
  }

  std::vector<Capacity> nodes;
  std::vector<bool> leaving;
  Layout layout;
  Loads loads;
  uint64_t steps = 0;
  double most_carried = 0, most_fill = 0;
  bool stuck = false;
};

TEST(Resize, EndsInEvenSharesAndNoStepCarriesMuch) {
  for (Rebalancing rebalancing :
       {Rebalancing(4, 5, {}), Rebalancing(2, 9, {}), Rebalancing(8, 8, {3}),
        Rebalancing(27, 29, {0, 1, 2, 13}), Rebalancing(2, 4, {0, 1}), Rebalancing(216, 217, {})}) {
    rebalancing.run();
    rebalancing.expect_even_shares();
    EXPECT_LT(rebalancing.most_carried * seconds_per_byte, region_seconds)
        << rebalancing.nodes.size() << " nodes";
  }
}

TEST(Resize, ANodeThatReplacesAnotherFillsNoThird) {
  Rebalancing rebalancing(8, 9, {5}, 0.8);
  rebalancing.run();
  rebalancing.expect_even_shares();
  EXPECT_LT(rebalancing.most_fill, 0.81);
}

TEST(Resize, NoiseDoesNotProlongIt) {
  Rebalancing calm(8, 8, {3}), noisy = calm;
  calm.run();
  noisy.run(0.3);
  EXPECT_TRUE(noisy.layout.region(3).empty());
  EXPECT_LT(noisy.steps, 3 * calm.steps / 2);
}

TEST(Resize, SaysWhenTheOthersCannotTakeARegion) {
  Rebalancing rebalancing(3, 3, {1}, 0.9);
  rebalancing.run();
  EXPECT_TRUE(rebalancing.stuck);
  EXPECT_LE(rebalancing.most_fill, 1);
}

}  // namespace
}  // namespace halo
