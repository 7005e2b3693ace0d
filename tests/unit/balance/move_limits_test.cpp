#include "balance/move_limits.hpp"

#include <gtest/gtest.h>

#include "space/layout_path.hpp"
#include "unit/balance/scenarios.hpp"

namespace halo {
namespace {

constexpr double seconds_per_byte = 13e-9;
const Loads agents{scenarios::spheres(480)};
const MoveWindow window{agents, agents, 16};

std::vector<Capacity> nodes_filled_to(double fill) {
  return {64, Capacity{.memory_bytes = static_cast<uint64_t>(agents[0].bytes / 64 / fill)}};
}

TEST(MoveLimits, HoldTheWildestAdviceToAThirdOfTheTime) {
  for (const bool for_memory : {false, true}) {
    MoveLimits limits(nodes_filled_to(0.1));
    Layout layout = equal_boxes(cube(480), 64);
    double stepping = 0, moving = 0;
    for (uint64_t load_report = 0; load_report < 5000; ++load_report) {
      limits.note(1, 0);
      stepping += 1;
      const Move move{randomly_shifted(equal_boxes(cube(480), 64), load_report), 8};
      if (!limits.admit(layout, move, window, for_memory, seconds_per_byte)) continue;
      moving += seconds_per_byte * std::ranges::max(bytes_carried(layout, move.layout, agents));
      layout = move.layout;
    }
    EXPECT_NEAR(moving / (stepping + moving), 1.0 / 3, 0.02);
  }
}

TEST(MoveLimits, CountWhatIsOnItsWayAgainstMemory) {
  const Layout from = equal_boxes(cube(480), 64);
  Layout swapped = from;
  for (BoxTree::Index index = 0; index < from.tree.branches().size(); ++index)
    swapped.tree.set(index, 63 - from.tree[index].value);
  EXPECT_TRUE(MoveLimits(nodes_filled_to(0.15)).admit(from, {swapped}, window, true, seconds_per_byte));
  EXPECT_FALSE(MoveLimits(nodes_filled_to(0.6)).admit(from, {swapped}, window, true, seconds_per_byte));

  const Layout to = between(from, randomly_shifted(from, 1), 0.5);
  const std::vector<Capacity> nodes = nodes_filled_to(0.6);
  EXPECT_FALSE(MoveLimits(nodes).admit(from, {to, 1}, window, true, seconds_per_byte));
  EXPECT_TRUE(MoveLimits(nodes).admit(from, {to, steps_to_fit(nodes, from, to, 1, window).value()}, window,
                                      true, seconds_per_byte));
}

}  // namespace
}  // namespace halo
