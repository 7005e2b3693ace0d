#include "balance/succession.hpp"

#include <gtest/gtest.h>

#include "balance/first_layout.hpp"
#include "unit/balance/worlds.hpp"

namespace halo {
namespace {

/// Regions of side 10, in which each unit of volume needs one megabyte.
struct Cluster {
  explicit Cluster(uint32_t along)
      : domain(cube(10.0 * along)), old(equal_boxes(domain, along * along * along)) {
    for (NodeIndex node = 0; node < old.nodes; ++node) nodes.push_back({.was = node});
  }

  Succession next() const { return succeed(old, std::vector<uint64_t>(old.nodes, 1e9), nodes); }

  void expect_survivors_keep(const Layout& layout, double share) const {
    for (NodeIndex node = 0; node < nodes.size(); ++node) {
      if (!nodes[node].was) continue;
      EXPECT_GE(volume_in(layout.region(node), old.region(*nodes[node].was)), share * 1000 - 1e-6);
    }
  }

  Domain domain;
  Layout old;
  std::vector<Successor> nodes;
};

TEST(Succession, ALostRegionIsSpreadOverManySurvivors) {
  Cluster cluster(10);
  cluster.nodes.erase(cluster.nodes.begin() + 555);
  const Layout layout = Layout::parse(cluster.next().layout.serialise());
  cluster.expect_survivors_keep(layout, 0.4);
  for (NodeIndex node = 0; node < 999; ++node) EXPECT_LT(volume_of(layout, node), 1070);
}

TEST(Succession, AReplacementTakesTheLostRegion) {
  Cluster cluster(3);
  cluster.nodes.erase(cluster.nodes.begin() + 4);
  cluster.nodes.emplace_back();
  const Layout layout = cluster.next().layout;
  cluster.expect_survivors_keep(layout, 1);
  EXPECT_EQ(layout.region(26), cluster.old.region(4));
}

TEST(Succession, NewcomersGetWork) {
  Cluster cluster(2);
  cluster.nodes.resize(24);
  const Layout layout = cluster.next().layout;
  for (NodeIndex node = 0; node < 24; ++node) EXPECT_NEAR(volume_of(layout, node), 8000.0 / 24, 1);
}

TEST(Succession, AnyCountCanFollowAnyOther) {
  for (const size_t count : {1, 2, 5, 13, 26}) {
    Cluster cluster(3);
    cluster.nodes.assign(count, {});
    const Layout layout = Layout::parse(cluster.next().layout.serialise());
    for (NodeIndex node = 0; node < count; ++node) EXPECT_LT(volume_of(layout, node), 1.2 * 27'000 / count);
  }
}

TEST(Succession, EveryNodeHasOneBoxWhileNodesComeAndGo) {
  const Domain domain = cube(20);
  Layout layout = equal_boxes(domain, 8);
  for (int change = 0; change < 40; ++change) {
    std::vector<uint64_t> bytes;
    std::vector<Successor> nodes(layout.nodes == 8 ? 7 : 8);
    for (NodeIndex node = 0; node < layout.nodes; ++node) bytes.push_back(1e6 * volume_of(layout, node));
    for (NodeIndex node = 0; node < 7; ++node) nodes[node].was = (node + 1) % layout.nodes;
    layout = Layout::parse(succeed(layout, bytes, nodes).layout.serialise());
    ASSERT_EQ(std::ranges::count_if(layout.regions(), &Box::empty), 0);
  }
}

TEST(Succession, ARegionOfSeveralBoxesInAnOldSaveBecomesOne) {
  Cluster cluster(2);
  cluster.old.tree.set(
      cluster.old.tree.split(&cluster.old.tree.leaf_at({19, 19, 19}) - cluster.old.tree.branches().data(), 0,
                             11),
      0);
  const Layout layout = cluster.next().layout;
  for (NodeIndex node = 0; node < 8; ++node) EXPECT_NEAR(volume_of(layout, node), 1000, 500);
}

TEST(Succession, FullNodesInheritNothingAndSmallOnesShed) {
  Cluster cluster(3);
  cluster.nodes.pop_back();
  for (size_t node = 0; node < 22; ++node) cluster.nodes[node].capacity.memory_bytes = 1.01e9;
  cluster.nodes[0].capacity.memory_bytes = 0.5e9;
  const Succession next = cluster.next();
  EXPECT_EQ(next.bytes_needed, 0U);
  for (NodeIndex node = 0; node < 26; ++node) {
    EXPECT_LE(volume_of(next.layout, node) * 1e6, cluster.nodes[node].capacity.memory_bytes);
  }
}

TEST(Succession, SaysWhatIsNeededWhenTheSurvivorsAreTooSmall) {
  Cluster cluster(2);
  cluster.nodes.resize(6);
  for (Successor& node : cluster.nodes) node.capacity.memory_bytes = 1.2e9;
  EXPECT_NEAR(cluster.next().bytes_needed, 8e9 / comfortable_fill, 1e6);
}

}  // namespace
}  // namespace halo
