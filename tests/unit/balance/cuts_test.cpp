#include "balance/cuts.hpp"

#include <gtest/gtest.h>

#include "unit/balance/scenarios.hpp"

namespace halo {
namespace {

using scenarios::cube_at;
using scenarios::spheres;

/// Equal claims for all nodes, also for those that have no region.
Claims claims_of(const Layout& layout, const Loads& loads, double most_bytes = INFINITY) {
  Claims claims(layout.tree.branches().size());
  for (size_t index = 0; index < claims.size(); ++index) {
    if (layout.tree[index].leaf()) claims[index] = {{layout.tree[index].value, 1, most_bytes}};
  }
  std::vector<Claim> newcomers;
  for (NodeIndex node = 0; node < layout.nodes; ++node) {
    if (layout.region(node).empty()) newcomers.push_back({node, 1, most_bytes});
  }
  seat_newcomers(layout.tree, loads, newcomers, claims);
  return claims;
}

class Planners : public testing::TestWithParam<bool> {
 protected:
  static Layout plan(const Layout& old, const Loads& loads, double most_bytes = INFINITY) {
    const Claims claims = claims_of(old, loads, most_bytes);
    return Layout::parse((GetParam() ? cut_afresh(old.tree, old.nodes, claims, loads)
                                     : shift_cuts(old.tree, old.nodes, claims, loads, 0.015))
                             .serialise());
  }
};
INSTANTIATE_TEST_SUITE_P(, Planners, testing::Bool());

TEST_P(Planners, EvenOutAnyLayout) {
  const Loads crowds{spheres(100), crowd(cube_at({20, 70, 50}, 10), 3e6)};
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const uint32_t nodes = 2 + seed;
    for (const Load& node : loads_by_node(plan(random_layout(cube(100), nodes, seed), crowds), crowds))
      EXPECT_LT(node.work, 1.08 * total(crowds, &Load::work) / nodes) << seed;
  }
}

TEST_P(Planners, MakeASoundLayoutOfNoLoadOrOfOnePoint) {
  for (const Loads& crowds : {Loads{}, Loads{crowd(cube_at({3, 3, 3}, 1e-14), 1e6)}})
    EXPECT_NO_THROW(plan(equal_boxes(cube(100), 13), crowds));
}

TEST_P(Planners, PutMemoryBeforeTime) {
  const Loads crowds{spheres(100), crowd(cube_at({20, 20, 20}, 10), 1000, 3000)};
  for (const Load& node : loads_by_node(plan(equal_boxes(cube(100), 8), crowds, 0.75 * 70e6), crowds))
    EXPECT_LT(node.bytes, 1.001 * 0.75 * 70e6);
}

TEST(ShiftCuts, LeavesAnEvenLayoutAlone) {
  const Layout old = equal_boxes(cube(100), 27);
  const Loads crowds{spheres(100)};
  EXPECT_EQ(shift_cuts(old.tree, 27, claims_of(old, crowds), crowds).serialise(), old.serialise());
}

}  // namespace
}  // namespace halo
