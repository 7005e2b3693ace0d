#include "balance/succession.hpp"

#include <gtest/gtest.h>

#include "balance/balancer.hpp"
#include "balance/cuts.hpp"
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

  void expect_survivors_keep_all(const Layout& layout) const {
    for (NodeIndex node = 0; node < nodes.size(); ++node) {
      if (!nodes[node].was) continue;
      EXPECT_NEAR(volume_in(layout.region(node), old.region(*nodes[node].was)), 1000, 1e-6);
    }
  }

  Domain domain;
  Layout old;
  std::vector<Successor> nodes;
};

// As if the load had been guessed badly.
TEST(Succession, TheBalancerRelievesAnHeirOfTwoRegions) {
  const Cluster cluster(10);
  Claims claims(cluster.old.tree.branches().size());
  for (uint32_t index = 0; index < claims.size(); ++index) {
    const BoxTree::Branch& branch = cluster.old.tree[index];
    if (branch.leaf() && branch.value != 555)
      claims[index].push_back({branch.value - (branch.value > 555 ? 1 : 0), 1, INFINITY});
  }
  const Layout layout = shift_cuts(cluster.old.tree, 999, claims, {{cluster.domain.box(), 1, 1}}, 1.01);
  EXPECT_NEAR(volume(std::ranges::max(layout.regions(), {}, volume)), 2000, 1e-6);

  Balancer balancer(std::vector<Capacity>(999), {});
  LoadReport load_report{.step = 0, .steps = 8, .run_ahead_steps = 16, .steps_left = 10'000};
  for (const Box& region : layout.regions()) {
    LoadPatch patch{{region, 200e-6 * volume(region), 1e6 * volume(region), 3000 * volume(region)}};
    patch.counts.of[0] = static_cast<float>(patch.agents);
    load_report.summaries.push_back({{patch}});
  }
  std::optional<Move> move;
  while (!move && (load_report.step += load_report.steps) < 100)
    move = balancer.advise(layout, load_report).move;
  ASSERT_TRUE(move);
  double volume_moved = 0;
  for (NodeIndex node = 0; node < 999; ++node) {
    EXPECT_LT(volume_of(move->last(), node), 1070);
    volume_moved += volume_of(layout, node) - volume_in(move->last().region(node), layout.region(node));
  }
  EXPECT_LT(volume_moved, 6 * 1000);
}

TEST(Succession, WhicheverNodeIsLostTheLoadIsEvenAndMostSpaceIsKept) {
  for (const auto& [along, most_gained, least_kept] :
       {std::tuple{2U, 650, 590}, {3U, 750, 360}, {4U, 800, 270}, {10U, 950, 115}}) {
    const uint32_t nodes = along * along * along;
    for (uint32_t lost = 0; lost < nodes; lost += nodes / 100 * 11 + 1) {
      Cluster cluster(along);
      cluster.nodes.erase(cluster.nodes.begin() + lost);
      const std::vector<Box> before = cluster.old.regions(), after = cluster.next().layout.regions();
      double all_gained = 0;
      for (NodeIndex node = 0; node + 1 < nodes; ++node) {
        const double gained = volume(after[node]) - volume_in(after[node], before[*cluster.nodes[node].was]);
        EXPECT_LT(volume(after[node]), 1.06 * 1000 * nodes / (nodes - 1));
        EXPECT_LT(gained, most_gained);
        EXPECT_GT(volume(after[node]) - gained, least_kept);
        all_gained += gained;
      }
      EXPECT_LT(all_gained, 1000 * (1 + std::log2(nodes) / 2));
    }
  }
}

TEST(Succession, EmptySpaceIsNotTakenForLoad) {
  Cluster cluster(2);
  cluster.nodes.pop_back();
  const Box populated{{9, 9, 9}, {11, 11, 11}};
  const Layout layout = succeed(cluster.old, std::vector<uint64_t>(8, 1e9), cluster.nodes, populated).layout;
  for (const Box& region : layout.regions()) EXPECT_LT(volume_in(region, populated), 1.06 * 8 / 7);
}

TEST(Succession, AReplacementTakesTheLostRegion) {
  Cluster cluster(3);
  cluster.nodes.erase(cluster.nodes.begin() + 4);
  cluster.nodes.emplace_back();
  const Layout layout = cluster.next().layout;
  cluster.expect_survivors_keep_all(layout);
  EXPECT_EQ(layout.region(26), cluster.old.region(4));
}

TEST(Succession, NewcomersGetWork) {
  Cluster cluster(2);
  cluster.nodes.resize(24);
  const Layout layout = cluster.next().layout;
  for (NodeIndex node = 0; node < 24; ++node) EXPECT_NEAR(volume_of(layout, node), 8000.0 / 24, 1e-3);
}

TEST(Succession, AnyCountCanFollowAnyOther) {
  for (const size_t count : {1, 2, 5, 13, 26}) {
    Cluster cluster(3);
    cluster.nodes.assign(count, {});
    const Layout layout = Layout::parse(cluster.next().layout.serialise());
    for (NodeIndex node = 0; node < count; ++node) EXPECT_LT(volume_of(layout, node), 1.2 * 27'000 / count);
  }
}

TEST(Succession, BoxesDoNotMultiplyWhenNodesComeAndGo) {
  const Domain domain = cube(20);
  Layout layout = equal_boxes(domain, 8);
  for (int change = 0; change < 40; ++change) {
    std::vector<uint64_t> bytes;
    std::vector<Successor> nodes(layout.nodes == 8 ? 7 : 8);
    for (NodeIndex node = 0; node < layout.nodes; ++node) bytes.push_back(1e6 * volume_of(layout, node));
    for (NodeIndex node = 0; node < 7; ++node) nodes[node].was = (node + 1) % layout.nodes;
    layout = Layout::parse(succeed(layout, bytes, nodes).layout.serialise());
    ASSERT_LT(layout.tree.branches().size() / 2, 8U + 7 * (change + 1));
    ASSERT_EQ(std::ranges::count_if(layout.regions(), &Box::empty), 0);
  }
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
  EXPECT_NEAR(cluster.next().bytes_needed, 10e9, 1e6);
}

}  // namespace
}  // namespace halo
