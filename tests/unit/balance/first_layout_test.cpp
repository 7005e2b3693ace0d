#include "balance/first_layout.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "unit/balance/worlds.hpp"

namespace halo {
namespace {

TEST(EqualBoxes, CubeNumbersGiveRegularGrids) {
  for (const uint32_t along : {1, 2, 3, 4, 6, 10}) {
    const Layout layout = equal_boxes(cube(120.0 * along), along * along * along);
    for (NodeIndex node = 0; node < layout.nodes; ++node) {
      const Box region = layout.region(node);
      EXPECT_EQ(region.size(), (Vec3{120, 120, 120}));
      for (size_t axis = 0; axis < 3; ++axis) EXPECT_EQ(std::fmod(region.low[axis], 120), 0);
    }
  }
}

TEST(EqualBoxes, AnyCountGivesEqualAndCompactBoxes) {
  for (const uint32_t nodes : {2, 3, 5, 7, 13, 26, 31, 250, 997, 2000}) {
    const Layout layout = equal_boxes(cube(100), nodes);
    for (NodeIndex node = 0; node < nodes; ++node) {
      EXPECT_NEAR(volume_of(layout, node) * nodes, 1e6, 1e-3);
      const Vec3 size = layout.region(node).size();
      EXPECT_LT(std::max({size.x, size.y, size.z}), 3.01 * std::min({size.x, size.y, size.z})) << nodes;
    }
  }
}

TEST(EqualBoxes, ThinSidesAreNotCut) {
  for (const double thickness : {0.0, 5.0}) {
    const Domain domain = domain_of({300, thickness, 200}, Wall::closed);
    const Layout layout = equal_boxes(domain, 27);
    for (NodeIndex node = 0; node < 27; ++node) {
      EXPECT_EQ(layout.region(node).size().y, domain.box().size().y);
    }
  }
}

TEST(EvenlyFilled, SharesOutALineOfAnyLengthAnywhereByMemory) {
  const std::vector<Capacity> nodes{{.memory_bytes = 1000},
                                    {.memory_bytes = 3000},
                                    {.memory_bytes = 1000},
                                    {.memory_bytes = 2000},
                                    {.memory_bytes = 3000}};
  const Domain domain = cube(1e9);
  for (const double at : {0.0, 7e8}) {
    for (const double length : {0.01, 60.0, 1e8}) {
      for (size_t axis = 0; axis < 3; ++axis) {
        Box line{{at, at, at}, {at + 1e-6, at + 1e-6, at + 1e-6}};
        line.high[axis] = at + length;
        const Loads loads{{.box = line, .bytes = 4900}, {.box = domain.box(), .bytes = 100}};
        const Layout layout = evenly_filled(domain, loads, nodes);
        for (NodeIndex node = 0; node < nodes.size(); ++node) {
          const Box region = layout.region(node);
          EXPECT_NEAR(total(loads, region).bytes, nodes[node].memory_bytes / 2.0, 5) << at << " " << length;
          const Box part = intersection(region, line);
          EXPECT_EQ(part.size()[(axis + 1) % 3], line.size()[(axis + 1) % 3]) << "it was cut lengthwise";
        }
      }
    }
  }
}

TEST(EvenlyFilled, DoesNotCountOnCuttingWhatIsFlat) {
  // Two layers, two lines and two points. As in a map, all that is in a flat box lies on its lower face.
  for (const Vec3 size : {Vec3{20, 20, 1e-9}, Vec3{20, 1e-9, 1e-9}, Vec3{1e-9, 1e-9, 1e-9}}) {
    for (const double upper_bytes : {990.0, 1010.0}) {
      const Vec3 lower{5, 5, 5}, upper{5, 5, 45};
      const Loads loads{{.box = {lower, lower + size}, .bytes = 1000},
                        {.box = {upper, upper + size}, .bytes = upper_bytes}};
      const std::vector<Capacity> nodes(size.x > 1 ? 4 : 2, {.memory_bytes = 2000});
      const Layout layout = evenly_filled(cube(100), loads, nodes);
      for (NodeIndex node = 0; node < nodes.size(); ++node) {
        double bytes = 0;
        for (Load load : loads) {
          for (size_t axis = 0; axis < 3; ++axis) {
            if (size[axis] < 1) load.box.high[axis] = std::nextafter(load.box.low[axis], HUGE_VAL);
          }
          bytes += load.clipped(layout.region(node)).bytes;
        }
        EXPECT_NEAR(bytes, 2000.0 / nodes.size(), 11) << size.x << " " << size.y << " " << upper_bytes;
      }
    }
  }
}

TEST(FirstLayout, SharesOutThePopulatedPartByPower) {
  const Box sheet{{100, 100, 0}, {300, 300, 10}};
  const std::vector<Capacity> nodes{
      {.threads = 1}, {.threads = 4}, {.threads = 2, .speed = 0.5}, {.threads = 2}};
  const Layout layout = first_layout(cube(400), sheet, nodes);
  for (NodeIndex node = 0; node < 4; ++node) {
    EXPECT_NEAR(volume_in(layout.region(node), sheet), 400'000 * nodes[node].power() / 8, 1e-3);
    EXPECT_EQ(layout.region(node).size().z, 400);
  }
}

TEST(FirstLayout, OneCellIsNotCutUp) {
  const Layout layout = first_layout(cube(90), {{45, 45, 45}, {45, 45, 45}}, std::vector<Capacity>(27));
  EXPECT_EQ(layout.serialise(), equal_boxes(cube(90), 27).serialise());
}

TEST(RandomLayout, FollowsItsSeedAndHasAwkwardRegions) {
  bool empty = false, thin = false;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const Layout layout = Layout::parse(random_layout(cube(30), 8, seed).serialise());
    EXPECT_EQ(layout.serialise(), random_layout(cube(30), 8, seed).serialise());
    EXPECT_NE(layout.serialise(), random_layout(cube(30), 8, seed + 1).serialise());
    for (NodeIndex node = 0; node < 8; ++node) {
      const Box region = layout.region(node);
      empty |= region.empty();
      thin |= !region.empty() && region.size().x < 1;
    }
  }
  EXPECT_TRUE(empty && thin);
}

}  // namespace
}  // namespace halo
