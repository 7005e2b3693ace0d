#include "agents/plots_near.hpp"

#include <gtest/gtest.h>

#include <random>

namespace halo {
namespace {

Domain domain_with(Vec3 size, Wall wall) {
  World world;
  world.size = size;
  world.walls = wall;
  return Domain(world);
}

TEST(PlotsNear, AreThoseThatALookAtEveryPlotFinds) {
  std::mt19937_64 random(1);
  const auto box_in = [&](Vec3 size) {
    Box box;
    for (size_t axis = 0; axis < 3; ++axis) {
      const auto place = [&] { return size[axis] * static_cast<double>(random() % 13) / 12; };
      const double a = place(), b = place();
      box.low[axis] = std::min(a, b);
      box.high[axis] = std::max(a, b);
    }
    return box;
  };
  for (int round = 0; round < 400; ++round) {
    const Vec3 size{24, 36, round % 5 == 0 ? 0.0 : 12.0};
    const Domain domain = domain_with(size, round % 2 == 0 ? Wall::periodic : Wall::closed);
    const detail::Plots plots{round % 3 == 0 ? box_in(size) : Box{{}, size}, round % 4 == 0 ? 3 : 2.3};
    const Box box = box_in(size);
    const PlotsNear near(domain, plots, box);
    uint64_t place = 0;
    for (uint64_t plot = 0; plot < plots.count(); ++plot) {
      const bool is_near = domain.near(plots.box(plot), box, domain.resolution());
      ASSERT_EQ(near.contains(plot), is_near) << round;
      ASSERT_TRUE(!is_near || near[place++] == plot) << round;
    }
    ASSERT_EQ(near.size(), place) << round;
  }
}

TEST(PlotsNear, MayBeATrillionInALine) {
  const Vec3 size{1e12, 0, 0};
  const PlotsNear near(domain_with(size, Wall::closed), {{{}, size}, 1}, {{}, size});
  EXPECT_EQ(near.size(), 1'000'000'000'000U);
  EXPECT_EQ(near[999'999'999'999], 999'999'999'999U);
}

}  // namespace
}  // namespace halo
