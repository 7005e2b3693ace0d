#include <gtest/gtest.h>

#include <halo/plot.hpp>
#include <random>
#include <set>

namespace halo {
namespace {

struct NoNursery final : detail::Nursery {
  void add(uint32_t, Id, Vec3, const void*) override {}
};

void for_each_plot(const detail::Plots& plots, const auto& visit) {
  NoNursery nursery;
  for (uint64_t index = 0; index < plots.count(); ++index) visit(Plot(plots, index, {}, 0, nursery));
}

TEST(Plot, EveryPlaceIsInExactlyOnePlot) {
  const detail::Plots plots{{{1, 0, 2}, {8, 5, 4.5}}, 0.9};
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> share(0, 1);
  const Places places(20000, [&](uint64_t) {
    Vec3 at;
    for (size_t axis = 0; axis < 3; ++axis) {
      at[axis] = random() % 2 == 0 ? plots.edge(axis, random() % (plots.along(axis) + 1))
                                   : plots.whole.low[axis] + share(random) * plots.whole.size()[axis];
    }
    return at;
  });
  std::vector<int> owners(places.size());
  for_each_plot(plots, [&](const Plot& plot) {
    const std::vector<uint64_t> indices = plot.indices(places);
    EXPECT_TRUE(std::is_sorted(indices.begin(), indices.end()));
    for (const uint64_t index : indices) {
      ++owners[index];
      EXPECT_TRUE(plot.contains(places[index]) || !plots.whole.contains(places[index]));
    }
  });
  EXPECT_EQ(owners, std::vector(places.size(), 1));
}

TEST(Plot, APlaceThatNoPlotWouldGetIsAnError) {
  const Places places({{1, 1, 1}, {1, 2.5, 1}});
  for_each_plot({{{}, {2, 2, 2}}, 1},
                [&](const Plot& plot) { EXPECT_THROW(plot.indices(places), std::out_of_range); });
  EXPECT_THROW(Places({{1, 1, 1}, {1, std::nan(""), 1}}), std::invalid_argument);
}

TEST(Plot, EverySiteOfALatticeIsInExactlyOnePlot) {
  // 3 * 0.7 is just below 2.1, and the world is flat.
  for (const double plot_side : {0.1, 0.35, 0.7, 1.0, 50.0}) {
    std::multiset<std::array<int64_t, 3>> sites;
    for_each_plot({{{}, {2.1, 3, 0}}, plot_side}, [&](const Plot& plot) {
      for (const LatticeSite& site : plot.lattice({.spacing = {0.7, 0.1, 1}, .origin = {0, 1.05, 0.5}})) {
        EXPECT_TRUE(plot.contains(site.position));
        sites.insert(site.index);
      }
    });
    std::multiset<std::array<int64_t, 3>> expected;
    for (int64_t x = 0; x < 3; ++x) {
      for (int64_t y = -10; y < 20; ++y) expected.insert({x, y, 0});
    }
    EXPECT_EQ(sites, expected) << plot_side;
  }
}

}  // namespace
}  // namespace halo
