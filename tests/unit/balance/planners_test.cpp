#include "balance/planners.hpp"

#include <gtest/gtest.h>

#include "unit/balance/scenarios.hpp"

namespace halo {
namespace {

using scenarios::cube_at;
using scenarios::spheres;

class Planners : public testing::TestWithParam<Planner> {};
INSTANTIATE_TEST_SUITE_P(, Planners, testing::Values(shift_cuts, cut_afresh, hand_out_boxes));

TEST_P(Planners, EvenOutAnyLayout) {
  const Loads crowds{spheres(100), crowd(cube_at({20, 70, 50}, 10), 3e6)};
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const std::vector<Capacity> nodes(2 + seed);
    const Layout old = random_layout(cube(100), nodes.size(), seed);
    const Loads loads = owned(old, crowds);
    const Situation situation{old, loads, nodes};
    for (const Burden& node : burdens(Layout::parse(GetParam()(situation).serialise()), loads, 1)) {
      EXPECT_LT(node.work, 1.08 * situation.even_seconds()) << seed;
    }
  }
}

TEST_P(Planners, MakeASoundLayoutOfNoLoadOrOfOnePoint) {
  const std::vector<Capacity> nodes(13);
  const Layout old = equal_boxes(cube(100), 13);
  for (const Loads& crowds : {Loads{}, Loads{crowd(cube_at({3, 3, 3}, 1e-14), 1e6)}}) {
    EXPECT_NO_THROW(Layout::parse(GetParam()({old, owned(old, crowds), nodes}).serialise()));
  }
}

TEST_P(Planners, PutMemoryBeforeTime) {
  const std::vector<Capacity> nodes(8, {.memory_bytes = 70'000'000});
  const Layout old = equal_boxes(cube(100), 8);
  const Loads loads = owned(old, {spheres(100), crowd(cube_at({20, 20, 20}, 10), 1000, 3000)});
  for (const Burden& node : burdens(GetParam()({old, loads, nodes}), loads, 1)) {
    EXPECT_LT(node.bytes, 1.001 * Situation::planned_fill * 70e6);
  }
}

TEST(ShiftCuts, LeavesAnEvenLayoutAlone) {
  const Layout old = equal_boxes(cube(100), 27);
  const Layout next = shift_cuts({old, owned(old, {spheres(100)}), std::vector<Capacity>(27)});
  EXPECT_EQ(next.serialise(), old.serialise());
}

TEST(HandOutBoxes, MovesOnlyTheExcess) {
  const Layout old = equal_boxes(cube(120), 27);
  const Loads loads = owned(old, {spheres(120), spheres(40)});
  double moved = 0;
  for (const Burden& node : burdens(hand_out_boxes({old, loads, std::vector<Capacity>(27)}), loads, 1)) {
    moved += node.bytes_in;
  }
  EXPECT_NEAR(moved / spheres(40).bytes, 26.0 / 27, 0.02);
}

}  // namespace
}  // namespace halo
